# The fault tests that stayed looser

## The problem

[Earlier readings](second-reading-of-fault-tests.md) left some fault tests looser than they had been, mostly on an argument and with no run. A reader, a model that wrote none of them, put each strict form back and ran it on commit 86d4a52f.
A strict form that fails is a bug, unless it demands more than [the promises](../docs/promises.md) do.

One showed lost writes after a restore, and another a smaller bug. Both are fixed. In the second, [the log could settle above its stated size](bugs/log-settles-above-half-again.md). Two show a known issue: if a voter is lost before its vote is known, a saved write spreads only once a writer connects. The promises do cover that, and `hostile/passes.rs` has its `known_issue` test.

## The verdicts

| Test | The strict form, and what it gave | Verdict |
|---|---|---|
| A follower in mid-pass | With two members down, the pass never began, in two of two runs | It demands too much. More than f are down, so the fourth promise lets the group stall |
| The same | With one down and no writer, the follower lacked a key in four of four runs. With a second's pause before that member was killed, two of two passed | The known issue above. A new test has that member down, with a writer connected |
| The simulated owner's sleep between keys | With the sleep, seeds 0 to 599 of `--eras` pass. Seeds have been reshuffled since one failed, so that shows little | It stays out. That seed ran out of the simulator's steps while the harness slept, and no promise limits those |
| A salvage beside restored old owners | With one intact disk, the salvage did not end without consent to deleted keys | It demands too much. One survivor that has dropped a key answers as a liar that hides it, and a twin tests that case. The test with two disks does need its rule: it catches the new mutant `intact-members-take-leftovers` |
| `mutual_merges.rs` | With no writer, all pass | **Strict again** |
| A saved write under an orphan | With no writer it passes if the orphan's holder was no voter. If it was one, the fourth member never gets the write | **Strict again** in the first case, with no later write and no wait. The second is the known issue. There the holder must now be mended before a writer connects |
| A write that was replaced long ago | With no writer, the key stays unreadable | It demands too much. Two members accepted that write, so it was never saved, and the second promise lets it wait for a writer |
| An update that keeps a value, puts past a quota, and repeated tells | These were expected failures. They are plain tests now, and pass | **Strict again,** by their own fixes |
| An update across a move, a put beside a fast clock, and the requests for an operation | The old verdicts are `known_issue` tests, and still fail | They demand more than the promises, which allow an unknown outcome and a clock's delay, and count no requests. They stay as they are |
| `abandoned::*` | The old limit on bytes is gone. A new test of the library fills the room for 500,000 open writes on two real servers, restarts all, and demands a fresh update. It passes | **Strict again** |
| A rotation's queue | The old limit was 10 ms. It is 62, 36 and 21 ms if a group has room for 5, 10 and 25 writes a millisecond | No promise limits latency. The test is back with those figures as its limits, so that they can't grow unseen |
| A rebuild's bytes | It takes 1.25 times its writes' bytes, where the limit was 1 | No promise limits them |
| Mending within 3 s, and the schedules of damage with 4 s | The first fails. Of nine schedules, `vote-outlives-its-record` fails | They demand too much. No promise sets a time, and a write may be given up only once it can never be chosen |
| Blame for a false listing | Nobody is blamed, and the merge ends in time | It demands too much. A top can fall, so an honest member could have sent that listing |
| A watch across a restore | It passes with `INCRBY` and `DECRBY` | **Strict again** |
| Updates in flight at a restore | It had eight rounds of 24 keys, on unmarked copies taken under load. In one of four runs, 11 keys lost their saved `SET` in the fourth round | **A real bug,** which was first excused by the missing mark: [a paused write outlived the restore](bugs/paused-write-outlives-a-restore.md). **Strict again,** and the eight rounds also run on marked copies |
| Open proposals across an upgrade | None of 50 is kept, where half had to be | It demands too much. No caller was told that they were saved, so the seventh promise lets them never take effect |
| A salvage while the old owners are down | The test itself shows that the command exits with 3 | It demands too much. A whole group is down, and the manual says that the command needs a quorum of each |
| The store's two tests of space | Old records over old records fail both. So do 7,312 records under writes with equally long values, in 4 of 20 runs: a write takes 510 B for a record's 478, so the data grow to 89% of the disk, and a commit is refused | A replica's new writes are never records. **Both have twins** that load old records, 7,312 of them on the small disk, and overwrite them. There each write is as long as its record |
| Seven gateway tests with pipelines that don't merge | With merging all seven fail. In six the pipeline is over before the cutoff comes. In one, two merged transactions share an unknown outcome | No answer is wrong. **Two new tests** have settles, erases, sets and a shutdown meet a merged pipeline that is slow enough. The eighth test, on real processes, was not run with merging |
| A transaction that keeps its place while it reads the time | Not run, since the gateway no longer has a step that reads the time | It still rests on its mock's order |
| The control `unsettled` | The storm alone gave 5,350 erased keys that came back, and no wrong count, in one run | It demands a wrong answer, which nothing promises. So only the staged episode would catch a broken `SETTLE`, and the stage runs that |
| A cold feed that never comes | The listing is never answered | It demands too much. That store breaks its interface, by which a repeated read ends. The real one blocks after 500 ms |
| A multi-get beside puts | With no put skipped it fails, since the two puts wait for locks apart and so have no order | **Replaced by one as strict.** One caller puts the keys by turns, skips none, and waits for locks |
| A put after 100 ms, not 300 | The put waits for the transaction's turn, so that member succeeds | A right order. **Both timings are now tested** |
| A queue that is busy at 4 | Not run, since the test pins the limit exactly | The manual's limits give short queues more room |
| A cache that loses no popular value | It loses some | It demands too much. A miss costs one read |
| Under 200 writes of a script's hot key | Steps no longer count the writes of one key. Over all keys there were 8 with one key and 225 with two | The old limit was for the hot key alone, and no promise counts writes |
| A list's contents, not its length | It passes | **Strict again** |
| A replica that starts | From 8,000 keys it passes | **Strict again** |

## The crowds of puts that lost their slow commits

Commit 096b70d8 shortened these plans' commits after a seed failed `Drained`. With the slow ones back, one of 50 such seeds with liars failed, with 486 staged bytes left.

Its trace shows a liar that fences a new incarnation every 40 ms, while a commit takes 120 ms. Staged bytes include the commit in flight, so an honest replica always has some, although each commit lands.
So the check is wrong, and nothing leaks. It should let a replica pass whose commits go on and stay small, and then demand that all is drained once the liars stop.
It [now does](stalled-seeds.md#the-other-changes-to-the-simulator), and the slow commits are back.
