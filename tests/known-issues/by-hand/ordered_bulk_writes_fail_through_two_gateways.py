"""Thousands of pipelined SETs fail with no fault, on busy machines at a round trip of 30 ms.

Trigger: 8,192 are in flight on 200,000 keys through two gateways, whose waves meet at one home.
--control passes --unordered-pipelines.
"""

import re
import subprocess
from pathlib import Path

from harness import CONTROL, ENVIRONMENT, QUORATE, Gateway, Lab, verdict

WORKLOAD = Path(__file__).parents[3] / "workloads/put-uniform.toml"
LOAD = "--keys 200000 --value-bytes 300 --concurrency 8192 --processes 2 --warmup 0 --duration 10"
cluster = Lab(30)
for start in range(1, 4 if CONTROL else 11):
    gateways = [Gateway(cluster, options=["--unordered-pipelines"] * CONTROL) for _ in range(2)]
    addresses = ",".join(f"127.0.0.1:{gateway.port}" for gateway in gateways)
    command = [f"{QUORATE}-lab", "bench", "--workload", str(WORKLOAD), *LOAD.split()]
    command += ["--via", "gateway", "--gateway", addresses]
    report = subprocess.run(command, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True).stdout
    if failed := int(re.findall(r"(?m)^errors +(\d+)", report)[0]):
        break
    for gateway in gateways:
        gateway.stop()
verdict(failed > 0, f"at start {start}:\n{report}")
