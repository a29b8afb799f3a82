# A session that died behind a proxy was never dialled again

An independent tester of other systems' bug reports, a model, found it in 0.2.0. Two of four replicas stood behind a TCP proxy, and a firewall behind that forgot its flows. A gateway failed every
command for as long as it was watched, while a new client worked.

## Cause

Only the kernel ended a dead session, and the proxy's kernel acknowledged all data and keepalives.

## Fix

The transport watches each session that it dialled, so clients, replicas and the operator's commands all gain. After 3 s with no byte received, or 12 s if no reply is owed, it sends a ping. After 3 s more it dials
beside the session. It gives the session up only if the new connection finishes its handshake while the old one is still silent.

The ping is a status request with a reserved id, so 0.2.0 answers it too. It may wait behind a long request on a slow link. So the accepting side answers unasked, once a second, while a request is arriving.
0.2.0 does not, and gets a second more for each 8 KB of the longest request that it owes an answer to.

## What failed first

An independent tester of this fix, a model, broke its first form in three ways. It watched only sessions that owed a reply, but a client asks a merging replica nothing, and waits to be told that it votes.
For 0.2.0 it doubled the silence at each replacement. That never went down again, so recovery took 39 s at the fourth fault. And a new process still cut off its first slow put.

## Rejected

- Ending a silent session at once. A paused replica would become unreachable, and calls with long timeouts that now outwait the pause would fail.
- No ping. A replica may rightly hold a prepare or a write for long, and the operator's lock lasts only as long as its session.
- Counting the bytes that the socket takes as progress. A proxy takes megabytes that go nowhere.

## Tests and cost

`quorate-net/tests/silence.rs` has a proxy that the test turns by hand. It shows the replacement, also of an idle session, and that a held request, a paused server and a slow transfer to either release keep their session.
A busy session carries one more frame of 13 bytes a second. An idle one carries a ping every 12 s, and its endpoint wakes every 3 s.
