// ioredis against the gateway that `run` starts.

import assert from "node:assert/strict";
import { test } from "node:test";
import Redis from "ioredis";

function connect(t, options) {
  const client = new Redis(Number(process.env.GATEWAY_PORT), "127.0.0.1", options);
  t.after(() => client.disconnect());
  return client;
}

test("commands", async (t) => {
  const client = connect(t);
  const replies = await client.pipeline().set("io:n", "1").incr("io:n").getdel("io:n").exec();
  assert.deepEqual(replies, [[null, "OK"], [null, 2], [null, "2"]]);
});

test("a client of another database does not touch database 0", async (t) => {
  const [zero, one] = [connect(t), connect(t, { db: 1 }).on("error", () => {})];
  await zero.set("io:key", "zero");
  await assert.rejects(one.set("io:key", "one"), /only database 0/);
  await assert.rejects(one.get("io:key"), /only database 0/);
  assert.equal(await zero.get("io:key"), "zero");
});

test("a transaction runs whole although the gateway has dropped its script", async (t) => {
  const [shop, other] = [connect(t), connect(t)];
  shop.defineCommand("debit", { numberOfKeys: 1, lua: "return redis.call('DECRBY', KEYS[1], 10)" });
  await shop.mset("io:ann", 100, "io:bob", 0);
  for (const paid of [10, 20]) {
    const replies = await shop.multi().debit("io:ann").incrby("io:bob", 10).exec();
    assert.deepEqual(replies, [[null, 100 - paid], [null, paid]]);
    await other.script("FLUSH");
  }
  assert.deepEqual(await shop.mget("io:ann", "io:bob"), ["80", "20"]);
});
