"""`cluster apply` gives a provider more than f servers of a group without --trust-providers.

Trigger: another provider had been trusted with as many, and loses one in the same change.
--control starts from a cluster that trusts no provider.
"""

from pathlib import Path

from harness import CONTROL, Cluster, verdict

cluster, servers = Cluster(), Path("servers.toml")
first = servers.read_text()
if not CONTROL:
    servers.write_text(first.replace('provider = "s1"', 'provider = "s0"'))
    cluster.run("cluster", "apply", "--trust-providers")
servers.write_text(first.replace('provider = "s3"', 'provider = "s2"'))
ran = cluster.attempt("cluster", "apply")
verdict(ran.returncode == 0, f"it exited with {ran.returncode}: {ran.stdout}{ran.stderr}")
