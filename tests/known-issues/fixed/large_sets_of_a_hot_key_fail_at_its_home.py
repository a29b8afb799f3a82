"""160 callers that SET one key to 500 kB through four gateways lose a share of their writes.

Trigger: each SET crosses a link of 250 Mbit/s to the key's home, and consents queue behind them.
--control passes --no-homes.
"""

from harness import CONTROL, Cluster, Home, shell, verdict
from harness.crowd import Crowd

cluster, value = Cluster(), bytes(500_000)
gateways = [Home(cluster, *["--no-homes"] * CONTROL) for _ in range(4)]
shell("ip link set lo txqueuelen 1000; tc qdisc add dev lo root handle 1: htb")
for n, gateway in enumerate(gateways, 1):
    shell(f"tc class add dev lo parent 1: classid 1:{n} htb rate 250mbit burst 128k quantum 65536")
    match = f"match ip dport {gateway.peer_port} 0xffff"
    shell(f"tc filter add dev lo parent 1: protocol ip u32 {match} flowid 1:{n}")
calls = Crowd(lambda _: [("SET", "page", value)], gateways, 160, 10).wait()
sent = sum(gateway.sent_home() for gateway in gateways)
verdict(calls.failed() > len(calls) / 100, f"{calls}, and {sent:.0f} were sent to homes")
