# One rule for writes that were given up

## The problem

A caller stops waiting for a write, and sends `SET`, `ERASE` or `SETTLE` on another connection. The first write must not take effect after that.

Release 0.3.0 listed every unanswered write of a gateway, and had the later command wait for it, refuse it, leave a mark for it or run in its place. That took 936 lines and [three rounds of fixes](bugs/write-of-a-closed-connection-lands-late.md).
It was safe only if every route from a socket to the cluster passed the table. It still lost a confirmed `SET` behind a long `MGET`, it could not see another gateway, and it [refused crowds](bugs/overwrites-refuse-each-other.md).

## The rule

A command that replaces or settles a key leaves a *cutoff* in the record: the time at which its gateway received it. A write checks the cutoffs inside its own update or transaction, and is not applied if it was received before one that reaches it.

The record's envelope has an *annotation* for this, of up to 127 bytes. The library knows only that every write keeps it, also a delete and an expiry. Nothing can come between the check and the write, so it does not matter where the write had waited.
A transaction checks each key that it may write, so scripts and collections need nothing of their own.

| Choice | Why |
|---|---|
| Only replacements leave a cutoff | If every write did, two slowed loads of `INCR`s would refuse each other. The commands on one collection left one at first, so that `SREM` would end an earlier `SADD`. An independent tester, a model, then lost up to half of two stalled pipelines' `RPUSH`es, unseen. A refusal costs nothing only where the later command would have erased the effect anyway. `a_write_of_a_part_of_a_key_ends_no_other` failed before. Of the commands on several keys and those of scripts, only the ones that overwrite a key leave one there. That list first lacked `MSETEX`, and a review found that a closed connection's `SET` could land after it |
| A cutoff has two times, for writes that were given up and for all | That is the manual's old table. A `SET` raises the second to a timeout ago, and a `SET` in a long pipeline does not raise it, so loads that share keys don't fail |
| An overtaken `SET` is refused, and never answered OK as if it had come first | That would be a lost write whenever the other clock is ahead. A refusal is true whatever the clocks show. See [below](#answering-an-overtaken-write-with-ok) |
| A cutoff names its connection | After a pause a write counts as received when the pause began, and would be ended by its own connection's earlier `SET` |
| The gateway asks the kernel for closes before it gives out a time | This part of the old design stays. A `SET` can be read before the last write of a connection that closed first |

A small *line* remains, in which a command waits for the earlier writes that it would refuse. Nothing rests on it but the absence of refusals, and the tests of the rule overtake it on purpose.
An update leaves the line as it starts, since a client keeps a key's updates in order. That was once rejected, because an update that meets a lock leaves that order. Now that costs only a refusal.

The new modules have 656 lines without their tests: 145 for the cutoffs, 238 for times, closes and `CLIENT KILL`, 214 for the line, and 59 that join them.

## Clocks that differ

| Option | What goes wrong |
|---|---|
| One time in the record, compared as it is | A gateway that is 50 ms ahead settles a key, and the next `SET` through another is refused. One that is an hour ahead blocks the key for an hour |
| Ignore a cutoff that is within 100 ms | A pipeline of 20,000 is closed and the `SET` follows at once, so the two times are close however long the write then waits |
| `SETTLE` waits out the uncertainty, as Spanner's commits do | Each takes 200 ms, and refuses the writes that come meanwhile |
| One time, and the gateway that set it | Another gateway's later `SET` hides the first gateway's own cutoff |
| A cutoff for each gateway. Another's binds only a write that has waited a quarter of the timeout | Chosen |

These were weighed on paper. With the last, a gateway's own order needs no right clock: its time follows the wall clock forward and never back. A prompt write is never refused for another's named cutoff.
One that is over 2 s in the future binds only writes that were given up, so a wrong clock does not stop a distant gateway, all of whose transactions are slow.

A record has room for six cutoffs. Those that are old or too many are merged into one that binds everyone, so merging can only refuse more. The first draft folded them into the writer's own, where a fast clock would have hidden them.

What is left:

- Through another gateway, a write that is younger than a quarter of the timeout can still land late. So can one whose gateway's clock is ahead by more than the gap between the two commands. Ending those means refusing ordinary writes whenever clocks differ.
- A gateway whose clock is wrong by a day drops the others' cutoffs of the keys that it replaces. One that is over 2 s slow can lose its own to merging, for the writes of open connections.
- A gateway whose clock is set back keeps its lead until it restarts. That [lost a write](bugs/gateway-keeps-its-clocks-lead.md), and the lead now counts only among its own commands.
- The library's and the command's writes keep cutoffs, and leave none.

## Under other ways of writing

The rule needs two things of the layers below.

**A write that leaves a cutoff must be saved as itself.** If a put may be absorbed by a rival's later one, its annotation is lost, since the rival never read it. So the gateway's `SET` is no blind put: it depends on the annotation that it finds, and needs a parent that is current.
It may be absorbed only by a write whose cutoffs cover its own. Merging a client's waiting updates is fine, since each function still runs on the last one's result.

**A tombstone must outlive the writes that it ends.** No write is applied after 12 hours, and a cutoff is kept for 24. So dead keys may be dropped after a grace of a day, but not sooner. [No era hurries a drop](dropping-dead-keys.md),
and under a shorter grace the gateway refuses a write sooner.

## Cost

A replaced key's plaintext has 21 bytes more, and 41 if several gateways write it. Padding hides that up to 128 bytes. A full namespace does not count it as growth, so that a `SET` of the same size goes on, and the overdraft bears it.
A transaction now writes a key that it sets to its old value. Each read of a socket that holds a write takes one more system call.

These are commands a second from redis-benchmark, with f = 1 on 32 idle cores. They are the ranges of four alternating runs of the commit that brought the rule and its parent. No reply was an error, and the counter was right.

| Load | Before | After |
|---|---|---|
| `SET`s of random keys, 16 connections 64 deep | 52,900 to 71,700 | 57,500 to 63,000 |
| The same on one key | 251,000 to 263,000 | 239,000 to 271,000, with a median 4% lower |
| One `SET` at a time | 457 to 511 | 464 to 519 |
| `SET`s of 64 KiB | 758 to 832 | 766 to 837 |
| `MSET`s of two keys | 3,560 to 4,010 | 3,410 to 3,970 |
| Pipelined `GET`s | 432,000 to 486,000 | 443,000 to 469,000 |

Next, 48 callers loop on one key for 4 s, with the replicas 15 ms away. Each cell is one run on three busy cores, and gives the commands that succeeded and were refused. The last column is from a test build.

| Pipeline | Gateways | 0.3.0 | The rule's first version | Now |
|---|---|---|---|---|
| `SET`, half-closed | 1 | 1,701 and 0 | 1,704 and 55 | 1,920 and 0 |
| `SET`, `EXPIRE`, half-closed | 1 | 2,886 and 0 | 2,396 and 2 | 2,593 and 1 |
| `MSET`, half-closed | 1 | 1,393 and 0 | 988 and 69 | 1,201 and 0 |
| `SET`, `MSET`, half-closed | 1 | 211 and 181 | 130 and 0, in 14 s | 136 and 0, in 13 s |
| `SET`, half-closed | 2 | 1,170 and 0 | 1,660 and 6 | 1,970 and 0 |
| `MSET`, half-closed | 2 | 698 and 0 | 647 and 27 | 699 and 23 |
| `MSET`, `ERASE` | 1 | 578 and 0 | 866 and 0 | 960 and 0 |
| `SETTLE`, `SET` | 1 | 1,000 and 0 | 3,506 and 0 | 3,936 and 0 |
| `ERASE`, `MSET` | 1 | 592 and 0 | 173 and 217 | 197 and 197 |

The first version waited only for connections that had closed. But a close comes a moment after its write, so a `SET` passed one that was waiting, which was then refused. Now nothing passes a write that waits in the line. The scripted tests had missed this, since their closes come at once.

Two rows are worse than before, and both are the price of a stronger promise. Gateways don't wait for each other's writes, so a half-closed transaction that loses its key for a quarter of a timeout is refused. And each `ERASE` must follow the last caller's `MSET`, which follows that caller's `ERASE`.
Release 0.3.0 spared them their turns by not ending such a write at all. [Carrying](#carrying) has since ended most of those turns.

A last run gave up random writes on two gateways, behind nothing, transactions or 4,200 `GET`s, and sent a random `SET`, `MSET`, `ERASE` or `SETTLE`. With 0.3.0 the old write won 76 of 670 times. Now it won none of 723.

## Carrying

The crowds of `ERASE`, `MSET` and of `SET`, `MSET` took turns because each pipeline was two operations, and the order runs through both. Now a command that would wait in the line hands itself to the transaction behind it, which applies it first and leaves its cutoff.
A transaction waits for no running one, so the client merges the whole crowd. Both commands have been sent and neither has been answered, so one instant serves both, and the rule is unchanged. If the transaction is not applied, each starts again alone: a full namespace must not fail an `ERASE`.

| Rejected | Why |
|---|---|
| Count a write behind its own `ERASE` as received only once that has ended | It is 0.3.0's exception. A caller that gave up such a pipeline could have its next `ERASE` undone |
| Slow the open callers, as the half-closed ones are | Their 48 turns take several timeouts, and they would give up |
| Let the transaction read the time for a carried `SET` with `EX` | It was built first. Such transactions reached the client out of order, and 25 of 299 half-closed pipelines were refused. The command now brings its own reading |
| Always carry | A command that has nothing to wait for would then share the transaction's locks and its unknown outcome |

The load is that of the table above, with one run of a test build for each cell.

| Pipeline | Gateways | Before | After |
|---|---|---|---|
| `ERASE`, `MSET` | 1 | 211 and 179 | 1,738 and 0 |
| `SETTLE`, `MSET` | 1 | 112 and 206 | 1,450 and 0 |
| `SET`, `MSET`, half-closed | 1 | 132 and 0, in 14.6 s | 1,170 and 0, in 4.2 s |
| `MSET`, `ERASE` | 1 | 960 and 0 | 960 and 0 |
| `MSET`, half-closed | 2 | 603 and 47 | 699 and 23 |

Carrying has no part in the last row, whose difference is noise.

Any transaction that set a lifetime had the same fault: it counted as running while it read the time, so a later one could pass it. Of a half-closed crowd's `MSETEX`s on one gateway, 12 of 1,009 were refused, and of its `EXEC`s 3 to 23 of 1,057.
It then read the time in its lane, as an update does. Today it goes to the client at once, and reads the time beside its first round: `a_transaction_keeps_its_place_while_it_reads_the_time`. Two runs of the first fix had no refusal. They served 865 to 913 of either, which is about a seventh fewer, on a machine that was also building.

Scripts carry too: each run applies the carried commands first. One on a single key is then a transaction. Otherwise it is an update, which a transaction could overtake, so it holds up both in the line.
The `EXEC` of a caller that is not named may outlast its timeout. What it carries is then answered by itself, an `ERASE` as unknown. These are single runs of test builds on a busy machine.

| Pipeline | Gateways | Before | After |
|---|---|---|---|
| `ERASE`, a script | 1 | 45 and 200 | 1,441 and 0 |
| `SETTLE`, a script | 1 | 19 and 175 | 1,394 and 0 |
| `ERASE`, a script | 2 | 19 and 217 | 887 and 24 |
| `ERASE`, such an `EXEC` | 1 | 29 and 171 | 1,599 and 8 |

The last refusals all came within two seconds, and were not traced. The tests are `a_crowd_that_pipelines_remedies_and_scripts_takes_no_turns` and `an_open_crowd_that_pipelines_erases_and_unnamed_execs_takes_no_turns`.

Some crowds still take turns, and are refused in part: `known_issue_an_open_crowd_whose_erases_are_not_carried_takes_turns`. A carried write must fail a `WATCH` of its key, and a script with undeclared keys waits for all before it. A pipeline that may wait out a stall could keep a `SETTLE`'s reply past its timeout.
The two commands must also have been read together, with under 16 keys and no other transaction or `MGET` between them.

The last row stays too: `known_issue_another_gateway_ends_a_slow_write_of_a_caller_that_half_closed`. The gateway sees the same bytes as from a caller that gave up, and whose next write went elsewhere. A longer wait than a quarter of the timeout would spare these
refusals, and lose the later writes of such callers for that much longer. A refusal is true and safe to repeat, so it was kept.

## Answering an overtaken write with OK

A blind write that finds a later replacement could count as having come just before it, as under the Thomas write rule. That needs one instant at which the write had been sent, and after which nothing has seen its keys without it. This was weighed on paper, and not built.

| Case | A history that is not linearizable |
|---|---|
| Two gateways | B's clock is ahead. `SET k 1` through B is answered, and then `SET k 2` is sent to A and is slow. It finds a later cutoff and is answered OK, and `GET k` shows 1 |
| `MSET k 1 j 1`, where only `k` was replaced | `SET k 2` is answered, and `MGET` shows 2 and the old `j`. The `MSET` then writes only `j`. It follows that `MGET`, so `k` should be 1 |
| The same, where both were replaced | `SET k 2`, that `MGET`, and `SET j 2`. The `MSET` must precede the first `SET`, and follow the `MGET`. A cutoff does not say whether one command replaced both |
| A pipeline | In `GET k`, `SET k 1`, the `GET` shows the replacement. The `SET` follows that `GET`, so it can't precede the replacement |

What remains is a one-key write through the same gateway, with nothing of its connection's before it. The line already spares that its refusal, with none in the crowds above.
