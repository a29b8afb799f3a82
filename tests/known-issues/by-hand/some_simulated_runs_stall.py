"""About one simulated run in 5,000 stalls after its faults. Some of the causes are untraced.

Trigger: seeds that have stalled. A change of timing can hide all of them, and a sweep then finds others.
--control runs seeds that CI runs.
"""

import subprocess

from harness import CONTROL, QUORATE, need, verdict

SEEDS = [1310008795, 1310024366, 1310005638]
stalls = []
for seed in range(6) if CONTROL else SEEDS:
    command = [f"{QUORATE}-lab", "sim", "--seeds", str(seed)]
    ran = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    found = [line for line in ran.stdout.splitlines() if "Liveness" in line]
    need(found or ran.returncode == 0, ran.stdout)
    stalls += found[:1]
verdict(bool(stalls), "\n".join(stalls))
