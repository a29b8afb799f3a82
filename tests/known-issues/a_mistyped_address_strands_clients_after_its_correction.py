"""A client whose own map has the right addresses reaches no server, once it has learned wrong ones.

Trigger: `cluster apply` signs a wrong host for every server, and then the right one.
--control gets only one host wrong.
"""

import shutil
import time
from pathlib import Path

from harness import CONTROL, Cluster, Gateway, verdict

cluster, servers = Cluster(), Path("servers.toml")
shutil.copy("cluster.map", "web.map")
Path("web.toml").write_text('map_file = "web.map"\ncredential_file = "app.cred"\n')
gateway, right = Gateway(cluster, namespace="web"), servers.read_text()
gateway.connect().insist("SET", "a", 0)
servers.write_text(right.replace("127.0.0.1", "127.0.0.9", 1 if CONTROL else 4))
cluster.attempt("cluster", "apply", "--timeout", "5s")
# The gateway learns that map.
for _ in range(5):
    time.sleep(0.5)
    gateway.connect("redis-py")("SET", "a", 1)
servers.write_text(right)
cluster.run("cluster", "apply")
cluster.wait_until_all_vote()
time.sleep(5)
running = gateway.connect("redis-py")("SET", "a", 2)
gateway.stop()
fresh = cluster.attempt("--config", "web.toml", "put", "a", "3")
verdict(running != b"OK" and fresh.returncode != 0, f"{running!r}, and then: {fresh.stderr}")
