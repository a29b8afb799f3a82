"""Writes are refused when a key becomes hot, if the gateways can't reach each other.

Trigger: a firewall drops what goes to the gateways' peer ports.
--control has it reject those packets instead.
"""

from harness import CONTROL, Cluster, Home, need, shell, verdict
from harness.crowd import Crowd

cluster = Cluster()
gateways = [Home(cluster) for _ in range(5)]
shell("nft 'add table inet t; add chain inet t out { type filter hook output priority 0; }'")
for gateway in gateways:
    action = "reject with tcp reset" if CONTROL else "drop"
    shell(f"nft add rule inet t out tcp dport {gateway.peer_port} {action}")
    gateway.connect().insist("SET", "warm", 1)
for turn in range(2 if CONTROL else 10):
    calls = Crowd(lambda _: [("INCR", turn)], gateways, 20, seconds=4, rate=800).wait()
    if calls.failed():
        break
need(any("as a home" in gateway.log() for gateway in gateways), "no gateway looked for a home")
verdict(calls.failed() > 0, f"of the increments, {calls}")
