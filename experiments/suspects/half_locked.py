"""Does an export of over 112,500 keys hold half of an MSET whose gateway was killed?"""

import json
import random
import select
import time
from pathlib import Path

from harness import Cluster, Gateway, verdict

cluster, torn, unfinished = Cluster(groups=2), 0, 0
loader = Gateway(cluster, is_patient=True)
loader.connect().store([("SET", f"filler{n}", n) for n in range(130_000)])
loader.stop()
cluster.run("namespace", "issue", "reader.cred", "--owner", "app.owner", "--role", "reader")
Path("reader.toml").write_text('map_file = "cluster.map"\ncredential_file = "reader.cred"\n')
for round_ in range(8):
    gateway = Gateway(cluster, is_patient=True)
    links = [gateway.connect() for _ in range(8)]
    links[0].insist("SET", "warm", 1)
    for number, link in enumerate(links):
        words = [word for n in range(500) for word in (f"set{number}/{n}", str(round_))]
        link.send([("MSET", *words)])
        time.sleep(random.random() / 50)
    # The others are then at every stage.
    select.select([link.socket for link in links], [], [])
    time.sleep(random.random() / 20)
    gateway.stop()
    config = ["reader.toml", "app.toml"][round_ % 2]
    exported = cluster.attempt("--config", config, "export", "-")
    if exported.returncode:
        print(config, exported.stderr.strip()[-200:])
        continue
    rows = [json.loads(line) for line in exported.stdout.splitlines() if '"set' in line]
    for number in range(8):
        values = [row["value"] for row in rows if row["key"].startswith(f"set{number}/")]
        torn += len(values) not in (0, 500) or len(set(values)) > 1
        unfinished += str(round_) not in values
verdict(torn > 0, f"{torn} MSETs were torn, and {unfinished} were left out whole")
