"""Flips a bit of the same records on three running replicas, beside three liars that keep nothing.

Every key must still read right, and each replica must get the records back without a rebuild.
"""

import argparse
import base64
import json
import random
from pathlib import Path

from faults import flip_bit
from rig import Command, Link, Replica, directory, require, running, wait_until

KEYS = 8000
VALUE_BYTES = 3000
FLIPS = 40
SAMPLE_BYTES = 32


def contents(replica: Replica) -> dict[Path, bytes]:
    try:
        return {file: file.read_bytes() for file in replica.segments()}
    except FileNotFoundError:
        # Compaction has retired one.
        return contents(replica)


def count(files: dict[Path, bytes], sample: bytes) -> int:
    return sum(data.count(sample) for data in files.values())


def choose_samples(victims: list[Replica], draw: random.Random) -> list[bytes]:
    """Bytes that each victim has exactly once are part of a record, or of a segment's summary."""
    disks = [contents(victim) for victim in victims]
    oldest = disks[0][min(disks[0])]
    # The summary is at the end, and takes about a hundredth.
    starts = draw.sample(range(0, len(oldest) * 9 // 10, VALUE_BYTES * 2), FLIPS)
    samples = [oldest[at : at + SAMPLE_BYTES] for at in starts]
    return [it for it in samples if all(count(files, it) == 1 for files in disks)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    args = parser.parse_args()
    binaries, draw = args.binaries.resolve(), random.Random(1)
    options = "--faults 3 --liars 3 --attack amnesiac --gateways 2"
    with (
        directory(binaries, args.dir) as root,
        running(binaries, root, *options.split()) as cluster,
    ):
        values = {f"key/{n}": draw.randbytes(VALUE_BYTES) for n in range(KEYS)}
        # A gateway's SET would also leave proposals in the files, and nothing mends a closed one.
        lines = (
            json.dumps({"key": key, "value_base64": base64.b64encode(value).decode()})
            for key, value in values.items()
        )
        cluster.run("import", "-", given="\n".join(lines))
        reader = Link(cluster.gateways[1])
        honest = [replica for replica in cluster.replicas if not replica.is_liar]
        victims, others = honest[:3], honest[3:]
        gets: list[Command] = [("GET", key) for key in values]

        def read_all(when: str) -> None:
            wrong = [k for k, got in zip(values, reader.insist(gets)) if got != values[k]]
            require(not wrong, f"{len(wrong)} keys were wrong {when}, such as {wrong[:3]}")

        samples = choose_samples(victims, draw)
        require(len(samples) >= FLIPS // 2, "the run proves nothing: it found too few records")
        logged = [len(victim.process.log.read_text()) for victim in victims]
        for victim in victims:
            for file, data in contents(victim).items():
                for sample in samples:
                    if (at := data.find(sample)) >= 0:
                        flip_bit(file, at)
        # With these down, every quorum is the victims, the liars and one sound replica.
        for replica in others[1:]:
            replica.process.kill()
        read_all("while damaged")

        def is_mended() -> bool:
            return all(count(files, it) for files in map(contents, victims) for it in samples)

        seconds = wait_until("the victims' files have the records again", is_mended)
        for victim, start in zip(victims, logged):
            log = victim.process.log.read_text()[start:]
            require("found damaged records" in log, f"{victim.name} did not report the damage")
            require("lost" not in log and "merge" not in log, f"{victim.name} rebuilt: {log}")
        for replica in others[1:]:
            replica.process.start()
        for victim in victims:
            victim.process.restart()
        cluster.wait_until_voting()
        read_all("after a restart")
        print(
            f"{len(samples)} records on each of 3 replicas were mended {seconds:.1f} s after the reads"
        )


if __name__ == "__main__":
    main()
