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
