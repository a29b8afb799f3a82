"""redis-py against the gateways that `run` starts."""

import asyncio
import os
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import redis
import redis.asyncio

HOST = "127.0.0.1"
PORT = int(os.environ["GATEWAY_PORT"])
MAX_VALUE = 1 << 20


def connect_with_tls(password: str | None, protocol: int | None = None) -> redis.Redis:
    return redis.Redis(
        HOST,
        int(os.environ["TLS_PORT"]),
        password=password,
        protocol=protocol,
        ssl=True,
        ssl_ca_certs=os.environ["TLS_CERT"],
    )


class Defaults(unittest.TestCase):
    def connect(self) -> redis.Redis:
        return redis.Redis(HOST, PORT)

    def setUp(self) -> None:
        self.client = self.enterContext(self.connect())
        self.key = self.id()

    def test_commands(self) -> None:
        client, key = self.client, self.key
        self.assertTrue(client.ping())
        self.assertIsNone(client.get(key))
        self.assertIsNone(client.set(key, "1", xx=True))
        self.assertTrue(client.set(key, "1", nx=True))
        self.assertEqual(client.set(key, "2", nx=True, get=True), b"1")
        self.assertIsNone(client.set(key, "3", ifeq="2"))
        self.assertTrue(client.set(key, "3", ifeq="1"))
        self.assertEqual(client.decrby(key, 5), -2)
        self.assertEqual(client.mget(key, "absent"), [b"-2", None])
        self.assertEqual(client.exists(key, key), 2)
        self.assertEqual(client.delete(key, key), 1)

    def test_server_descriptions(self) -> None:
        self.assertEqual(self.client.info()["server_name"], "quorate")
        self.assertEqual(self.client.config_get("databases"), {"databases": "1"})
        self.assertEqual(self.client.command()["mget"]["arity"], -2)

    def test_size_limits(self) -> None:
        key, value = os.urandom(1024), os.urandom(MAX_VALUE)
        self.assertTrue(self.client.set(key, value))
        with self.assertRaisesRegex(redis.ResponseError, "limit is 1048576"):
            self.client.set(key, value * 8)
        self.assertEqual(self.client.get(key), value)

    def test_pipeline(self) -> None:
        pipeline = self.client.pipeline(transaction=False)
        for step in range(10_000):
            pipeline.incr(f"{self.key}:{step % 100}")
        self.assertEqual(pipeline.execute(), [step // 100 + 1 for step in range(10_000)])

    def test_what_is_refused_writes_nothing(self) -> None:
        with self.assertRaisesRegex(redis.ResponseError, "unknown command 'XLEN'"):
            self.client.pipeline().set(self.key, "1").xlen(self.key).execute()
        self.assertIsNone(self.client.get(self.key))

    def test_transaction(self) -> None:
        other = f"{self.key}:other"
        replies = self.client.pipeline().set(self.key, "1").incr(self.key).incr(other).execute()
        self.assertEqual(replies, [True, 2, 1])
        with self.client.pipeline() as pipeline:
            pipeline.watch(self.key)
            self.client.incr(self.key)
            pipeline.multi()
            with self.assertRaises(redis.WatchError):
                pipeline.delete(other).execute()
        self.assertEqual(self.client.mget(self.key, other), [b"3", b"1"])

    def test_expiry(self) -> None:
        self.client.set(self.key, "1", ex=1000)
        self.client.incr(self.key)
        self.assertIn(self.client.ttl(self.key), range(900, 1001))
        self.assertTrue(self.client.pexpire(self.key, 50))
        time.sleep(0.1)
        self.assertEqual([self.client.get(self.key), self.client.ttl(self.key)], [None, -2])

    def test_pool(self) -> None:
        with ThreadPoolExecutor(16) as threads:
            counts = threads.map(self.client.incr, [self.key] * 200)
        self.assertCountEqual(counts, range(1, 201))


class Resp2(Defaults):
    def connect(self) -> redis.Redis:
        return redis.Redis(HOST, PORT, protocol=2, client_name="two")


class Resp3(Defaults):
    def connect(self) -> redis.Redis:
        return redis.Redis(HOST, PORT, protocol=3, client_name="three")


class Tls(Defaults):
    def connect(self) -> redis.Redis:
        return connect_with_tls(os.environ["PASSWORD"])

    def test_resp2_logs_in(self) -> None:
        with connect_with_tls(os.environ["PASSWORD"], protocol=2) as client:
            self.assertEqual(client.incr(self.key), 1)

    def test_the_password_is_needed(self) -> None:
        for password in [None, "wrong"]:
            with self.assertRaises(redis.AuthenticationError):
                connect_with_tls(password).get(self.key)


class Transfers(unittest.TestCase):
    def test_no_read_sees_half_of_one(self) -> None:
        client = self.enterContext(redis.Redis(HOST, PORT))
        accounts = [f"{self.id()}:{index}" for index in range(4)]
        client.mset(dict.fromkeys(accounts, 100))

        def transfer(step: int) -> None:
            payer, payee = accounts[step % 4], accounts[(step + 1) % 4]

            def watched(pipeline: redis.client.Pipeline) -> None:
                balances = [int(str(pipeline.get(key))[2:-1]) for key in (payer, payee)]
                pipeline.multi()
                pipeline.mset({payer: balances[0] - 1, payee: balances[1] + 1})

            if step % 5:
                client.pipeline().decr(payer).incr(payee).execute()
            else:
                client.transaction(watched, payer, payee)

        with ThreadPoolExecutor(4) as threads:
            transfers = [threads.submit(transfer, step) for step in range(200)]
            while not all(transfer.done() for transfer in transfers):
                self.assertEqual(sum(int(value or 0) for value in client.mget(accounts)), 400)
        self.assertEqual([transfer.result() for transfer in transfers], [None] * 200)
        self.assertEqual(client.mget(accounts), [b"100"] * 4)


class LongPipeline(unittest.TestCase):
    def test_all_is_sent_before_any_reply_is_read(self) -> None:
        client, value = self.enterContext(redis.Redis(HOST, PORT)), b"v" * 1000
        keys = [f"{self.id()}:{index}" for index in range(100)]
        pipeline = client.pipeline(transaction=False)
        for key in keys:
            client.set(key, value)
        for key in keys * 2000:
            pipeline.get(key)
        self.assertEqual(pipeline.execute().count(value), 200_000)


class Asyncio(unittest.IsolatedAsyncioTestCase):
    async def test_pool(self) -> None:
        async with redis.asyncio.Redis(host=HOST, port=PORT) as client:
            counts = await asyncio.gather(*(client.incr(self.id()) for _ in range(50)))
        self.assertCountEqual(counts, range(1, 51))


if __name__ == "__main__":
    unittest.main(warnings="ignore")
