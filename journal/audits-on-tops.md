# Audits and checkups when a top can fall

## The problem

Until 0.3.0 a replica's record only rose, so anything below its own vote was perjury, and anything below what f+1 peers showed was stale. With [ballots](ballots.md) a replica keeps one *top* for each key, and an honest one falls or vanishes in three ways.

| Cause | What rules it out |
|---|---|
| The write was never chosen, and a pass replaced it | `weigh` verifies the whole certificate, where it used to check one vote |
| A restore or salvage erased it, while this member kept its disk and incarnation | The testimony names the era of the last one |
| The key died and was dropped | The testimony has the horizon, and witnesses can refute it |

## Witnesses, and no certificate of the horizon

The plan was that a testimony carries the 2f+1 endorsements of its horizon. The sizes below are arithmetic, and only the second option was built.

| | The horizon's certificate | Witnesses |
|---|---|---|
| Added to a testimony at f = 3 | About 1.3 kB | 58 B |
| An honest replica can always answer | No. It may have its horizon from f+1 peers' word, or from a restore's floor | Yes |
| Checked offline with one map | Not after a move, when another group signed it | Yes |
| A server that forgets a live key below the true horizon | Excused, and after a grace that is nearly every key | Convicted |
| A liar that invents a horizon | Shown as invalid, with no proof | Shown as dropped, beside peers that show kept |

Neither convicts a careful liar, which can always claim a later write. So the choice went to the one that catches a server that has really lost data.

A witness is another voter of the same certificate. If an honest one holds the write at watermark W, no later write below W is ever chosen. A drop under a horizon of at most W then needs the write itself to have a discard time.
That stays true for ever, so the testimonies need no order among themselves. A witness must be in its vote's epoch and incarnation, with no later restore, or a restored group would refute a drop that was honest at the time.

**A trap.** `Certificate::verify` checks each voter once, so that repeats cost nothing. An accuser could append an honest server's vote for an older, unchosen write, with the truthful testimony that followed it. So `weigh` checks that very vote too.

## Checkups

- **The standard is a chosen write:** one that 2f+1 have accepted, or that the final tops of f+1 reach. A write that f+1 have only accepted may never reach the others.
- **Each round reads every member again,** since the standard can vanish. A member may be absent if its own horizon drops a write that a peer still shows.
- **A differing fingerprint is no verdict.** One honest member can hold an undecided write for seconds. So such keys are read in full, and a member is inconsistent only if all then agree and its ordinary answers still differ.
- **An unknown signer is no forgery by itself,** since a pass takes a decided write under any signature. It is one if the member calls the write final, and a later round shows 2f+1 members below it.
- **A top without its value is asked for again.** The first version called that a forgery, and `writes_in_flight_get_no_honest_server_blamed` failed at once: the store shows a commit a moment before the replica hears of it, and the old value is then gone.
- **A rotation excuses nothing any more,** because repair goes on through it.

## Files of earlier releases

New certificates, log lines and proofs have new kinds, so no decoder guesses. `verify` still checks the old ones by the old rule. `audit` still challenges old votes, but convicts nobody on one, since it meant "this or a higher record".

## Tests

`tests/register/audits.rs`, the tables in `admin/tops.rs`, and the mutants of `mutants/audits.toml`.

No committed test drops keys on real processes, since the library rounds discard times to a day. One run with that rounding set to a second dropped 15 of 20 keys under repeated audits and checkups, and blamed nobody.

## Cost

Three runs each at f = 3, in a test build, with the command and ten replicas on three cores of a busy machine. Every finding was `KEPT`. Release 0.3.0 was not timed.

| Keys written | Testimonies | `audit` | `status` |
|---|---|---|---|
| 1 | 7 | 25 to 34 ms | 63 to 85 ms |
| 20,001 | 36,330 | 7.6 to 12.6 s | 135 to 236 ms |

## What a testimony holds

A certificate shows that a write was chosen, so each of its voters must go on holding that write or a later one. An audit shows a replica the hash of its own vote, and has it
sign a *testimony*: what it holds for the key, its watermark and horizon, and the last restore or salvage that it knows of (`audit.rs`). Both statements name its incarnation by a random tag of 32 bits, since a restore can make its number recur.
Set `certificate_log` in a client's configuration to keep certificates, and run [`quorate audit`](../docs/cli.md#audits).

A false drop is perjury too, if the write can't expire and f+1 other voters testify that they still hold it, with watermarks that have reached the claimed horizon. The proof encloses their testimonies.
