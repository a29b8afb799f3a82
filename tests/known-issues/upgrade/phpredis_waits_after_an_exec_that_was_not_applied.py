"""phpredis 5 takes the error of an EXEC that was not applied for an array, and waits for its read timeout.

Trigger: two of four servers are down.
--control leaves them up.
"""

from lib_upgrade import *

READ_TIMEOUT = 10
CALLER = """
$redis = new Redis();
$redis->connect("127.0.0.1", (int) $argv[1], 5, null, 0, (float) $argv[2]);
try {
    echo json_encode($redis->multi()->set("a", "1")->set("b", "2")->exec());
} catch (RedisException $error) {
    echo $error->getMessage();
}
"""


def test():
    with Cluster() as c:
        link = c.gateway(c.issue("app"))
        link.insist("MSET", "a", 0, "b", 0)
        for server in [] if CONTROL else c.listed[:2]:
            server.kill()
        began = time.monotonic()
        said = c.ok("-r", CALLER, link.port, READ_TIMEOUT, program="php")
        took = time.monotonic() - began
        return took >= READ_TIMEOUT, f"after {took:.1f} s: {said}"


main(test)
