"""Fills and jams a cluster with the last release, upgrades it, and checks all that it held."""

import argparse
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from abandoned_updates import (
    RECOVERY_LIMIT,
    abandon_large_updates,
    check_large_updates,
    updates_work,
)
from rig import Cluster, Link, Reply, directory, require, running, wait_until

OPTIONS = ("--faults", "1", "--liars", "0", "--gateways", "2")
KEYS = 20_000
FIRST_ON_THIS_WIRE = (0, 5, 0)
OWNER = "client/dev.owner"
SIGNER = "client/dev.credential"
KEEP = ("--keep", SIGNER, "kept.credential", "reader.credential")


def config(name: str) -> tuple[str, str]:
    return "--config", f"{name}.toml"


class Tenant:
    """What the first namespace was told is saved."""

    def __init__(self) -> None:
        self.random = random.Random(1)
        self.values: dict[str, str | None] = {}
        self.backed_up: dict[str, str] = {}
        self.abandoned: dict[str, Reply] = {}
        self.eras: list[str] = []

    def present(self) -> dict[str, str]:
        return {key: value for key, value in self.values.items() if value is not None}

    def write(self, cluster: Cluster, era: str) -> None:
        """Puts, overwrites, deletes and updates keys, and keeps one certificate."""
        link = Link(cluster.gateways[0])
        keys = [f"key/{n}" for n in self.random.sample(range(2 * KEYS), KEYS)]
        puts = {key: self.random.randbytes(self.random.randrange(1000)).hex() for key in keys}
        # Only this release needs the option, and the earlier ones don't know it.
        knows_option = "--overwrite" in cluster.run("import", "--help")
        cluster.run("import", "-", *["--overwrite"] * knows_option, given=json_lines(puts))
        link.insist([("DEL", key) for key in keys[:1000]])
        link.insist([("SET", key, era, "XX") for key in keys[1000:2000]])
        self.values |= puts | dict.fromkeys(keys[:1000]) | dict.fromkeys(keys[1000:2000], era)
        cluster.run("put", f"key/{era}", era, "--certificate", f"{era}.certificate")
        self.values[f"key/{era}"] = era
        self.eras.append(era)

    def check(self, cluster: Cluster, when: str) -> None:
        replies = Link(cluster.gateways[1]).insist([("GET", key) for key in self.values])
        for (key, value), reply in zip(self.values.items(), replies):
            require(reply == (None if value is None else value.encode()), f"{key} is wrong {when}")
        listed = cluster.run(*config("reader"), "list", "--prefix", "key/").split()
        require(sorted(listed) == sorted(self.present()), f"the listing is wrong {when}")
        late = check_large_updates(cluster, self.abandoned)
        for era in self.eras:
            cluster.run("verify", f"{era}.certificate")
        cluster.run(*config("kept"), "put", "by-kept", when)
        require(cluster.run(*config("reader"), "get", "by-kept") == when, "the reader is misled")
        for name in ["reader", "revoked", "dropped"]:
            refused = cluster.attempt(*config(name), "put", "by-kept", name).returncode
            require(refused == 2, f"a put by the {name} credential exited with {refused} {when}")
        require(
            exported(cluster, "other") == self.backed_up, f"the other namespace is wrong {when}"
        )
        print(
            f"{when}: {len(self.values)} keys are right, and {late} abandoned updates have landed"
        )


def json_lines(values: dict[str, str]) -> str:
    return "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in values.items())


def exported(cluster: Cluster, name: str) -> dict[str, str]:
    lines = map(json.loads, cluster.run(*config(name), "export", "-").splitlines())
    return {line["key"]: line["value"] for line in lines if "key" in line}


def restore(cluster: Cluster, name: str) -> None:
    command = ["restore", "backup", "--identity", "backup.key", "--signer", SIGNER]
    cluster.run(*cluster.add_namespace(name), *command)


def segments(cluster: Cluster) -> set[Path]:
    return {file for replica in cluster.replicas for file in replica.data_dir.glob("*.log")}


def formats(cluster: Cluster) -> set[Path]:
    return {file for replica in cluster.replicas for file in replica.data_dir.glob("format-*")}


def fill(cluster: Cluster, tenant: Tenant) -> None:
    for name in ["kept", "revoked", "dropped"]:
        cluster.issue(name, OWNER)
    cluster.issue("reader", OWNER, "reader")
    tenant.write(cluster, "first")
    cluster.run("namespace", "revoke", "revoked.credential", *cluster.owner)
    cluster.run("namespace", "rotate", *cluster.owner, *KEEP)
    tenant.write(cluster, "rotated")
    cluster.run("dev", "replace", cluster.replicas[0].name, "--dir", str(cluster.root))
    cluster.read_manifest()
    tenant.write(cluster, "replaced")
    cluster.run("backup-key", "backup.key")
    cluster.run("backup", "backup", "--recipient", "backup.key.pub")
    tenant.backed_up = tenant.present()
    # The two namespaces share some segments, so a later compaction has live records to move.
    with ThreadPoolExecutor(1) as thread:
        restored = thread.submit(restore, cluster, "other")
        tenant.write(cluster, "shared")
    restored.result()


def jam(cluster: Cluster, tenant: Tenant) -> None:
    for kill in range(30):
        tenant.abandoned |= abandon_large_updates(cluster, f"large/{kill}")
        time.sleep(1)
        if not any(updates_work(cluster) for _ in range(3)):
            print(f"updates fail after {kill + 1} killed gateways")
            return
    print("the earlier release did not jam")


def interrupt_rotation(cluster: Cluster) -> None:
    record = cluster.root / f"{OWNER}.rotation"
    before = record.read_bytes()
    command = [str(cluster.binaries / "quorate"), "namespace", "rotate", *cluster.owner, *KEEP]
    with subprocess.Popen(command, cwd=cluster.root, stderr=subprocess.DEVNULL) as rotation:
        wait_until("the rotation begins", lambda: record.read_bytes() != before)
        time.sleep(0.5)
        require(rotation.poll() is None, "the rotation ended before it could be killed")
        rotation.kill()


def check_earlier_command(earlier: Cluster, tenant: Tenant) -> None:
    """The earlier release's put is saved, or says that the wire has changed and changes nothing."""
    release = tuple(map(int, earlier.run("--version").split()[-1].split(".")))
    put = earlier.attempt(*config("kept"), "put", "key/first", "by the earlier release")
    if release >= FIRST_ON_THIS_WIRE:
        require(put.returncode == 0, f"the earlier release's put failed: {put.stderr}")
        tenant.values["key/first"] = "by the earlier release"
    else:
        require(put.returncode == 3, f"the earlier release's put exited with {put.returncode}")
        require("another release" in put.stderr, f"it does not name the cause: {put.stderr}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier", type=Path)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--mid-rotation", action="store_true", help="leave a rotation unfinished")
    args = parser.parse_args()
    earlier, binaries, tenant = args.earlier.resolve(), args.binaries.resolve(), Tenant()
    with directory(binaries, args.dir) as root:
        with running(earlier, root, *OPTIONS) as cluster:
            fill(cluster, tenant)
            if args.mid_rotation:
                interrupt_rotation(cluster)
            jam(cluster, tenant)
        old_segments, old_formats = segments(cluster), formats(cluster)
        newest = {file for replica in cluster.replicas for file in replica.segments()[-1:]}
        with running(binaries, root, *OPTIONS) as cluster:
            took = wait_until("updates work", lambda: updates_work(cluster), RECOVERY_LIMIT)
            print(f"updates worked {took:.1f} s after the upgrade")
            # A store whose format has not changed goes on appending to its newest segment.
            if formats(cluster) == old_formats:
                old_segments -= newest
            check_earlier_command(Cluster(earlier, root), tenant)
            tenant.check(cluster, "after the upgrade")
            restore(cluster, "again")
            require(exported(cluster, "again") == tenant.backed_up, "the backup restores wrongly")

            cluster.run("namespace", "rotate", *cluster.owner, *(() if args.mid_rotation else KEEP))
            tenant.write(cluster, "upgraded")
            wait_until("compaction has run", lambda: old_segments - segments(cluster))
            gone = len(old_segments - segments(cluster))
            tenant.check(cluster, f"after compacting {gone} of {len(old_segments)} old segments")

            cluster.reboot(cluster.replicas)
            cluster.wait_until_voting()
            tenant.check(cluster, "after a reboot of all")

            # The interrupted rotation's generation began before the upgrade, so its records are old too.
            if args.mid_rotation:
                cluster.run("namespace", "rotate", *cluster.owner, *KEEP)
            # Only the other namespace's records can still keep an old segment.
            owner = ("--owner", "other.owner", "--map", "operator/cluster.map")
            cluster.run("namespace", "rotate", *owner, "--keep", "other.credential")
            wait_until("no old segment is left", lambda: not old_segments & segments(cluster))
            tenant.check(cluster, "with no old segment left")


if __name__ == "__main__":
    main()
