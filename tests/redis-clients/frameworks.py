"""Stock caches, sessions, locks and rate limiters, with their default settings."""

import os
import subprocess
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar
from unittest.mock import patch

import django  # type: ignore[import-untyped]
import flask
import flask_session  # type: ignore[import-untyped]
import redis
from django.conf import settings  # type: ignore[import-untyped]
from django.contrib.sessions.backends.cache import SessionStore  # type: ignore[import-untyped]
from django.core.cache import cache  # type: ignore[import-untyped]
from django_redis.cache import RedisCache  # type: ignore[import-untyped]

T = TypeVar("T")
URL = f"redis://127.0.0.1:{os.environ['GATEWAY_PORT']}"
settings.configure(
    SECRET_KEY="test",
    CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": URL}},
)
django.setup()
LARAVEL = """
require "Illuminate/Cache/autoload.php";
require "Illuminate/Redis/autoload.php";
$server = ["host" => "127.0.0.1", "port" => getenv("GATEWAY_PORT"), "database" => (int) $argv[1]];
$redis = new Illuminate\\Redis\\RedisManager(null, "phpredis", ["default" => $server]);
$cache = new Illuminate\\Cache\\Repository(new Illuminate\\Cache\\RedisStore($redis));
$limiter = new Illuminate\\Cache\\RateLimiter($cache);
try { CALL; } catch (RedisException $error) { echo $error->getMessage(); }
"""
LOCKS = """
($a = $cache->lock("job", 60))->get(), ($b = $cache->lock("job", 60))->get(),
$b->release(), $a->release(), $b->get()
"""
FAILED_MULTI = """
try { $redis->transaction(fn ($it) => $it->publish("channel", "x")); } catch (RedisException) {}
"""


class Django(unittest.TestCase):
    def test_cache(self) -> None:
        self.assertEqual([cache.add("visits", 1), cache.add("visits", 5)], [True, False])
        self.assertEqual(cache.incr("visits"), 2)
        cache.set_many({"a": [1], "b": {"c": 2}})
        self.assertEqual(cache.get_many(["a", "b", "absent"]), {"a": [1], "b": {"c": 2}})
        self.assertEqual([cache.touch("a", 1), cache.touch("b", None)], [True, True])
        time.sleep(1.1)
        self.assertEqual([cache.has_key("a"), cache.has_key("b")], [False, True])
        cache.delete_many(["b", "visits"])
        self.assertEqual(cache.get_or_set("visits", 7), 7)

    def test_set_many_past_a_transactions_limits_raises_and_stores_nothing(self) -> None:
        for count, size in [(10, 500_000), (8300, 1)]:
            values = {f"many{count}.{index}": "v" * size for index in range(count)}
            with self.assertRaises(redis.ResponseError):
                cache.set_many(values)
            self.assertEqual(cache.get_many(values), {})

    def test_known_issue_set_many_is_refused_past_a_transactions_limits(self) -> None:
        with self.assertRaisesRegex(redis.ResponseError, "the limit is"):
            cache.set_many({f"too many{index}": "v" for index in range(8300)})

    def test_known_issue_delete_pattern_is_refused_past_a_transactions_limits(self) -> None:
        pages = RedisCache(URL, {})
        # It is given the names, since other tests scan this namespace.
        names = [f"page{index}" for index in range(9000)]
        with (
            patch.object(redis.Redis, "scan_iter", return_value=names),
            self.assertRaisesRegex(redis.ResponseError, "8192 keys"),
        ):
            pages.delete_pattern("page*")

    def test_sessions(self) -> None:
        session = SessionStore()
        session["user"] = "ada"
        session.save()
        old_key = session.session_key
        session.cycle_key()
        self.assertEqual(SessionStore(session.session_key)["user"], "ada")
        self.assertNotIn("user", SessionStore(old_key))
        session.set_expiry(1)
        session.save()
        time.sleep(1.1)
        self.assertNotIn("user", SessionStore(session.session_key))


def together(count: int, function: Callable[[], T]) -> list[T]:
    """Calls a function so many times, from eight threads."""
    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(lambda _: function(), range(count)))


def laravel(call: str, database: str = "0") -> str:
    command = ["php", "-r", LARAVEL.replace("CALL", call), database]
    return subprocess.check_output(command, text=True)


class Scripts(unittest.TestCase):
    def test_redis_pys_lock(self) -> None:
        client = self.enterContext(redis.Redis.from_url(URL))
        client.set("guarded", 0)

        def increment() -> None:
            with client.lock("lock", timeout=60, sleep=0.01):
                client.set("guarded", int(client.get("guarded") or "") + 1)

        together(40, increment)
        self.assertEqual(client.get("guarded"), b"40")
        lock, rival = (client.lock("lock", timeout=60, blocking=False) for _ in range(2))
        self.assertEqual([lock.acquire(), rival.acquire(), lock.extend(600)], [True, False, True])
        self.assertGreater(client.ttl("lock"), 600)
        client.script_flush()
        lock.reacquire()
        self.assertLessEqual(client.ttl("lock"), 60)
        client.delete("lock")
        self.assertTrue(rival.acquire())
        self.assertRaises(redis.exceptions.LockNotOwnedError, lock.release)
        self.assertTrue(rival.owned())

    def test_django_redis(self) -> None:
        other = RedisCache(URL, {})
        other.set("attempts", 0, timeout=600)
        self.assertEqual(sorted(together(80, lambda: other.incr("attempts"))), [*range(1, 81)])
        self.assertEqual(other.decr("attempts", 30), 50)
        self.assertGreater(other.ttl("attempts"), 0)
        self.assertRaises(ValueError, other.incr, "absent")
        with other.lock("report", timeout=60):
            self.assertTrue(other.has_key("report"))
        self.assertFalse(other.has_key("report"))

    def test_laravels_limiter_and_lock(self) -> None:
        def hit() -> int:
            return int(laravel('echo $limiter->hit("login", 600)'))

        # The first goes alone. Laravel sets the count to 1 if another caller's increment overtakes it.
        self.assertEqual([hit(), *sorted(together(15, hit))], [*range(1, 17)])
        for call, result in [
            (
                '$limiter->tooManyAttempts("login", 16), $limiter->remaining("login", 20)',
                "[true,4]",
            ),
            ('$cache->add("once", 1, 60), $cache->add("once", 2, 60)', "[true,false]"),
            (LOCKS, "[true,false,false,true,true]"),
        ]:
            self.assertEqual(laravel(f"echo json_encode([{call}])"), result)

    def test_laravel_raises_each_refusal(self) -> None:
        for database, call, cause in [
            ("0", "$redis->eval('redis.call(\"XLEN\", 1)', 0)", "NOTAPPLIED Unknown command"),
            ("0", "$redis->xlen('stream')", "unknown command 'XLEN'"),
            ("0", FAILED_MULTI + '$cache->put("a", 1, 60)', "until DISCARD"),
            ("1", '$limiter->tooManyAttempts("login", 5)', "only database 0"),
        ]:
            self.assertIn(cause, laravel(call, database))


class Flask(unittest.TestCase):
    def test_sessions(self) -> None:
        app, client = flask.Flask(__name__), self.enterContext(redis.Redis.from_url(URL))
        app.config.update(SESSION_TYPE="redis", SESSION_REDIS=client)
        flask_session.Session(app)

        def visit() -> str:
            flask.session["visits"] = flask.session.get("visits", 0) + 1
            return f"{flask.session['visits']} {flask.session.sid}"  # type: ignore[attr-defined]

        def log_out() -> str:
            flask.session.clear()
            return ""

        app.add_url_rule("/", view_func=visit)
        app.add_url_rule("/out", view_func=log_out)
        browser = app.test_client()
        browser.get("/")
        visits, session_id = browser.get("/").text.split()
        self.assertEqual(visits, "2")
        self.assertGreater(client.ttl(f"session:{session_id}"), 0)
        browser.get("/out")
        self.assertEqual(client.exists(f"session:{session_id}"), 0)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
