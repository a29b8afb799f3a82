"""phpredis's `set` stores nothing and raises nothing, since it hides errors that begin with ERR.

Trigger: the value has 2 MB, which Redis would store.
--control gives it 200 kB.
"""

import subprocess

from harness import CONTROL, Cluster, Gateway, verdict

CALLER = """
$redis = new Redis();
$redis->connect("127.0.0.1", (int) $argv[1]);
try {
    echo json_encode($redis->set("prices", str_repeat("x", (int) $argv[2])));
} catch (RedisException $error) {
    echo $error->getMessage();
}
"""

gateway, size = Gateway(Cluster(), is_patient=True), 200_000 if CONTROL else 2_000_000
said = subprocess.check_output(["php", "-r", CALLER, str(gateway.port), str(size)], text=True)
verdict(said == "false", f"it gave {said}")
