"""A gateway never recovers from sessions that die behind a TCP proxy, though new connections work.

Trigger: two of four replicas stand behind a plain TCP proxy (socat here; a sidecar, tunnel or load balancer elsewhere). A firewall
between proxy and replica forgets its flows once, as conntrack does at a failover or a reload. New connections pass as before.
What happens: the proxy's kernel acknowledges data and keepalives, so TCP_USER_TIMEOUT never fires. The client knows within 2 s that
the sessions are silent, but never dials again. Every command fails until the proxy gives up, which takes about
15 minutes with Linux's defaults. A new client works at once, and `quorate status` says healthy.
Right: the gateway serves again. The script allows 60 s.
Control: the firewall forgets the same replicas' flows on the gateway's side of the proxy, where TCP_USER_TIMEOUT finds it in 5 s.
It needs `unshare`, `nft`, `ss` and `socat`, and filters only its own network namespace.
"""

import re
import subprocess
import time

from lib_reports import (
    CONTROL,
    Cluster,
    Process,
    drop,
    finish,
    free_port,
    need,
    own_network,
    wait_until,
)


def main():
    own_network()
    with Cluster() as cluster:
        backs = []
        for node in cluster.nodes[:2]:
            node.kill(15)
            backs.append(free_port())
            config = node.data.parent / "replica.toml"
            config.write_text(
                re.sub(r"(?m)^listen = .*", f'listen = "127.0.0.1:{backs[-1]}"', config.read_text())
            )
            ends = [
                f"TCP-LISTEN:{node.port},bind=127.0.0.1,reuseaddr,fork,nodelay",
                f"TCP:127.0.0.1:{backs[-1]},nodelay",
            ]
            # Its children end with it, since it is the first process of a PID namespace.
            proxy = ["unshare", "--pid", "--fork", "--kill-child", "socat", *ends]
            cluster.others.append(Process(proxy, cluster.top / "socat.log").start())
            node.start()
            need(wait_until(cluster.all_vote, 20), "the group does not vote behind the proxies")
        gateway = cluster.gateway().ready()
        client = gateway.conn()
        client.insist("SET", "key", "value")
        time.sleep(1)

        targets = [node.port for node in cluster.nodes[:2]] if CONTROL else backs
        lines = subprocess.run(
            ["ss", "-Htn", "state", "established"], capture_output=True, text=True
        ).stdout.splitlines()
        pairs = [[int(end.split(":")[1]) for end in line.split()[2:4]] for line in lines]
        flows = ",".join(f"{source} . {target}" for source, target in pairs if target in targets)
        drop(f"tcp sport . tcp dport {{ {flows} }}", f"tcp dport . tcp sport {{ {flows} }}")

        began = time.monotonic()
        need(client("GET", "key") != b"value", "the fault had no effect")
        need(cluster.must("get", "key") == "value\n", "a new client does not work")
        if wait_until(lambda: client("GET", "key") == b"value", 60):
            return False, f"the gateway served again after {time.monotonic() - began:.1f} s"
        print("status:", cluster.run("status").stdout.splitlines()[0])
        print("GET:", client("GET", "key"))
        return (
            True,
            "the gateway still fails every GET after 60 s, while a new client reads the key at once",
        )


finish(main)
