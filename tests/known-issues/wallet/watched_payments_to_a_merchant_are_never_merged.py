"""Payments with an idempotency key to one merchant time out through a gateway, because they are never merged.

Trigger: a healthy cluster 20 ms away. 32 connections of one gateway pay one merchant, each from an account of its own. Each payment
is docs/wallet.md's: WATCH the order's entry and the payer's account, read them, then MULTI / SET entry / DECRBY payer / INCRBY merchant / EXEC.
No two payments watch the same key, and nobody watches the merchant.
What happens: a transaction with a WATCH always gets an attempt to itself, so they queue for the merchant, at about four a second,
and most end as NOTAPPLIED. Without the WATCH (--control), and so with no idempotency or overdraft check, all are merged and none fails.
What is right: docs/gateway.md says that transactions "of different connections to one gateway are merged, so use a pool for a hot key",
and docs/wallet.md to send a busy merchant's payments through a few shared gateways. So they commit, or the manual says otherwise.
"""

from lib_wallet import *


def test():
    root = Path(tempfile.mkdtemp(prefix="wallet-"))
    lab = subprocess.Popen(
        [
            BIN / "quorate-lab",
            "cluster",
            "--dir",
            root / "c",
            "--faults",
            "1",
            "--liars",
            "0",
            "--rtt",
            "20",
            "--base-port",
            "0",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        wait_until("the cluster serves", (root / "c/dev.json").exists)
        port = int(
            json.loads((root / "c/dev.json").read_text())["gateways"][0]["address"].rsplit(":", 1)[
                1
            ]
        )
        Resp(port).insist([("SET", f"account/{n}", 10_000) for n in range(32)])
        end, replies = time.monotonic() + 8, []

        def pay(n):
            link, order = Resp(port), 0
            while time.monotonic() < end:
                order += 1
                payer, entry = f"account/{n}", f"entry/{n}/{order}"
                link.pipe([("WATCH", payer, entry)] * (not CONTROL) + [("MGET", payer, entry)])
                replies.append(
                    link.pipe(
                        [
                            ("MULTI",),
                            ("SET", entry, "sent"),
                            ("DECRBY", payer, 1),
                            ("INCRBY", "merchant", 1),
                            ("EXEC",),
                        ]
                    )[-1]
                )

        threads = [threading.Thread(target=pay, args=(n,)) for n in range(32)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        errors = [reply for reply in replies if isinstance(reply, Err)]
        paid = sum(isinstance(reply, list) for reply in replies)
        return (
            len(errors) > len(replies) / 10,
            f"in 8 s, {paid} payments committed and {len(errors)} failed. {errors[0] if errors else ''}",
        )
    finally:
        lab.terminate()
        lab.wait()
        subprocess.run([Q, "dev", "clean", "--dir", root / "c"], capture_output=True)
        shutil.rmtree(root, ignore_errors=True)


main(test)
