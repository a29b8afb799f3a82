"""node-redis runs the rest of a failed pipeline on its next connection. It needs `redis` in NODE_PATH.

Trigger: the servers stall during 30 MB of SETs, of which the library has yet to write the last.
--control sets `disableOfflineQueue`.
"""

import subprocess
import time

from harness import CONTROL, Cluster, Gateway, need, verdict

CALLER = """
(async () => {
  const [port, hasNoQueue] = process.argv.slice(1).map(Number);
  const options = { socket: { port, host: "127.0.0.1" }, disableOfflineQueue: hasNoQueue == 1 };
  const client = await require("redis").createClient(options).on("error", () => {}).connect();
  const calls = Array.from({ length: 30000 }, (_, n) => client.set(`row${n}`, "v".repeat(1000)));
  console.log("sent");
  console.log((await Promise.allSettled(calls)).map((it) => (it.reason ? "F" : "S")).join(""));
  process.exit();
})();
"""
cluster = Cluster()
command = ["node", "-e", CALLER, str(Gateway(cluster).port), str(int(CONTROL))]
node = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
lines = iter(node.stdout or ())
need(next(lines) == "sent\n", "node-redis did not start")
time.sleep(0.1)
for replica in cluster.replicas[:2]:
    replica.pause()
time.sleep(2)
for replica in cluster.replicas[:2]:
    replica.resume()
outcomes = next(lines)
need("F" in outcomes, "no write failed")
late = outcomes[outcomes.index("F") :].count("S")
verdict(late > 0, f"{late} writes were saved behind a failed one")
