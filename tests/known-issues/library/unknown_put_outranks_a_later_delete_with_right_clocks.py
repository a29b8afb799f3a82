"""A dead client's unknown put undoes a later, confirmed delete, though both clients' clocks are right.

Trigger: some time ago a third machine, whose clock was a day ahead, put the keys. Now client A puts them, the network holds its
records back, and A gets "outcome unknown" and exits. Client B then deletes the keys, and is told that this is saved.
What happens: both writes take the saved counter plus one, and a random tag decides. When A's records arrive, about half of the keys come back.
Right: docs/library.md: another client's unknown put can't take effect after a delete, "unless the other client's clock was ahead".
--control: the third machine's clock was right.
"""

import subprocess

from lib_library import *

if not shutil.which("faketime"):
    setup_failed("faketime is needed")
with cluster() as c:
    relays = Relays(c)

    def write(value, clock="+0", meanwhile=lambda: None, first=lambda: None):
        faked = [] if clock == "+0" else ["faketime", "-m", "--exclude-monotonic", "-f", clock]
        child = c.spawn(
            [*faked, program("FINDS_BIN", "put_twenty"), c.config, value],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if child.stdout.readline() != "ready\n":
            setup_failed("the cluster does not serve")
        first()
        child.stdin.write("go\n")
        child.stdin.flush()
        meanwhile()
        return child.communicate(timeout=30)[0].split()

    def hold_back_the_records():
        for wait, delay in (
            (0.8, 6),
            (1.0, 0),
        ):  # The probes are answered at 1 s, and the records are sent then.
            time.sleep(wait)
            relays.delay = delay

    def present():
        get = [program("QUORATE_BIN", "quorate"), "--config", c.config, "get", "--raw"]
        return [
            ran.stdout
            for key in range(20)
            if (
                ran := subprocess.run([*get, f"key-{key}"], capture_output=True, text=True)
            ).returncode
            != 1
        ]

    old = write("old", "+0" if CONTROL else "+1d")
    a = write(
        "from-a", first=lambda: setattr(relays, "delay", 0.5), meanwhile=hold_back_the_records
    )
    b = write("-")
    just_after = present()
    time.sleep(6)
    back = present()
if set(old + b) != {"saved"} or a.count("unknown") < 10 or just_after or set(back) - {"from-a"}:
    setup_failed(f"{old} {a} {b} {just_after} {back}")
conclude(
    back
    and f"{len(back)} of 20 keys came back with the dead client's value, after deletes that were confirmed and read as absent",
    f"all 20 keys stay deleted, after {a.count('unknown')} unknown puts",
)
