// rate-limiter-flexible, which sends all its callers' scripts on one connection.

import assert from "node:assert/strict";
import { test } from "node:test";
import Redis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient } from "redis";

const url = `redis://127.0.0.1:${process.env.GATEWAY_PORT}`;
const counts = Array.from({ length: 100 }, (_, index) => index + 1);

async function admitsItsLimit(key, options) {
  const limiter = new RateLimiterRedis({ points: 30, duration: 600, ...options });
  const hits = await Promise.allSettled(counts.map(() => limiter.consume(key)));
  assert.deepEqual(hits.map((hit) => (hit.value ?? hit.reason).consumedPoints), counts);
  assert.equal(hits.filter((hit) => hit.status === "fulfilled").length, 30);
  assert.ok(hits[99].reason.msBeforeNext > 0);
}

test("it admits its limit and no more, through ioredis", { timeout: 60_000 }, async (t) => {
  const storeClient = new Redis(url);
  t.after(() => storeClient.disconnect());
  await admitsItsLimit("ioredis", { storeClient });
});

test("it admits its limit and no more, through node-redis", { timeout: 60_000 }, async (t) => {
  const storeClient = await createClient({ url }).connect();
  t.after(() => storeClient.close());
  await admitsItsLimit("node-redis", { storeClient, useRedisPackage: true });
});
