"""Drops and redirects the packets of single processes, which it tells apart by their group ids."""

import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from rig import Process, require

GROUP_IDS = range(5000, 5500)


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Firewall:
    def __init__(self) -> None:
        links = subprocess.check_output(["ip", "link", "show", "up"])
        require(not links, "this stage needs a new network namespace, as from `unshare --net`")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.rules: list[str] = []
        self.lock = threading.Lock()
        # A connection is marked with the group id of the process that dialled it.
        marks = ", ".join(f"{each} : {each}" for each in GROUP_IDS)
        nft(f"""
            table inet faults {{
                chain marks {{
                    type filter hook output priority -1;
                    ct state new ct mark set meta skgid map {{ {marks} }}
                }}
                chain cuts {{ type filter hook output priority 0; }}
            }}
            table ip detours {{
                chain detours {{ type nat hook output priority -100; }}
            }}
        """)

    def redirect(self, dialler: Process, port: int, to: int) -> None:
        match = f"meta skgid {dialler.group_id} tcp dport {port}"
        nft(f"add rule ip detours detours {match} redirect to :{to}\n")

    @contextmanager
    def applying(self, rules: Sequence[str]) -> Iterator[None]:
        """Several threads may apply rules at once."""
        with self.lock:
            self.rules += rules
            self._load()
        yield
        with self.lock:
            for rule in rules:
                self.rules.remove(rule)
            self._load()

    def _load(self) -> None:
        added = "".join(f"add rule inet faults cuts {rule}\n" for rule in self.rules)
        nft(f"flush chain inet faults cuts\n{added}")
