"""Records payments and appends in pipelines of up to 6,000 commands, under overlapping faults.

The payment is the script of docs/wallet.md. Each group has f liars.
"""

import time
from collections import Counter
from collections.abc import Iterable
from functools import partial
from typing import Any

from callers import calling
from deployment import Shape, deployed
from faults import arguments, judge
from nemesis import Nemesis
from rig import Link

from .caller import call
from .check import check
from .history import ACCOUNTS, History, Operation, first_balance
from .plants import PLANTS

CALLERS = 16


def read_back(link: Link, operations: list[Operation]) -> History:
    def texts(prefix: str, names: Iterable[str]) -> dict[str, str]:
        names = list(names)
        values: list[Any] = link.insist([("GET", prefix + name) for name in names])
        return {name: (value or b"").decode() for name, value in zip(names, values)}

    doubtful = {log for it in operations if it.is_in_doubt() for log in it.writes}
    link.insist([("SETTLE", key) for key in [*doubtful, *(f"balance/{it}" for it in ACCOUNTS)]])
    lists: list[Any] = link.insist([("LRANGE", f"history/{it}", 0, -1) for it in ACCOUNTS])
    return History(
        operations,
        logs=texts("", {key for it in operations for key in (*it.writes, *it.reads)} - {*ACCOUNTS}),
        entries={it: [entry.decode() for entry in own] for it, own in zip(ACCOUNTS, lists)},
        balances={it: int(cents) for it, cents in texts("balance/", ACCOUNTS).items()},
        receipts=texts("order/", {it.order.name for it in operations if it.order}),
    )


def main() -> None:
    parser = arguments(__doc__, duration=50)
    parser.add_argument("--faults", type=int, required=True)
    args = parser.parse_args()
    shape = Shape(args.faults, groups=2, gateways=3, has_liars=True)
    with deployed(args.binaries, args.dir, shape) as deployment:
        gateways = deployment.writers
        Link(gateways[0]).insist([("SET", f"balance/{it}", first_balance(it)) for it in ACCOUNTS])
        nemesis = Nemesis(deployment, args.seed, stretch=1, sync_delays=[0.03, 0.15, 0.3, 0.45, 1])
        ports, end = [it.port for it in gateways], time.monotonic() + args.duration
        callers = [partial(call, number, args.seed, ports, end) for number in range(CALLERS)]
        with calling(callers, processes=2) as operations:
            troubles = list(nemesis.run(args.duration))
        # No gateway may go on with a write that its caller has given up.
        for gateway in gateways:
            gateway.kill()
        last = deployment.add_gateway(str(deployment.cluster.config))
        history = read_back(Link(last), operations)
        troubles += deployment.stop()
        (args.dir / "history").write_text("".join(f"{it}\n" for it in operations))
    tally = Counter(f"fault {it.kind}" for it in nemesis.notes)
    tally.update(it.outcome for it in operations)
    tally.update(f"{it.kind} ok" for it in operations if it.outcome == "ok")
    judge(
        history,
        check,
        PLANTS,
        tally,
        ["pay ok", "multi ok", "script ok", "refused", "lost"],
        troubles,
    )


if __name__ == "__main__":
    main()
