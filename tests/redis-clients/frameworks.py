"""Django's cache and sessions, and Flask-Session, with their default settings.

Also two frameworks that need scripts, and must raise an error.
"""

import os
import subprocess
import time
import unittest

import django  # type: ignore[import-untyped]
import flask
import flask_session  # type: ignore[import-untyped]
import redis
from django.conf import settings  # type: ignore[import-untyped]
from django.contrib.sessions.backends.cache import SessionStore  # type: ignore[import-untyped]
from django.core.cache import cache  # type: ignore[import-untyped]
from django_redis.cache import RedisCache  # type: ignore[import-untyped]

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
FAILED_MULTI = """
try { $redis->transaction(fn ($it) => $it->hSet("h", "f", "v")); } catch (RedisException) {}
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
        for count, size in [(10, 30_000), (1100, 1)]:
            values = {f"many{count}.{index}": "v" * size for index in range(count)}
            with self.assertRaises(redis.ResponseError):
                cache.set_many(values)
            self.assertEqual(cache.get_many(values), {})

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


class Scripts(unittest.TestCase):
    def test_django_redis_confirms_no_increment(self) -> None:
        other = RedisCache(URL, {})
        other.set("attempts", 0)
        with self.assertRaisesRegex(redis.InvalidResponse, "runs no scripts"):
            other.incr("attempts")
        self.assertEqual(other.get("attempts"), 0)

    def test_laravel_raises_each_refusal(self) -> None:
        for database, call, cause in [
            ("0", '$limiter->hit("login")', "unknown command 'EVAL'"),
            ("0", "$cache->flush()", "unknown command 'FLUSHDB'"),
            ("0", FAILED_MULTI + '$cache->put("a", 1, 60)', "until DISCARD"),
            ("1", '$limiter->tooManyAttempts("login", 5)', "only database 0"),
        ]:
            command = ["php", "-r", LARAVEL.replace("CALL", call), database]
            self.assertIn(cause, subprocess.check_output(command, text=True))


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
