# A peer that keeps merging

A liar can take new incarnations, and merges for real in each. The `mixed` liars take about ten every 21 s. Each time, the liar listed all of every honest member, and all of them listed it. That added 27 to 48% to a `SET`.

## What was done

| Step | What it removes |
|---|---|
| A cursor names the peer's process, and moves with its receipts. It outlasts either side's incarnation, a merge and a new map | Listing the whole store |
| A peer replays its last five seconds of receipts to a new session | The merge's listing, and the lookup of each key in it |
| A merge lets a receipt wait a period before it becomes a hint | A hint for each live write and peer. Most are chosen by then |
| Lookups go in runs of 32 keys, which a peer confirms with a bit | Most of the bytes and judging of a lookup |
| A voter lists a peer with over four recent incarnations only if its watermark stands still | Listing what the liar stored during its merge, for which it gave no receipts |
| Each peer has a ration of keys, over all its sessions | Whatever a liar asks for beyond that |

The ration is the bound. The rest makes honest reboots and switches cheap too. [The manual](../crates/quorate-member/README.md) has the rules.

## Figures

Ten servers, three `mixed` liars, four cores of a very busy machine. Runs in one row had the same rate, but only the first pair ran at the same time.

| Build | `SET`s a second | Honest µs | Liars' µs | Honest bytes in 21 s | A liar's merge |
|---|---|---|---|---|---|
| Before; with cursors and the ration | 6,000 | 143; 152 | 94; 99 | 384 MB; 193 MB | |
| With runs and the timed pace; and with replays | 15,000 | 104; 82 | 70; 56 | 655 MB; 406 MB | 5 to 9 s; 2 to 3 s |

The first guess was that whole listings were the cost. Cursors halved the bytes and saved no CPU. Counters then showed 30,000 to 80,000 hints a second in each merging liar, all of live writes.

Under 2,600 transfers a second, an honest member still listed 42,000 entries a second from the liars, and a liar's loop took twice an honest one's time. With the rule for churning peers, it listed none after their first merges.

## What is left

A liar's loop takes three times the usual CPU during its merge, since a merging member casts no vote and stores each write only once receipts have chosen it. Liars also list each other, since a merge asks everyone.

A peer that is passed over leaves a longer listing for the day when it is needed. That is the writes of at most nine minutes after its last incarnation, or of all the time that it has churned.
