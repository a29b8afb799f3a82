// Node's clients log in as a user whose rights leave out the INFO that ioredis sends as it connects.

import assert from "node:assert/strict";
import { test } from "node:test";
import Redis from "ioredis";
import { createClient } from "redis";

const path = process.env.USERS_SOCKET;
const login = { username: "hooks", password: "pw" };

async function check(call) {
  assert.equal(await call("ACL", "WHOAMI"), "hooks");
  assert.equal(await call("SET", "outbox/a", "1"), "OK");
  await assert.rejects(call("SET", "balance", "1"), /NOPERM/);
}

for (const RESP of [2, 3]) {
  test(`node-redis with RESP${RESP}`, async (t) => {
    const client = await createClient({ socket: { path }, RESP, ...login }).connect();
    t.after(() => client.destroy());
    await check((...words) => client.sendCommand(words));
  });
}

test("ioredis", async (t) => {
  const client = new Redis({ path, ...login });
  t.after(() => client.disconnect());
  await check((...words) => client.call(...words));
});
