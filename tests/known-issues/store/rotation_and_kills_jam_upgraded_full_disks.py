"""On disks that 0.2.0 filled, a rotation during which replicas are killed can stop gets and deletes.

It showed in three of ten runs.
Right: "On full disks, reads and deletes go on" (docs/promises.md).

--control leaves out the rotation.
"""

import random

from lib_disks import *


def check(control):
    with Cluster(binary("QUORATE_PREVIOUS_BIN"), disk="100m") as cluster:
        redis, value = cluster.connect(cluster.gateway()), random.randbytes(60_000)
        keys, refusals = [], 0
        while refusals < 12:
            batch = [f"k{random.random()}" for _ in range(100)]
            replies = redis.many([("SET", key, value) for key in batch])
            saved = [key for key, reply in zip(batch, replies) if not isinstance(reply, Err)]
            keys, refusals = keys + saved, refusals + (not saved)
            time.sleep(0 if saved else 0.1)
        for process in cluster.gateways + cluster.nodes:
            process.stop(signal.SIGTERM)
        cluster.upgrade(binary("QUORATE_BIN"))
        rotate = ["namespace", "rotate", "--owner", "app.owner", "--keep", "app.credential"]
        end, rotation = time.time() + 60, None
        while time.time() < end:
            if not control and not (rotation and rotation.alive()):
                rotation = Process(cluster, "rotate", ["--config", "app.toml", *rotate])
                rotation.start()
            time.sleep(0.5)
            if random.random() < 0.3:
                node = random.choice(cluster.nodes)
                node.stop()
                node.start()
        if rotation:
            rotation.stop()
        for node in cluster.nodes:
            node.stop()
            node.start()
        time.sleep(20)
        redis = cluster.connect(cluster.gateway())
        for command in ["GET", "DEL"] * 10:
            key = keys.pop(random.randrange(len(keys)))
            if not eventually(lambda: not isinstance(redis(command, key), Err), 5):
                return f"{command} fails: {redis(command, key)}", None
        return None, "gets and deletes go on"


own_mounts()
main(check)
