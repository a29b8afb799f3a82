"""An operator whose key is offline abandons a group's removal, and the group is removed anyway.

Trigger: the operator does what each command prints, and so takes the new list from `cluster show`.
--control puts the whole list back after `abandon`.
"""

import shutil
from pathlib import Path

from harness import CONTROL, Cluster, need, verdict

NEEDS_A_SIGNATURE = 5
cluster, whole = Cluster(groups=2), Path("servers.toml").read_text()
for place in ("online", "offline"):
    shutil.copytree("maps", f"{place}/maps")
    shutil.copy("cluster.map", place)
shutil.copy("operator.key", "offline")
cluster.write_list(replica.name for replica in cluster.group(0))
servers = Path(shutil.copy("servers.toml", "online"))


def online(word: str) -> int:
    return cluster.attempt("cluster", word, "--dir", "online").returncode


def sign() -> None:
    cluster.run("cluster", "sign", "online/next.draft", "--dir", "offline")
    shutil.copy("offline/cluster.map", "online")


need(online("apply") == NEEDS_A_SIGNATURE, "the removal was not drafted")
sign()
need(online("apply") == NEEDS_A_SIGNATURE, "the switch was not drafted")
code = online("abandon")
need(code == NEEDS_A_SIGNATURE, "the abandonment was not drafted")
servers.write_text(whole if CONTROL else cluster.run("cluster", "show", "--dir", "online"))
while code == NEEDS_A_SIGNATURE:
    sign()
    code = online("apply")
left = cluster.run("cluster", "show", "--dir", "online").count("[[server]]")
verdict(left < 8, f"the last `apply` exited with {code}, and {left} of 8 servers are left")
