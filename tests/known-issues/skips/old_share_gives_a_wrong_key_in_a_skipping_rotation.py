"""0.2.0's `share` seals the wrong previous key during a rotation that skips numbers.

Trigger: new replicas and gateways. `rotate --keep --disks-restored` is under way (here it is killed, to hold it there),
and 0.2.0's command shares the key with a new credential.
What happens: it exits with 0, yet that credential's gateway fails on every key that has not been moved.
--control shares with the new command both times.
"""

from lib_known import *

OLD, N = Path(os.environ["QUORATE_PREVIOUS_BIN"]), 20000


def main():
    with Cluster() as c:
        c.gateway(config=c.issue("a")[0]).conn().insist_many(
            [("SET", f"k{n}", n) for n in range(N)], step=5000
        )
        rotate = ["namespace", "rotate", "--owner", c.owner, "--keep", "a.credential"]
        c.run(*rotate)
        record = Path(f"{c.owner}.rotation")
        before = record.read_bytes()
        command = c.spawn(*rotate, "--disks-restored")
        wait("it has begun", lambda: record.read_bytes() != before, 30, 0.002)
        time.sleep(0.1)
        need(command.poll() is None, "it ended too soon")
        command.kill()
        command.wait()
        config = c.issue("b")[0]
        share = ["namespace", "share", "b.credential", "--owner", c.owner]
        gets = [("GET", f"k{n}") for n in range(500)]
        failures = lambda conn: sum("do not open it" in str(reply) for reply in conn.many(gets))
        c.run(*share, program=(BIN if CONTROL else OLD) / "quorate")
        conn = c.gateway(config=config).conn()
        first = failures(conn)
        c.run(*share)
        second, third = failures(conn), failures(c.gateway(config=config).conn())
        return (
            first > 0,
            f"{first} of 500 gets can't decrypt; {second} after the new share, and {third} in a gateway started after that",
        )


finish(main)
