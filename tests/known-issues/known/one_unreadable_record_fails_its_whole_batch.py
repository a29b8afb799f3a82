"""A replica refuses a whole batch if one of its records must be compared with an unreadable one.

Trigger: f = 1. Replica A is down while a counter is raised, and one bit of its old record of that counter flips.
It comes back while the one liar spoils its votes and is slow to answer its peers. So A can neither mend the record nor
give it up, and every write needs A's vote. A client pipelines an INCR of that counter with 50 of other keys.

What happens: those that share a batch with it fail too, with an unknown outcome.
What is right: "only those keys wait" (docs/protocol.md), and A "goes on voting on other keys".
--control leaves the counter out of the pipeline.
"""

from lib_known import *

SCRIPT = '[[step]]\nattack = "bad-signatures"\n[[step]]\nattack = "slow-feed"\ndelay_ms = 600000\n'


def main():
    with Cluster() as c:
        liar, a = c.nodes[:2]
        conn = c.gateway().conn()
        id = bytes.fromhex(
            re.search(r'"id": ?"([0-9a-f]{32})"', c.run("--json", "put", "counter", "0"))[1]
        )
        conn.insist_many([("SET", f"filler{n}", bytes(100_000)) for n in range(100)], step=10)
        time.sleep(1)
        a.kill()
        need(conn("INCR", "counter") == 1, "INCR failed")
        need(len(a.segments()) > 1, "A has no sealed segment")
        flip_bit(a.segments()[0], a.segments()[0].read_bytes().index(id) + 70)
        liar.kill()
        (c.root / "liar.toml").write_text(SCRIPT)
        config = liar.data.parent / "replica.toml"
        liar.command = [
            str(word)
            for word in (
                BIN / "quorate-lab",
                "replica",
                "--config",
                config,
                "--attack",
                c.root / "liar.toml",
                "--rank",
                0,
            )
        ]
        liar.start()
        time.sleep(2)
        a.start()
        time.sleep(4)
        need(c.vote(a), f"A does not vote: {c.states()}")
        failed, outcomes = [], []
        for round in range(5):
            others = [("INCR", f"other{round}/{n}") for n in range(50)]
            replies = c.gateways[0].conn().many([("INCR", "counter")] * (not CONTROL) + others)
            outcomes += replies[:-50]
            failed += [reply for reply in replies[-50:] if isinstance(reply, Err)]
        print("the counter's INCRs:", outcomes)
        return bool(failed), f"{len(failed)} of 250 INCRs of unharmed keys failed {failed[:1]}"


finish(main)
