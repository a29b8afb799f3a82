// Express's sessions, kept by connect-redis with its default settings.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { RedisStore } from "connect-redis";
import { createClient } from "redis";

test("a session is kept, renewed, destroyed and expired", { timeout: 60_000 }, async (t) => {
  const client = await createClient({ url: `redis://127.0.0.1:${process.env.GATEWAY_PORT}` }).connect();
  t.after(() => client.close());
  const store = new RedisStore({ client });
  const lasting = (millis) => ({ user: "ada", cookie: { expires: new Date(Date.now() + millis) } });

  await store.set("one", lasting(100_000));
  assert.equal((await store.get("one")).user, "ada");
  await store.touch("one", lasting(1_000_000));
  assert.ok((await client.ttl("sess:one")) > 900);
  await store.destroy("one");
  assert.equal(await store.get("one"), null);

  await store.set("two", lasting(900));
  await setTimeout(1100);
  assert.equal(await store.get("two"), null);
});
