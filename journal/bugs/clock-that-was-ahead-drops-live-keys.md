# Clocks that were once wrong dropped keys early

**Found by** an independent tester, a model, on real processes of 0.4.0.

## How it showed

- The clocks of a gateway and of three servers of four were 20 days ahead for five seconds, together or one at a time. Everything was restarted with the true time. A key that was then saved with ten days to live was gone after 14 s, with a grace of 2 s.
- Three servers' clocks stepped an hour back for 4 s, one after another. Within 54 s, 66 of 500 deletes had been dropped, with a grace of 120 s.

## The cause

Four stored times kept an extreme of the wall clock.

| Time | What it did |
|---|---|
| A horizon's clock | It never falls, and was paired with every later ripe ballot. So it condemned writes that were made long afterwards |
| The latest time that a writer had signed | One fast writer ended that safeguard for as long as it had been ahead |
| A replica's own endorsement | One from the future stayed, so clocks that were wrong at different moments made a quorum |
| The times of the sampled claims | They were lowered to a clock that had stepped back, and looked old when it returned. A step forward aged them too |

## The fix

A horizon's clock is now only a bound on what may have been dropped, which is what clients need it for. A replica drops under the earliest of that, its own clock and the signed time.
The signed time is cut to the replica's own clock at each poll, so it is ahead only while a writer and the replica are both wrong. A merge takes none from its peers, who show the highest ceiling that was ever signed.
An endorsement that is ahead of the replica's clock is replaced.

Claims age by the steady clock. A restart goes on from the last sample, so samples are now taken for as long as a claim waits, and not only when it rises.

No format changed. A ledger of 0.4.0 whose times are in the future is cut at its first poll, before which it drops nothing. Its samples keep their differences, and the last one counts as new.

| Option | Why not |
|---|---|
| Drop under the ballot and clock of one certificate | 0.4.0 stored horizons without one, as do head starts. A certificate from the future would still drop the older keys on every server, also on one whose clock was never wrong |
| Let the horizon's clock fall | `resolve` would read a receipt that was dropped early as a commit |
| Drop under the clock of the members' latest endorsements | There are none after a restart beside a silent member, so drops that were already allowed would stop |
| Age claims by the wall clock across a restart | A clock that is wrong at boot is the commonest wrong clock |

The author first meant to cut the signed time and nothing else. But a replica took a writer's clock as news only if it was later than that of the highest ceiling, which is the one from the future. Drops would have stopped until then.
`keys_are_dropped_after_a_writers_clock_was_once_ahead` guards that, and passes on 0.4.0 too.

The first version also let a member with a slow clock keep a dead key that the others had dropped, which the author had thought harmless. The simulator showed replicas that never converged.
Each replica now reports the time up to which its own clock and a writer's let it drop, and takes the time that f+1 peers report. It neither stores that nor passes it on, so it falls when their clocks do.
`a_member_whose_clock_is_slow_drops_a_key_on_the_word_of_three_peers` tests that.

## One machine was still enough

A second independent tester, a model, set all clocks 20 days ahead for 6 s, and then saved keys with ten days to live. Later one machine, with a server and a gateway, was ahead for 6 s. That server dropped them all.
The horizon no longer bounded anything, and a replica trusted its own clock and one writer's. It now takes the time that f+1 members report, and counts itself as one.
`one_machines_clock_drops_no_key_under_a_horizon_from_the_future` failed before that change. One of the bench's scripted peers now confirms any time, so the older tests still turn on the member's own clock.

The tester proposed 2f+1 members, or f+1 peers. But beside a liar and one slow clock, the slow member would then drop a key that the other two keep.
The cost is that a drop waits for one more report, and that a restarted server drops nothing until it has heard f peers.

## What is left

While a writer and 2f+1 servers are ahead *together*, keys expire by that time, and those servers drop the ones whose writes are ripe. Nothing tells that from time passing.
The horizon's clock then stays ahead. [It no longer lets f+1 members drop keys early](clocks-twice-ahead-drop-live-keys.md). Until the true time has caught up, a snapshot with an absent key takes a second read, and `resolve` gives up that much sooner than after 30 days.

## Where else it was looked for

Every use of the wall clock outside the lab was read.

| Time | Verdict |
|---|---|
| A gateway's times of arrival | [The same mistake](gateway-keeps-its-clocks-lead.md) |
| The serial number of an emergency | [The same mistake](order-loses-to-a-fast-clock.md) |
| The serial numbers of charters and quotas, and eras | Each new one passes the last that is known |
| Ballots, ceilings and a client's lead | They stay ahead, and only order writes. The limit of a transaction's entry follows them, but an entry also goes stale by the steady clock |
| The discard time of a delete, and the deadline of an abort receipt | A fast clock keeps the record longer. A slow one can't skip the grace |
| The roster of homes | An entry from the future lapses as an old one does |
| The expiry of credentials | It is judged anew each time, and nothing is stored |

## Cost

A restart delays a server's endorsements by its downtime and up to an eighth of a grace. One that never runs for an eighth of a grace endorses nothing new.
A namespace that has gone idle commits its ledger eight more times.

## Tests

The other seven tests of `tests/register/passes/clocks.rs` failed before the fix. The mutants are in `mutants/clocks.toml`. The simulator's check of the grace used to allow for the clocks' swings, and now allows nothing.
It then failed a seed in which only the very first ballot was ripe. No write lies below that unless the disks were upgraded, so the check now starts above it.
