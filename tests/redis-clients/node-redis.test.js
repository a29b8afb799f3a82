// node-redis against the gateways that `run` starts.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createClient, createClientPool, WatchError } from "redis";

const { GATEWAY_PORT, TLS_PORT, TLS_CERT, PASSWORD } = process.env;
const url = `redis://127.0.0.1:${GATEWAY_PORT}`;
const tls = { url: `rediss://127.0.0.1:${TLS_PORT}`, socket: { ca: readFileSync(TLS_CERT) } };
const settings = {
  defaults: { url },
  resp2: { url, RESP: 2, name: "two" },
  resp3: { url, RESP: 3, name: "three" },
  tls: { ...tls, password: PASSWORD },
};
const upTo = (count) => Array.from({ length: count }, (_, index) => index + 1);

for (const [name, options] of Object.entries(settings)) {
  const check = (title, create, body) =>
    test(`${name}: ${title}`, { timeout: 60_000 }, async (t) => {
      const client = create(options);
      await client.connect();
      t.after(() => client.close());
      await body(client, `node:${name}:${title}`);
    });

  check("commands", createClient, async (client, key) => {
    assert.equal(await client.get(key), null);
    assert.equal(await client.set(key, "1", { condition: "NX" }), "OK");
    assert.equal(await client.set(key, "2", { condition: "NX", GET: true }), "1");
    assert.equal(await client.set(key, "3", { condition: "IFEQ", matchValue: "2" }), null);
    assert.equal(await client.set(key, "3", { condition: "IFEQ", matchValue: "1" }), "OK");
    assert.equal(await client.decrBy(key, 5), -2);
    assert.deepEqual(await client.mGet([key, "absent"]), ["-2", null]);
    assert.equal(await client.exists([key, key]), 2);
    assert.equal(await client.del([key, key]), 1);
  });

  check("pipelines", createClient, async (client, key) => {
    assert.deepEqual(await Promise.all(upTo(5000).map(() => client.incr(key))), upTo(5000));
    const pipeline = client.multi().set(key, "1").incr(key).get(key);
    assert.deepEqual(await pipeline.execAsPipeline(), ["OK", 2, "2"]);
  });

  check("transactions", createClient, async (client, key) => {
    assert.deepEqual(await client.multi().set(key, "1").incr(key).exec(), ["OK", 2]);
    await client.watch(key);
    await client.incr(key);
    await assert.rejects(client.multi().del(key).exec(), WatchError);
    assert.equal(await client.get(key), "3");
  });

  // Each caller waits for a new connection, whose handshakes may be slow on a busy machine.
  const createPool = (options) => createClientPool(options, { acquireTimeout: 60_000 });
  check("pool", createPool, async (pool, key) => {
    const counts = await Promise.all(upTo(100).map(() => pool.incr(key)));
    assert.deepEqual(counts.sort((a, b) => a - b), upTo(100));
  });
}

test("a wrong password is refused", async () => {
  const socket = { ...tls.socket, reconnectStrategy: false };
  const client = createClient({ ...tls, socket, password: "wrong" }).on("error", () => {});
  await assert.rejects(client.connect(), /WRONGPASS/);
});
