"""A command-line put of unknown outcome replaces a later, confirmed SET and ERASE through a gateway.

Trigger: the link of `quorate put` loses its second round, and it exits as unknown. A gateway confirms SET (or ERASE)
of the key. The link heals, and the kernel delivers the put. The changelog admits this. 0.2.0 passes.
--control never heals the link. Needs root, for a network namespace and nft.
"""

from lib_known import *


def main():
    with Cluster() as c:
        g = c.gateway().conn()
        g.insist_many([("SET", "k", "first"), ("SET", "e", "first")])
        config, _ = c.issue("cli", "timeout_ms = 2000\n")
        c.run("get", "k", config=config)
        time.sleep(1.5)
        ports = ", ".join(str(node.port) for node in c.nodes)
        # Marked, since a socket has no group once its process has ended.
        nft(
            f"meta skgid 5001 tcp dport {{ {ports} }} ip length > 6000 ct mark set 1",
            f"ct mark 1 tcp dport {{ {ports} }} drop",
        )
        words = ["--regid", 5001, "--clear-groups", BIN / "quorate", "put"]
        puts = [c.spawn(*words, key, "x" * 9000, config=config, program="setpriv") for key in "ke"]
        said = [(put.communicate(timeout=30)[1], put.returncode) for put in puts]
        need(
            all(code and "unknown" in text.lower() for text, code in said), f"the puts gave {said}"
        )
        need(
            g.many([("SET", "k", "later"), ("ERASE", "e")]) == ["OK", "OK"],
            "SET and ERASE are confirmed",
        )
        read = lambda: [
            value and value[:8] for value in g.insist_many([("GET", "k"), ("GET", "e")])
        ]
        before = read()
        if not CONTROL:
            nft()
        eventually(lambda: all(value == "x" * 8 for value in read()), 8)
        after = read()
        return after != [
            "later",
            None,
        ], f"after SET k later and ERASE e, GETs gave {before}, and then {after}"


own_network()
finish(main)
