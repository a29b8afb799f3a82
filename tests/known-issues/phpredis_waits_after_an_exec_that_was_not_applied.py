"""phpredis 5 takes the error of an EXEC that was not applied for an array, and waits for its read timeout.

Trigger: two of four servers are down.
--control leaves them up.
"""

import subprocess
import time

from harness import CONTROL, Cluster, Gateway, verdict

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

cluster = Cluster()
gateway = Gateway(cluster)
gateway.connect().insist("MSET", "a", 0, "b", 0)
for replica in [] if CONTROL else cluster.replicas[:2]:
    replica.stop()
began = time.monotonic()
said = subprocess.check_output(["php", "-r", CALLER, str(gateway.port), str(READ_TIMEOUT)])
took = time.monotonic() - began
verdict(took >= READ_TIMEOUT, f"after {took:.1f} s: {said!r}")
