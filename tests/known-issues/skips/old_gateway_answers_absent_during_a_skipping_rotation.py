"""During `rotate --keep --disks-restored`, a 0.2.0 gateway says that saved keys are absent, where it should only fail.

Trigger: no fault. The replicas are new. Clients read saved keys through a 0.2.0 gateway while such rotations run.
--control rotates without --disks-restored. --incr also uses INCRBY, and counts the values that are then wrong.
"""

import random

import lib_known
from lib_known import *

OLD, N, INCR = Path(os.environ["QUORATE_PREVIOUS_BIN"]), 5000, "--incr" in sys.argv


def main():
    with Cluster(bin=OLD if "--old-servers" in sys.argv else BIN) as c:
        config = c.issue("a")[0]
        conn = c.gateway(config=config).conn()
        conn.insist_many([("SET", f"k{n}", 1_000_000) for n in range(N)], step=5000)
        lib_known.BIN = OLD
        old = c.gateway(config=config)
        lib_known.BIN = BIN
        stop, wrong, counts = threading.Event(), [], [0, 0]

        def read(conn):
            while not stop.is_set():
                commands = [
                    ("INCR" if INCR else "GET", f"k{n}") for n in random.sample(range(N), 500)
                ]
                for command, reply in zip(commands, conn.many(commands)):
                    counts[isinstance(reply, Err)] += 1
                    if not isinstance(reply, Err) and int(reply or 0) < 1_000_000:
                        wrong.append((command, reply))

        readers = [threading.Thread(target=read, args=(old.conn(),), daemon=True) for _ in range(4)]
        [reader.start() for reader in readers]
        end, rotations = time.monotonic() + 30, 0
        while time.monotonic() < end and not wrong:
            c.run(
                "namespace",
                "rotate",
                "--owner",
                c.owner,
                "--keep",
                "a.credential",
                *([] if CONTROL else ["--disks-restored"]),
                program=BIN / "quorate",
            )
            rotations += 1
        stop.set()
        [reader.join() for reader in readers]
        lost = sum(
            int(reply or 0) < 1_000_000
            for reply in conn.insist_many([("GET", f"k{n}") for n in range(N)])
        )
        return (
            bool(wrong or lost),
            f"in {rotations} rotations: {counts} answers and errors, {len(wrong)} wrong {wrong[:3]}; {lost} values lost",
        )


finish(main)
