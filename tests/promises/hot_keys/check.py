"""Checks each record against the last values of the logs, which show what took effect and when."""

from collections import Counter, defaultdict

from bare import Error
from faults import Findings

from .history import History, Read, Record, Settled, Write, tokens_in

# For each key, how many tokens it had after each write.
Places = dict[str, dict[str, int]]


def check(history: History) -> Findings:
    places = {key: {it: at + 1 for at, it in enumerate(log)} for key, log in history.logs.items()}
    for key, log in history.logs.items():
        if len(places[key]) < len(log):
            yield "applied twice", (key, Counter(log).most_common(1))
    for it in history.records:
        match it:
            case Settled(key, tokens, token) if places[key].get(token, 0) > tokens:
                yield "write behind its SETTLE", it
            case Read(key, tokens) if tokens > len(history.logs[key]):
                yield "read of what was then lost", it
            case Write():
                yield from check_outcome(it, [places[key].get(it.token) for key in it.keys])
    yield from check_connections(history.writes(), places)
    yield from check_real_time(history.records, places)


def check_outcome(it: Write, places: list[int | None]) -> Findings:
    is_applied = any(places)
    if is_applied and not all(places):
        yield "partly applied", (places, it)
    if it.outcome == "ok":
        sizes = it.reply if isinstance(it.reply, list) else [it.reply]
        if places != [
            isinstance(size, int) and tokens_in(key, size) for key, size in zip(it.keys, sizes)
        ]:
            yield "saved write lost or moved", (places, it)
    if is_applied and it.outcome not in ("ok", "lost", "UNKNOWN"):
        yield "refused write applied", it
    if it.has_committed not in (None, is_applied):
        yield "false resolution", it
    if it.outcome == "UNKNOWN" and it.kind == "exec" and not it.is_named:
        yield "unknown EXEC of an unnamed caller", it


def check_connections(writes: list[Write], places: Places) -> Findings:
    # A write that another caller's SETTLE has ended does not halt its pipeline.
    failed = {
        it.token: it
        for it in writes
        if isinstance(it.reply, Error) and "settled or overwritten" not in it.reply
    }
    reached: dict[tuple[str, str], int] = {}
    for it in writes:
        if it.outcome == "ok" and (
            ahead := [failed[token] for token in it.ahead if token in failed]
        ):
            yield "write behind a failed one", (ahead, it)
        for key in it.keys:
            if place := places[key].get(it.token):
                if place < reached.get((it.connection, key), 0):
                    yield "out of its connection's order", (key, it)
                reached[it.connection, key] = place


def check_real_time(records: list[Record], places: Places) -> Findings:
    """In a key's order, nothing may follow what began only after its own reply."""
    positions: defaultdict[str, list[tuple[float, Write | Read]]] = defaultdict(list)
    for it in records:
        if isinstance(it, Read):
            positions[it.key].append((it.tokens + 0.5, it))
        elif isinstance(it, Write):
            for key in (key for key in it.keys if it.token in places[key]):
                positions[key].append((places[key][it.token], it))
    for key, own in positions.items():
        ordered = [it for _, it in sorted(own, key=lambda pair: (pair[0], pair[1].began))]
        latest = ordered[0]
        for it in ordered:
            if (isinstance(it, Read) or it.outcome == "ok") and it.ended < latest.began:
                yield "against real time", (key, latest, it)
            if it.began > latest.began:
                latest = it
