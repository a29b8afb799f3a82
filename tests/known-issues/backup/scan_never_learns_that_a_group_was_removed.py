"""After a group is removed, restore, backup, export and list fail on a healthy cluster, and restore fails for ever.

Trigger: a cluster of two groups shrinks to one with `cluster apply`. Clients still have the map from before, in which
all four servers of the remaining group are right.
Happens: a scan asks only the removed group's dead servers for that group's slots, and exits with 3. It learns the newer
map only as a side effect of gets, through the cache file. `restore` into a new namespace makes no get, so every rerun
fails. `get` with the same map works.
Right: "Clients learn new maps from any server that they know" (docs/operations.md), so both commands succeed.
--control: the clients are given the new map.
"""

import shutil

from lib_backup import CONTROL, Cluster, main


def test():
    with Cluster("--groups", "2") as cluster:
        cluster.run(
            "import", cluster.write_lines("in.jsonl", [(f"k{n}", "v") for n in range(2000)])
        )
        cluster.run("backup-key", "key")
        cluster.run("backup", "monday", "--recipient", "key.pub")
        cluster.namespace("new")
        shutil.copy(cluster.map, cluster.work / "before.map")

        servers = cluster.root / "operator/servers.toml"
        head, *listed = servers.read_text().split("[[server]]")
        leaving = [f'"{node["name"]}"' for node in cluster.nodes if node["group"] == 1]
        servers.write_text(
            "[[server]]".join([head, *(s for s in listed if not any(n in s for n in leaving))])
        )
        cluster.run("cluster", "apply")

        def client(name, credential):
            (cluster.work / name).mkdir()
            shutil.copy(
                cluster.map if CONTROL else cluster.work / "before.map",
                cluster.work / name / "cluster.map",
            )
            (cluster.work / name / "client.toml").write_text(
                f'map_file = "cluster.map"\ncredential_file = "../{credential}"\n'
            )
            return f"{name}/client.toml"

        credential = "cluster/client/dev.credential"
        for n in range(8):
            cluster.run("get", f"k{n}", config=client(f"get{n}", credential))
        print("8 of 8 gets work, each from a fresh copy of that map")
        backup = cluster.attempt(
            "backup", "tuesday", "--recipient", "key.pub", config=client("nightly", credential)
        )
        print(f"backup: exit {backup.returncode}: {backup.stderr.strip()[:150]}")
        target = client("recovery", "new.cred")
        for attempt in range(1, 4):
            restore = cluster.attempt(
                "restore", "monday", "--identity", "key", "--signer", credential, config=target
            )
            print(f"restore {attempt}: exit {restore.returncode}: {restore.stderr.strip()[:150]}")
            if restore.returncode == 0:
                break
        if backup.returncode or restore.returncode:
            return (
                True,
                f"on a healthy cluster backup exits {backup.returncode}, and restore {restore.returncode} after {attempt} tries",
            )
        return False, "backup and restore learned the new map"


main(test)
