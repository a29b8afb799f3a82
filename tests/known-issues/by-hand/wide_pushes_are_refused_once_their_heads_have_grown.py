"""A transaction that pushes 500 B to each of 4,500 lists works twenty times, and then never.

Its lists are due to spill faster than it has keys to spare for their pages, so their heads grow
until they pass 32 MiB together. --control has 500 lists.
"""

from harness import CONTROL, Cluster, Err, Gateway, transaction, verdict

link = Gateway(Cluster(), is_patient=True).connect("redis-py")
pushes = [("RPUSH", f"feed:{n}", "x" * 500) for n in range(500 if CONTROL else 4500)]
for _ in range(30):
    last = link.pipeline(transaction(*pushes))[-1]
verdict(isinstance(last, Err) and "may hold" in last, f"the last gave {last!r:.200}")
