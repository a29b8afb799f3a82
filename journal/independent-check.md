# Checking the promises from outside

## Problem

The system, its tests and its checker had the same origin. This pass began from the promises, and trusted none of the
three. `chaos` had gaps: no rotation, no lost unsynced write, a light load, and a checker that had never been shown a real
history with a fault in it. [Promises](promises-and-tests.md) has the command and the results.

The recovery times on this page do not compare commits. With a surge, recovery is mostly what is left of the last rotation: see
[what recovery waits for](chaos.md#what-recovery-waits-for).

## What was added

| Gap | Choice | Why |
|---|---|---|
| Load | Two runs of `bench` beside the chaos clients | Those clients have one operation in flight for each thread. They stay, since only they delete, and read every key at the end |
| Trust in the checker | Every run plants five kinds of fault in its own history | A change to the checker or the recorder can't go blind unnoticed |
| Power loss | An ext4 image for each replica, shut down with no flush | In a first trial a synced file survived and an unsynced one did not. Half of the cuts freeze the replica first, and half let it see the I/O errors |
| Trust in the power cut | The same cluster under `eatmydata` must give a wrong answer | It did, in all five runs |

## What it found

No wrong answer, lost write, bad certificate or plaintext, in any of nine runs of the whole check, or
[on separate machines](#separate-machines). The first had
5.1 million operations, the second 11.5 million, [the third](#the-repeat) 21.3 million, [the fourth](#the-fourth-run)
20.5 million, and [the fifth](#the-fifth-run) 24.7 million.
Three more runs of 60 s, at f = 1 with a fault every 300 ms and 11 `rotate` faults each, were clean too.

**A stated limit was too generous.** The docs said that merging from every member is safe while liars and undetected old
disks are at most 2f. At f = 1, put a write on a liar, A and B, roll A back and reboot it, and wipe B. That is inside the
stated bound, only one disk is known to be lost, and no honest copy is left. The simulator already counted lost disks
too, so it never ran this. No protocol can recover that write, and the docs now give the simulator's bound. This was
found by reading, and not run.

**Four stale liars of ten were not caught** in 30 s with 87 faults. A stale answer then also needs three honest replicas that
lack the write, while the other three are not heard. Seven liars are caught within 5 s. So a clean run says little about
the exact threshold, which rests on the simulator's mutants.

**Rotation is slow under load.** Beside 8,192 operations in flight and no fault, 201,327 keys took 64 s. Other work had most
of the 32 cores. The check allows 90 s after the last fault, so a slow machine may fail it for that alone.

One heavier run did fail that way: `chaos --seed 2 --groups 2 --gateways 4 --surge 16 --gap 2500 --duration 45`, with
32,768 operations in flight. At the limit the rotation was still advancing, with about three quarters of the slots done.
The chaos clients' history was linearizable; the wallet traffic's was not checked, since the run stopped it.

That led to a fix, in `cbb6153`. The rotation carried keys strictly in order, so each contended key stalled the 4,096
behind it. It now runs ahead of them (`quorate-client/src/scan.rs`). The same command then passed in its one run, with
the simulator also loading the machine: 2,063,465 operations, no wrong answer, and recovery in 47.9 s. One run each way
does not prove that cause. The fix's test is `a_rotation_runs_ahead_of_a_busy_key_but_its_position_does_not`. The 64 s above is from before it.

**A false alarm.** One `no-fsync` run showed six witnesses from before the first power cut. Those six pass by themselves.
With a later read of "absent" added, the checker prints the same six and leaves that read out, because its search refuses
a write that strands a reader. The verdict is right, and the list can mislead.

In that run four honest replicas also noticed their loss, and the group rightly stopped. If that ever comes before any
wrong answer, the stage fails though nothing is wrong with the system.

**The paused replica that once died** did not recur in 249 pauses among 245 kills. The event loop retries an interrupted
wait. It remains unexplained.

## The repeat

`tests/promises/run` ran once more, on `cbb6153`, with its limits, timing, workload and seed unchanged. No stage was rerun.

| Stage | Result | Operations checked | Errors | Recovered in | Cores that other work took, of 32 |
|---|---|---|---|---|---|
| `too-many-liars` | Caught | | | | |
| `no-fsync` | Caught | | | | |
| `storm` | Passed | 13,422,059 | 65,820 | 7.9 s | 5 on average, 15 at most |
| `power-cuts` | Passed | 7,868,790 | 16,272 | 0.1 s | 2 on average, 3 at most |

The errors are the wallet traffic's, and most in `storm` came from killed gateways. Other work was sampled every 10 s. It
had taken about two thirds of the cores in the second run, so the higher rates here say nothing about the code.

`2c6b1f8`, which counts a round's patience from when it first finds no quorum, came after this run began.

## The fourth run

To cover `2c6b1f8`, `tests/promises/run` ran once on `6b122f9`, which includes it. Limits, timing, workload and seed were
unchanged, and no stage was rerun.

| Stage | Result | Operations checked | Errors | Recovered in | Cores that other work took, of 32 |
|---|---|---|---|---|---|
| `too-many-liars` | Caught | | | | |
| `no-fsync` | Caught | | | | |
| `storm` | Passed | 14,724,672 | 63,827 | 9.2 s | 3 on average, 11 at most |
| `power-cuts` | Passed | 5,801,467 | 17,349 | 0.1 s | 3 on average, 4 at most |

The errors are the wallet traffic's. Other work, which included the test suite, was sampled every 10 s as the machine's
CPU time less that of the check's processes.

Against the third run, the rate rose from 130,000 to 140,000 a second in `storm`, and fell from 160,000 to 120,000 in
`power-cuts`. One run each on a shared machine can't tell whether the change had a part in either.

## The fifth run

After `7803962`, a fix to `vouch` and `declare`, `tests/promises/run` ran once on `6f45bc3`, which includes it. Limits,
timing, workload and seed were unchanged, and no stage was rerun.

| Stage | Result | Operations checked | Errors | Recovered in | Cores that other work took, of 32 |
|---|---|---|---|---|---|
| `too-many-liars` | Caught | | | | |
| `no-fsync` | Caught | | | | |
| `storm` | Passed | 15,769,972 | 74,291 | 3.7 s | 1 on average, 7 at most |
| `power-cuts` | Passed | 8,930,342 | 19,723 | 6.0 s | 3 on average, 4 at most |

The errors are the wallet traffic's. The figures for other work are rough: one 10 s sample came out negative. Recovery in
`power-cuts` took 6.0 s, against 0.1 s in the last two runs and 90 s allowed. That stage rotates too, so the cause is probably
[what is left of a rotation](chaos.md#what-recovery-waits-for).

## The sixth and seventh runs

These came after forwarding, waiting in line, cold reads and the new repair. The script was unchanged, and both runs caught
the first two stages. The sixth passed while builds took most of the machine, so the seventh was made for a fuller load.

| Commit | Stage | Operations checked | A second | Errors | Recovered in | Other work |
|---|---|---|---|---|---|---|
| `bcf5d64` | `storm` | 2,969,622 | 27,000 | 75,486 | 4.2 s | A load average of 50 to 110 |
| | `power-cuts` | 3,811,310 | 36,000 | 30,487 | 48.1 s, all of it a rotation | The same |
| `6d97a5b` | `storm` | 15,614,613 | 154,000 | 95,182 | 5.9 s | Under 1 core |
| | `power-cuts` | 6,799,449 | 138,000 | 14,668 | 0.4 s | 1 to 2 cores |

## The eighth run

This one covers the liar that hangs up, and the pause after lost ballots. The script was unchanged, it ran once, and it caught the first two stages.

| Commit | Stage | Operations checked | A second | Errors | Recovered in | Other work |
|---|---|---|---|---|---|---|
| `7700f50` | `storm` | 22,583,906 | 183,000 | 79,421 | 29.0 s | None seen |
| | `power-cuts` | 6,714,148 | 137,000 | 16,618 | 0.1 s | About 4 cores, in one sample near the end |

Recovery in `storm` took 29.0 s, against 5.9 s in the seventh run. Neither kept a log, but later runs showed
[what recovery waits for](chaos.md#what-recovery-waits-for): a late draw may begin a whole new rotation.
The load ran on meanwhile, for 119 s in all, so its count and rate can't be compared with the seventh run's.

`storm` had 81 faults and 3,467,319 lies, with 4 replacements and a new group, and `power-cuts` had 6 cuts and 1,805,231 lies. Between them
were 3 outages, 2 reboots of a whole group, 4 wipes, 6 rollbacks and 5 damaged files. 25,427 certificates verified, and no name or value was in 6.0 GB of files.

## The ninth run

This one covers the changes up to the slower beat under queues. The script was unchanged, it ran once, and it caught the first two stages.

| Commit | Stage | Operations checked | A second | Errors | Recovered in | Other work |
|---|---|---|---|---|---|---|
| `6fb7413` | `storm` | 22,169,727 | 195,000 | 83,284 | 19.7 s, all of it a rotation | None seen |
| | `power-cuts` | 8,255,216 | 170,000 | 17,529 | Under 0.1 s | None seen |

`storm` had 81 faults and 2,905,660 lies, with 4 replacements and a new group, and `power-cuts` had 6 cuts and 1,720,095 lies. Between them
were 3 outages, 2 reboots of a whole group, 4 wipes, 6 rollbacks and 5 damaged files. 27,990 certificates verified, and no name or value was in 6.0 GB of files.

## The tenth run

This one followed the fix that takes only voters' word that a map is the newest. It ran once, in a fresh clone, after the README's demo and
certified write had worked there. The script was unchanged, and it caught the first two stages.

| Commit | Stage | Operations checked | A second | Errors | Recovered in | Other work |
|---|---|---|---|---|---|---|
| `942fee2` | `storm` | 16,395,018 | 140,000 | 59,934 | 22.0 s, waiting last for a rotation | None seen |
| | `power-cuts` | 6,602,359 | 135,000 | 17,215 | 0.1 s | None seen |

`storm` had 81 faults and 2,114,614 lies, with 4 replacements and a new group, and `power-cuts` had 6 cuts and 1,224,020 lies. Between them
were 4 outages, 2 reboots of a whole group, 4 wipes, 5 rollbacks and 5 damaged files. 23,336 certificates verified, and no name or value was in 5.3 GB of files.

The rates are 28% and 21% below the ninth run's, and the cause was not looked into. No code that these stages run has changed: in `crates/`, the only
change of behaviour since `6fb7413` is in the operator's `confirm_newest`, which `chaos` never reaches. So this run does not test the fix.
`a_change_begins_without_a_quorum_only_on_the_operators_word` does: it passes, and fails at its new step with the old condition put back.
Since `6fb7413`, tests have only been added or given more assertions.

## After settling, adoption, quotas and the new store format

The whole check ran three times, with its limits, timing, workloads and seeds unchanged. Since `2c4042e`, the history checker and the demo are the same.
The `damage` fault may now delete a store's format file too, and it leaves out the reserve, which is never read. Each time the demo gave
no wrong answer in 44,001 operations, and the stages that must fail were caught. Other work shared the 32 cores, so the rates compare nothing.

| Commit | Load average | Stage | Operations checked | Errors | Recovered in |
|---|---|---|---|---|---|
| `9a14922` | Up to 139 | `storm` | 4,199,624 | 71,254 | 18.7 s |
| | | `power-cuts` | Not reported | | **Failed**: the rotation had not ended after 90 s |
| | | `careless` | 70,166 | | 0.1 s |
| `c1674eb`, with the progress lines below | 42 to 123 | `storm` | 3,663,813 | 104,362 | 43.5 s |
| | | `power-cuts` | 3,789,448 | 47,714 | 48.3 s |
| | | `careless` | 151,926 | | 0.0 s |
| `c9e5a01` | 10 to 70 | `storm` | 15,706,553 | 85,977 | 29.4 s |
| | | `power-cuts` | 6,345,927 | 15,984 | 2.5 s |
| | | `careless` | 167,337 | | 0.0 s |

No stage that must pass gave a wrong answer or lost a write. Most of `storm`'s errors were the gateways': 5.6%, 6.9% and 1.7% of their operations, against
0.3%, 1.2% and 0.04% of the library's. The gateway now gives up after 1.5 s, which is the likely cause. That was not tested.

### A rotation that ran out of time

The failed run could not say whether its rotation was slow or stuck. `chaos` used to read the position from the owner's file, and
the position had moved to the replicas, so its report showed one long step for every rotation.

The cluster was started again on that run's disks, and `rotate` finished in 12.7 s with 34,525 of 203,513 keys left. So 83% had been carried.
The machine had four times as much work as cores, some of it from the stages below. That points to a slow rotation, but does not prove that it was
still moving at the end. The clients' record passed before the failure was reported; the wallet traffic's was not checked.

`rotate` now logs its percentage where it has no terminal, and `chaos` reads that. In the next two runs, the longest step of this stage's rotation took 1.2 s and 1.0 s.
The limit of 90 s stays. Whether rotation is slower than in 0.1.0 was not measured.

### Stages on stock clients

`chaos` never settles, sets no quota and starts on no old store, and it kills too few updates to fill a namespace. Four scripts cover those.
They use redis-py, `redis-cli` and the command, so they share no code with the product and will outlive a new data path.

A general linearizability checker lets an unknown write land at any later time, which is just what `SETTLE` rules out. So each client owns 15 bits of a
counter and knows them exactly, even when four clients share the key. Keys rest between uses, since an immediate retry would
close the open proposal and hide a settle that had not.

| Script | Runs that passed | Planted fault | Result |
|---|---|---|---|
| `unknown_outcomes.py` | 3 with three `mixed` liars of ten, and one each with an `amnesiac`, `false-offers` and `hidden-proposals` liar of four: 3.7 million operations, and 24,702 settled increments | `GET` in place of `SETTLE` | Caught in 3 of 3 runs: 755, 344 and 255 wrong counts |
| | | `GET` in place of `ERASE` | Caught in 2 of 2 |
| | | `DEL` in place of `ERASE` | **Not caught**, in one run. So these faults seldom leave a `SET` on so few replicas that a read misses it, and the stage says little about that case |
| `abandoned_updates.py` | 3. Updates worked within 0.8 s, and another namespace's slowest swap took 1.3 s | Release 0.1.0 | Caught: no update for 30 s |
| `quotas.py` | 4 | No quota | Caught |
| `upgrade.py` | 3, and 3 with an unfinished rotation. Release 0.1.0 jammed after 2 to 5 killed gateways | An "upgrade" to 0.1.0 | Caught: no update for 30 s. No fault was planted in its checks of keys |

In the two runs on the busiest machine, up to 83% of a load's piped increments got an error, mostly `NOTAPPLIED` where that was counted. The counters agreed with the replies.

The scripts had two faults of their own. The wait for voters took the word "voting" in a status note for the state, in the runs of `9a14922`. It now reads JSON.

And `upgrade.py` waited for half of the old segments to be compacted. That failed on its first run. Writing both namespaces at once seemed to cure it, for four runs,
but **both upgrade stages failed that way on `c9e5a01`**. On the disks of one, each replica had 41.1 MiB of old segments left, and the second namespace had 40.1 MiB of live records.
So there was nothing to compact, and those segments went as soon as that namespace was rotated. The share that goes depends on timing, and no page promises one.
The script now rotates the second namespace too, and demands that every old segment goes. Both stages passed that once, on the same binaries.

Two cases ran once on `9a14922`, with one liar of four, from scripts that were not kept:

| Case | Result |
|---|---|
| Disks that 0.1.0 wrote before a rotation are restored under the new build | All 20,001 reads failed, and none said absent. `SETNX` and `SETTLE` were refused, and `SET` and `ERASE` worked. After a wiped disk, `rotate` and a reboot, every key was right and a dropped credential was refused |
| Three of four disks fill while replicas and gateways are killed | 738 writes were saved and 802 refused, and reads agreed with each, also after a reboot of all. Deleting the keys made room |

Salvage was covered only by `careless`, and the gateway's deadline was not timed.

### After reads were batched into lookups

Four stages ran once on `7cb0a6b`, with `storm` beside the other three, and passed. `storm` checked 12,862,040 operations, had 86,838 errors and recovered in 34.8 s.
`unknown-outcomes` checked 339,437 and settled 3,787 increments. `quotas` and `upgrade` passed too. The other stages and the demo did not run on that commit.

### The whole check on lookups and the flow controller

The demo and all eleven stages ran once on `8f87537`, in nine minutes, with their limits, timing, workloads and seeds unchanged. No stage was rerun.
The demo had no error and no wrong answer in 44,001 operations. The three stages that must fail were caught, and the other eight passed.
A full test run shared the 32 cores, and the load average was 8 to 73, so the rates compare nothing.

| Stage | Operations checked | Errors | Recovered in |
|---|---|---|---|
| `storm` | 9,332,563 | 10,768 by library (0.17%), and 81,553 by gateway (2.9%) | 29.0 s, all of it a rotation |
| `power-cuts` | 7,314,946 | 11,377 by library (0.22%), and 5,941 by gateway (0.29%) | 19.6 s, nearly all of it a rotation |
| `careless` | 161,606 | | 0.0 s |
| `unknown-outcomes` | 1,144,256 | 2,322 increments were unknown, and all were settled | |

`bench` keeps only the first 16 distinct messages of each process, and a message about a missing quorum names its members, so those use up the places.
That left 45% of the gateways' errors in `storm` without a recorded cause.

| Cause in `storm` | Library | Gateways |
|---|---|---|
| The gateway could not be reached, or closed the connection | | 42,797 |
| The group had no quorum | 8,550 | 384 |
| A deadline or the gateway's timeout passed | 343 | 1,928 |
| A rotation caught the write | 205 | 27 |
| The replicas had forgotten which proposal was chosen | 121 | |
| An earlier write in the pipeline was unknown | | 7 |
| Not recorded | 1,549 | 36,410 |

So killed gateways explain at least 52% of the gateways' errors, and timeouts 4% of those with a cause. That speaks against the guess above that the timeout of 1.5 s is
the main cause. All the recorded connection errors name one gateway of three, in a run with five kills, so the unrecorded ones may be the others'. That was not tested.

This run does not clear the [simulator's failing seeds](flow-on-separate-machines.md#a-sweep-of-new-seeds). Seed 10125864, and 20056422 with `--rotate`, fail on these binaries too.

All 177 tests that [the promises](promises-and-tests.md) name exist. The comparison of the gateway's replies with Valkey's runs only by hand.

These changes to tests were judged by reading:

| Change | Verdict |
|---|---|
| `upgrade.py` waits for every old segment to go, in place of half (`cce71a3`) | Stricter at its end, with the same time limit and one more check of every key. The reboot now needs only one old segment gone before it, and 32 of 63 and 8 of 36 were. No reboot follows the last one's removal |
| The trials' bounds since `2c4042e` | Stricter. `3a966b0` loosened three and `33dc2d8` restored them. Two are new. A request is now a lookup of many keys, though, so the same bound on requests says less about a replica's work |
| The simulator ends a shortage before a server's next event, and not only at its next poll (`19c7bde`) | Justified. The fault used to outlast its stated end, into the calm. No check or excuse changed, and the client's part has a fix, a schedule and a mutant. Seed 6195 passes |
| Directed schedules take a put as far as its signature (`b9022b2`) | Stricter: they fail if it never comes. `vote-outlives-its-disk` keeps its steps, and three schedules are new |
| `feed-begins-again` restarts only the follower | It has fewer restarts, but [now reaches its situation](simulator.md#thirteen-mutants-that-escaped). `feed-moves-undone` still restarts all. The mutants were not run again for this check |

## After transactions, expiry and the rebuilt data path

The whole check had nothing for transactions, expiry, mending or forwarding. Three stages were added, from the manual's promises.

| Stage | Choice | Why |
|---|---|---|
| `transactions` | Each write appends its id to its keys, and transfers also move a balance | A key's last value then gives the order of its writes, so strict serializability is a search for a cycle. Conserved money alone would miss a lost, doubled or stale transfer |
| | 24 clients only transfer, on uncontended keys | With the 16 contending clients alone, a run had 4 unknown outcomes with an id to resolve. With these it had 39 |
| `expiry` | One gateway's clock jumps by 1.5 s or an hour, either way | The promise allows one wrong clock, and a client tolerates the first error and must refuse the second |
| `damage` | The same records are damaged on three replicas, beside three `amnesiac` liars, with three others down | Every quorum then has one sound copy. Finding the ciphertext in the files again shows the mending without the replica's word |

The first two run on two groups and four gateways, three of which forward, beside 10,000 operations a second of wallet traffic. Each plants faults in its
own history, of 13 and 5 kinds. A run with `EXISTS` in place of `WATCH` was caught too.

The demo and all fourteen stages ran once on release builds of `c038202`, with their limits, timing and seeds unchanged. The three that must fail were caught, and the others passed.
They ran in two lanes of 16 cores, so the surge had two processes of each kind in place of four. A full test run shared the machine, at a load average of 23 to 75, so the rates compare nothing.

| Stage | Operations checked | Also |
|---|---|---|
| `storm` | 6,076,453 | 80 faults. Recovery took 34.3 s, all of it a rotation |
| `power-cuts` | 3,428,949 | 6 power cuts. Recovery took 31.3 s, all of it a rotation |
| `careless` | 71,944 | Slips of all 19 kinds |
| `unknown-outcomes` | 398,417 | 2,962 increments were unknown, and all were settled |
| `transactions` | 11,999 | 8,609 transfers were saved and 266 unknown. 13 transactions were resolved, all as committed |
| `expiry` | 9,815 | 380 keys were made and 140 extensions saved. 447 calls were refused for the clock |
| `damage` | 8,000 keys, twice | 36 records were mended on each of three replicas, with no rebuild |
| `upgrade`, `upgrade-mid-rotation` | 38,751 keys each | Every old segment was gone before the reboot, so neither run rebooted in the midst of the migration |
| The demo | 44,001 | No error, and 15,818 lies |

Three more runs on those binaries passed: `transactions` with `--attack amnesiac --seed 2` and `--attack stale --seed 3`, and `expiry` with `--attack stale --seed 2`.
They resolved 47 transactions as committed and 4 as aborted.

Private types were then renamed, so the demo and all fourteen stages ran once more, in the same way, on `d7d7b70`. The verdicts were the same.
`storm` checked 7,069,831 operations and recovered in 33.0 s, and `power-cuts` 4,998,357 and 20.4 s. `transactions` saved 6,229 transfers and resolved 29 transactions, all as committed.

After the fixes for overload, patience and adoption, they ran a third time, on the code of `f8c9825`, which is release 0.2.0. The verdicts were again the same, and no stage was rerun.
`storm` checked 9,312,961 operations and recovered in 28.3 s, and `power-cuts` 6,159,724 and 12.9 s. `transactions` saved 9,312 transfers and resolved 19 transactions, all as committed.

These stages do not cover a plain `SET` that races a transaction, a reader's credential, or transactions during a power cut or a change of the map.
An unknown transaction that resolves as aborted is rare, so a run need not have one.

On the busy machine, 16 clients on 16 accounts ran into the gateway's timeout with no fault but the liars. In 8 s, 8 of 30 reads of all 32 keys in a `MULTI` and
4 of 66 transfers ended as not applied. Four clients had no error.

### Changes to tests

| Change | Verdict |
|---|---|
| The overload scene charges a get a tenth of a key (`a3d0d49`) | **Weakened by accident.** Since `8e0bedf` a prepare is in the column of reads, so an update cost 2.1 keys in place of 3, and the bound of 85% asked for 60%. A prepare is charged in full again, and the tests pass |
| The simulator excuses a call that finds no checkpoint (`cb8f949`) | **Looser than its reason, and still so.** It applies once any server was harmed or the map has changed, whether or not members lacked a checkpoint. It can hide a needless refusal during the storm, and no wrong answer |
| The simulator's operator reboots a replica that stays damaged beside a dead member (`e54dd58`) | **Looser than its reason, and still so.** It does that even if a live honest peer has the record, so such runs can hide a failure to mend. The same commit's exception for storing a damaged record again is exact |
| Trials run on the simulator's cluster (`570cf42`) | The bounds are the same, and the model is milder. An fsync takes about 690 µs in place of 800, and neither it nor a hop has an exponential tail. With about the old distributions put back, all six tests pass. Latencies from before and after do not compare |
| `tests/manual/run` replaces the deployment guide's test (`3ec51c6`) | Much wider, and looser in one detail: `hello` and `valid:` may come from any of eight pages, and need not be the last lines. Every command must still succeed |
| A false base is a hint in a batch, in `hostile/cold.rs` (`8e0bedf`) | As strict. It fails if the replica trusts any hint |
| `tests/scan.rs`, `sim/oracle.rs` and `directed/adoption.rs` follow the new messages (`8e0bedf`, `b41e87c`) | As strict. The trials' bound on requests is stricter, since none is left out of the count |
| The store's listing test counts pages (`8929ac9`) | The same bound. The model now compares fingerprints too |
| `cluster sign` gets `--only-signer` (`20d1389`), and `restore` gets `--signer` or `--allow-unsigned` (`3599bc7`) | As strict. New assertions show each refusal without the flag |
| The simulator's lister runs the real scan (`e710304`), and commits are reported late (`f3872ad`) | Stricter |
| The simulated owner no longer waits for a scan's gets (`22e77c6`) | As strict. It changes the owner, after six seeds failed, and no check, limit or excuse |
| The flow controller's `settled` (`a3d0d49`), `d38a05e`, `7481f7f`, and the gateway's refusals that became features (`3f76751`) | As strict |

## Separate machines

One group at f = 3 ran on eleven two-core virtual machines: ten members, three of them colluding liars, and a spare. An
eight-core machine ran three forwarding gateways, six of `chaos`'s clients, and the wallet mix with 4,096 operations in flight,
half of them through the gateways.

| Commit | Faults | Result |
|---|---|---|
| `bcf5d64`, with fsync turned off | The group loses power once | Caught: lost writes, and two updates after one value |
| `bcf5d64` | 180 s. The group loses power 7 times, also during a replacement, a rotation and its own recovery. One and three replicas lose power. Clients and gateways are killed or frozen | Passed: 17.8 million operations, and 2.2 million lies |
| `bcf5d64`, with no false denials | 287 s. 8 partitions, two of them one-way. 3 wipes and 3 rollbacks. Four replicas are killed and five paused at once. The group loses power twice. A replacement, a rotation, and killed clients and gateways | Passed: 23.0 million operations, and 6.2 million lies |
| `e3d3b82` | 141 s. The group loses power 3 times, and three replicas once. A wipe, a rollback, four paused, 2 partitions, a replacement during a rotation, and killed clients and gateways | Passed: 14.9 million operations, and 3.7 million lies |

Each row is one run. The load was 58,000 to 65,000 operations a second, outages included, and up to 0.3% ended in an error.
About 6 million operations of each run are its final reads. In each run that passed:

- The record was linearizable, no write that was reported as not applied was seen, and the checker found 500 planted faults.
- About 20,000 to 30,000 certificates verified offline, and no name or value was in the replicas' 2 GB of files.
- The replacement and the rotation finished, and every honest replica voted again with no override.

After the whole group lost power, a write was saved 0.7 to 2.3 s after the replicas were started (nine times, with 200,000
keys, and not counting a machine's boot). With one disk also wiped and one rolled back, it took 5.6 s.

With three honest replicas down or cut off beside the three liars, writes mostly stalled until they were back, as promise 4 allows.

All recorded clients ran on one machine, so that they shared a clock. The replicas were started by hand, with `quorate serve` and `quorate-lab replica`. The load was
`quorate-lab chaos-client` and `bench --history`. A throwaway program called the lab's checker, its planted faults, its check of
certificates and its search for plaintext. The search knows only the chaos clients' names and values.

| Gap | Choice |
|---|---|
| A loss of power that loses nothing would prove nothing | First the same cluster ran under `eatmydata`. All three records were rejected: the chaos clients', and the wallet traffic's by library and by gateway |
| `bench` reads back only 1,000 keys | Twelve seconds of uniform reads followed, and were checked together with its record. All 200,000 keys had a read after their last write |
| A group that had stalled for good would pass | Every gap between saved writes of over 0.7 s was listed, and matched to a fault |

**A false alarm.** Gateways' clients recorded saved writes in the midst of outages of more than f replicas. In five such outages,
3,855 operations were answered, and all had begun before the outage. Presumably their replies had waited in a pipeline behind a
command that later timed out. No operation both began and was answered inside one, by gateway or by library.

**Three honest replicas out stopped writes altogether**, for up to 10 s, though each liar tells only one kind of lie at a time. Every
quorum then needs all three liars, so the promises allow it. Which lies did it was not looked into.

Whenever the replicas' logs were searched, in the first two runs with fsync, only the liars had been accused of sending invalid data.

### Liars that nobody heard

In the first run with fsync, one honest replica's loss of power stopped writes for 2 s. The errors named all three liars as denying
the credential, though `mixed` never has two run the same attack at once.

An honest replica hangs up after a denial, and the client dials again. The `false-denials` liar kept the connection, and the client
never says hello twice on one. So within one cycle of `mixed`, 16.5 s, a client had dropped each liar until that connection ended.
The store was right, but the test was weaker than it looked: long runs under `mixed` before `e3d3b82`, benchmarks too, mostly had three
silent members. Kills and cuts of connections let the liars be heard again, which is why `chaos` still counted lies.

| Run | Lies a second under `mixed` | With every attack but that one |
|---|---|---|
| A storm on one machine | 14,000 | 29,000 |
| On separate machines, with different faults | 12,000 | 22,000 |

All four passed. Since `e3d3b82` the liar hangs up. It tells the same lie, and the others now reach the client too: with the same
clients throughout, one liar's count of forged values was 9,622, 20,352 and 34,751 after three successive cycles, and that run had 26,000 lies a second. No test fails without
that change, and no attack now denies a client and keeps its connection.

## Two groups on separate machines

These ran on `6fb7413`, with six liars, and used only the lab's own commands to check. The last column includes the final reads.
[Promises](promises-and-tests.md#on-separate-machines) has the machines and the faults. No run was repeated.

| Run | Liars | Saved writes | Not applied | Unknown, or their client died | Certificates | Operations checked: chaos clients, library, gateways |
|---|---|---|---|---|---|---|
| No fsync | `mixed` | | | | | All three records were rejected, each for a saved write that was later absent |
| Every fault | `mixed` | 3,977,007 | 37,822 | 16,399 | 37,125 | 194,615; 17,808,123; 13,245,002 |
| Old disks and wrong clocks | `amnesiac`, `stale` | 2,386,350 | 23,809 | 10,954 | 25,772 | 144,474; 10,629,465; 7,679,410 |
| A drain | The same | 1,444,533 | 16,155 | 4,666 | 21,375 | 98,053; 6,447,677; 5,544,558 |

**Why other liars.** With three honest replicas out, `mixed` liars mostly stall their group, and a stalled group gives no wrong answer.
`amnesiac` and `stale` ones keep answering. So three honest replicas of each group were cut off for 7 s, and then three others in their place.
Over 400,000 operations succeeded in each half. Later, with three cut off, three others came back with old or empty disks. Nothing succeeded until the cut ended.

**A slow merge.** In the third run, three replicas rebooted while their group copied a drained one's keys, on full cores. They had not
voted 26 s later, when the whole group lost power. It then recovered in about 3 s. For the last 11 s or more, each lacked only one peer, whose clock was an hour ahead.

The fourth run was added to see whether that wait ends, and whether the clock caused it. With true clocks the three voted after 29 s, and the drain
took 36 s. So the clock is not needed for it. They waited for honest peers that were still copying, and that machine was again among the last. With no drain,
a reboot took under 2 s. Presumably a feed that grows at the speed of a copy is hard to reach the end of. If so, the wait would last as long as the copy, and
the group has no margin meanwhile. That was not tried with more than 200,000 keys.

**Old disks that nobody detects.** In the third run, two replicas that were rolled back and rebooted never became `lost`, since their disks
had their latest incarnations. They merged as `unproven`, which is safe.

| What looked wrong | Cause |
|---|---|
| `status` showed a liar as `lost` in a group that had no fault | It passes through that state for half a second in each cycle of `mixed`, presumably after `incarnation-churn` |
| `bench` exited with an error four times | It had been restarted during an outage, and its first read failed |
| Saved writes were recorded about 4 s into outages | None had begun in the outage. That is the gateways' timeout, so this is presumably the false alarm above |
| Five keys had no read after their last write, in the third run | Uniform reads had missed them. After 15 s more of those, none was left, and the record passed again |

The planter finds no place for a doubled update in the wallet traffic's records, so each got 400 planted faults. The chaos clients' got all 500.
The search for plaintext knows only the chaos clients' names and values; six more of each were looked for with `grep`. In the second run, only the six liars
were accused of sending invalid data. Its script logged each replica's exit but not the true status, so exits were matched to kills by count.


## Tests that had been changed after they failed

| Change | Verdict |
|---|---|
| The overload test got a flood of 96 MiB in place of 400, a 48 MiB cap and a 60 s deadline | Weakened: it hid the client's lack of back-pressure. The 400 MiB, the default cap and the 5 s deadline are back, and it passes. As at first, a flooding put may miss its deadline, and the next small one may not. It keeps the later demand that replicas shed load too |
| The simulator checks only safety once more than f disks are lost | Justified: the protocol must refuse then. Safety checks and last reads remain. The flag never clears, though, so a group that recovers after all is not checked for liveness |
| Liars help with a merge that one of them forces in the calm | Justified, since a merging replica may wait while f are silent. But a liar chooses when, so it is now among the threat model's limits. The exemption is wider than its reason: it covers any replica that was ever harmed and stops serving |
| A swapped-in member counts as a lost disk | It fixes a real loss of a write, with a schedule and a mutant. The simulator's operator also swaps less freely, under the bound above. The docs now say that such a group waits |

## Tests that changed with the behaviour

These were judged by reading, from `36dfbd9` to `6fb7413`.

| Change | Verdict |
|---|---|
| The last `apply` of `a_change_that_is_short_of_a_quorum_names_its_override` has `--assume-newest` | Justified. Two of four are dead, so nothing may now be signed without it. Every assertion remains, and a new test shows the refusal |
| `a_standing_queue_slows_the_beat_and_a_passing_one_does_not` lets the queue end before it comes back | Justified, but narrower. It used to show a quick recovery after a queue that shrank and then grew, which is now slow on purpose. The new test of that case begins from a pace of 4, so nothing checks the stated 20 s from a pace of 8 |

**At `6fb7413`, the wait for 2f+1 counted `unproven` replicas.** One that was restored from a copy and rebooted has forgotten its maps, and need not be `lost`.
Until it meets a peer, it could make up 2f+1 with f liars and f that missed a map, and a restored directory would sign a rival.
This was not run. `quorate dev` always assumes that its map is the newest, so `chaos` never reaches that wait. Since `942fee2` it [counts only voters](#the-tenth-run).
