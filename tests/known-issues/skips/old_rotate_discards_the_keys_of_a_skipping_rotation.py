"""0.2.0's `rotate` takes a rotation that skips numbers for a restore, and its answer then discards intact keys.

Trigger: the servers still run 0.2.0, and no disk is ever restored. The new `rotate --keep --disks-restored` (the advice
if the rotation record may be lost) is killed just after it begins. It is resumed, "from any copy of the owner's file",
with 0.2.0's command. That asks whether disks were restored, and gets the true answer, --disks-not-restored.
What happens: it exits with 0, and the keys that had not been carried read as absent through a new gateway,
until the new `rotate --disks-restored` is run.
--control begins the rotation without --disks-restored, so it skips no number. --new-servers runs the new replicas.
"""

from lib_known import *

OLD, N = Path(os.environ["QUORATE_PREVIOUS_BIN"]), 20000


def main():
    with Cluster(bin=BIN if "--new-servers" in sys.argv else OLD) as c:
        conn = c.gateway(config=c.issue("a")[0]).conn()
        conn.insist_many([("SET", f"k{n}", n) for n in range(N)], step=5000)
        absent = lambda: sum(
            conn.many([("GET", f"k{n}") for n in range(at, at + 1000)]).count(None)
            for at in range(0, N, 1000)
        )
        rotate, new, old = (
            ["namespace", "rotate", "--owner", c.owner],
            BIN / "quorate",
            OLD / "quorate",
        )
        c.run(*rotate, "--keep", "a.credential", program=new)
        record = Path(f"{c.owner}.rotation")
        before = record.read_bytes()
        command = c.spawn(
            *rotate,
            "--keep",
            "a.credential",
            *([] if CONTROL else ["--disks-restored"]),
            program=new,
        )
        wait("it has begun", lambda: record.read_bytes() != before, 30, 0.002)
        time.sleep(0.1)
        need(command.poll() is None, "it ended too soon")
        command.kill()
        need(absent() == 0, "keys are absent already")
        first = c.attempt(*rotate, program=old)
        second = c.attempt(*rotate, "--disks-not-restored", program=old)
        lost = absent()
        repair = c.attempt(*rotate, "--disks-restored", program=new)
        return lost > 0, (
            f"0.2.0's rotate exited with {first.returncode}, then {second.returncode}; {lost} of {N} saved keys are absent, "
            f"and {absent()} after the new rotate --disks-restored (exit {repair.returncode})"
        )


finish(main)
