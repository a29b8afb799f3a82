"""Records writes to a few hot keys through five gateways, while the links between those fail.

The gateways send a hot key's writes to its home. Each write must still take effect at most once, as
its reply says, and never after the SETTLE that has ended it.
"""

import time
from functools import partial
from typing import Any

from callers import calling
from deployment import Shape, deployed
from faults import arguments, judge
from rig import Link

from .caller import call
from .check import check
from .history import TOKEN_BYTES, History, Record, Settled, Write, is_list
from .link_faults import LinkFaults
from .plants import PLANTS

GATEWAYS, CALLERS = 5, 25


def read_back(link: Link, records: list[Record]) -> History:
    keys = list({key for it in records if isinstance(it, Write) for key in it.keys})
    values: list[Any] = link.insist(
        [("LRANGE", key, 0, -1) if is_list(key) else ("SETTLE", key) for key in keys]
    )
    logs: dict[str, list[str]] = {}
    for key, value in zip(keys, values):
        text = (b"".join(value) if is_list(key) else value or b"").decode()
        logs[key] = [text[at : at + TOKEN_BYTES] for at in range(0, len(text), TOKEN_BYTES)]
    return History(records, logs)


def main() -> None:
    args = arguments(__doc__, duration=40).parse_args()
    with deployed(args.binaries, args.dir, Shape(1, groups=1, gateways=GATEWAYS)) as deployment:
        faults = LinkFaults(deployment, args.seed)
        ports, end = [it.port for it in deployment.writers], time.monotonic() + args.duration
        callers = [
            partial(call, n, args.seed, ports[n % GATEWAYS], ports, end) for n in range(CALLERS)
        ]
        with calling(callers, processes=GATEWAYS) as records:
            tally = faults.run(args.duration)
        # No gateway may go on with a write that its caller has given up.
        for gateway in deployment.writers:
            gateway.kill()
        history = read_back(Link(deployment.add_gateway(str(deployment.cluster.config))), records)
        troubles = list(deployment.stop())
        (args.dir / "history").write_text("".join(f"{it}\n" for it in records))
    tally.update(it.outcome for it in history.writes())
    tally["settled"] = sum(isinstance(it, Settled) for it in records)
    judge(history, check, PLANTS, tally, ["ok", "lost", "settled", "hosted writes"], troubles)


if __name__ == "__main__":
    main()
