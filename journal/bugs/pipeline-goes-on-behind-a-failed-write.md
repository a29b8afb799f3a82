# The rest of a pipeline ran behind a failed write

**Found by** two independent testers, both models, in 0.5.0.

**How it showed.** One `execute()` of redis-py sent a debit, 8,000 receipts, a credit and an unlock over a link of 20 Mbit/s. The debit timed out in a stall, about 4,500 later writes ran, and 100 became 110.
In another pipeline a `WATCH` met an outage, its `EXEC` answered `EXECABORT`, and the credit and the unlock behind that ran.

**The cause.** The refusal of later writes ended once the error was in the socket and one read had found nothing. On a slow link that is so within milliseconds. The failed `WATCH` was given as an ordinary reply, which halts nothing.

**The fix.** A connection that pipelines runs no more writes, and is closed. [The design](../failed-pipelines.md) has the candidates, the cost and the two cases that are left. The `EXEC` is now a failure like any other, with the same text.

**Tests.** The gateway's tests `retirement`, `no_write_follows_an_exec_whose_watch_has_failed`, and `tests/redis-clients/failed_pipelines.py`, which fails on 0.5.0 for every library.
Sixteen tests wrote again on the connection whose pipeline had failed. They keep their scenarios, and now make that write on a new connection. The shared connection of `failed_payments` connects again after a close, and keeps its bounds.

**A wrong guess.** The idle time before a close first counted from the last request. A write that times out is already older than that, so the connection would have closed before its caller could send `SETTLE`.

**Its kind elsewhere.** An unordered connection's fences end in the same way. A write that comes later settles its key first, and such connections promise nothing about a write behind a failed one, so that stays.
The lateness in `deadlines.rs` only decides how soon a command is refused. An `EXEC` that a lack of memory has spoiled already halted its pipeline.

**node-redis still ran the rest.** A third tester, a model, found this after the fix. Of 30,000 `SET`s of 1 KB and an unlock, sent in one tick through a stall of 2 s, the last 7,169 ran behind failed ones.
node-redis writes only until its socket is full. At a close it rejects what it has written, and sends the rest on its next connection, which the gateway can't tell from new calls. We had taken it for a library with no retries, and the test's pipeline fitted the socket.
The manual now advises `disableOfflineQueue: true`, which rejects the rest too. The default stays a known issue.

`failed_pipelines.py` reads that setting from the manual, and its case "node-redis in bulk" puts 30 MB ahead of the credit. Without the setting, the credit runs.
The case needed two changes to the test. Its relay now closes a sender whose peer has gone, since a full socket hung there. And its caller awaits `ready`, since with that setting a loop of retries fails a thousand times before node-redis can connect. The manual now says so.
