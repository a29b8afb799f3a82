"""`Loader` and `.wait()` panic under `futures::executor::block_on`.

Trigger: an async program on the `futures` crate's executor uses a Loader, which has no async form, or calls `.wait()`.
What happens: a panic, "cannot execute `LocalPool` executor from within another executor". Neither call's documents name a panic.
What is right: the library works "under any runtime or none", and the caller is told how a write ended.
--control: the same code under tokio.
"""

from lib_leads import *


def test():
    with Cluster() as c:
        app, panics = c.issue("app"), []
        for call in ("loader", "wait"):
            words = [
                rust("blocking_calls_in_an_executor"),
                app[1],
                "tokio" if CONTROL else "futures",
                call,
            ]
            ran = subprocess.run(words, cwd=c.root, capture_output=True, text=True, timeout=30)
            need(ran.returncode in (0, 101), ran.stderr)
            panics += [
                f"{call}: {line}"
                for line in ran.stderr.splitlines()
                if "within another executor" in line
            ]
        return bool(panics), "; ".join(panics) or "both calls work"


main(test)
