"""Laravel's rate limiter, on its default client phpredis, admits every attempt. No fault, and no error.

`Cache::add` sends EVAL. phpredis gives `false` for an error whose code is ERR, which Laravel takes for
"the key exists". The limiter's timer is thus never stored, and it resets the count at each limit.

Needs php-cli, php-redis, php-illuminate-cache and php-illuminate-redis. --control runs on a Valkey or
Redis server.
"""

import json

from lib_drivers import Program, run, server

CLIENT = r"""
require "Illuminate/Cache/autoload.php";
require "Illuminate/Redis/autoload.php";
$redis = new Illuminate\Redis\RedisManager(null, "phpredis", ["default" => ["host" => "127.0.0.1", "port" => (int) $argv[1]]]);
$cache = new Illuminate\Cache\Repository(new Illuminate\Cache\RedisStore($redis));
$limiter = new Illuminate\Cache\RateLimiter($cache);
$seen = ["admitted" => 0, "errors" => 0, "add" => null];
for ($attempt = 0; $attempt < 100; $attempt++) {
    try {
        if (!$limiter->tooManyAttempts("login", 5)) {
            $limiter->hit("login", 60);
            $seen["admitted"]++;
        }
        $seen["add"] ??= $cache->add("new key", 1, 60);
    } catch (RedisException) {
        $seen["errors"]++;
    }
}
echo json_encode($seen), "\n";
"""


def main():
    with (
        server() as port,
        Program(["php", "-d", "display_errors=stderr", "-r", CLIENT, str(port)]) as client,
    ):
        seen = json.loads(client.line())
    text = f"a limit of 5 a minute admitted {seen['admitted']} of 100 attempts, with {seen['errors']} errors; add of a new key gave {seen['add']}"
    return seen["admitted"] > 5, text


run(main)
