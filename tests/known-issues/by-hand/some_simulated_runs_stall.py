"""About one simulated run in 5,000 stalls after its faults. Some of the causes are untraced.

Trigger: enough seeds. Which of them stall changes with any change of timing, so it searches
from one that did. If that no longer does, the search takes more time than `run` allows, or many cores.
--control runs only seeds that CI runs.
"""

import subprocess

from harness import CONTROL, QUORATE, need, verdict

for first in [0] if CONTROL else range(910_000_600, 910_030_000, 50):
    command = [f"{QUORATE}-lab", "sim", "--seeds", f"{first}..{first + 50}"]
    ran = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if stalls := [line for line in ran.stdout.splitlines() if "Liveness" in line]:
        break
    need(ran.returncode == 0, ran.stdout)
verdict(bool(stalls), f"these stalled: {stalls}")
