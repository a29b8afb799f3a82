# Switching to the core of ballots

Wiring in the new core and deleting the old one must land as one change, since there is no flag. That change is written, and **has not landed.** It is [experiments/switch.patch](../experiments/switch.patch).
`git apply --index experiments/switch.patch` applies it. Until it lands, make changes on top of it, since it touches most files. Entries that are named here in code type are inside the patch, and so are its README, changelog and list of bugs.

## What the patch has

- The client and the replica on ballots, with passes, merges and moves. The old core is deleted.
- Eras, with `revoke`, `rotate` and `cluster restore`. The ported tests of the losses and wrong answers in today's README pass on it. Item 5 below says what is left of those.
- The new transactions, which tidy every key, and refuse an overload before they lock anything.
- The simulator, the liars, the hostile tests, the audits and the manual, all ported. Stores and backups of the three releases open in its tests.

It does not drop dead keys. The setting `drop_dead_keys` is off, since that is the only code that destroys records on purpose.

## Why it has not landed

Every step of `.ci/run` passes on it but one. Of 1,654 Rust tests, the simulator's two tests of seeds fail, since some seeds stall. So do 5 of the last 1,500 new seeds, and none of those fails a check of safety.
Five of the 14 stages of `tests/promises` fail too.

The choice was between excusing those seeds as known issues and keeping the change out. A fault test is never changed to make it pass, and items 1 and 2 below are in the main job itself: live traffic beside three liars.
The price is that the losses in today's README stay open.

## What must be done first

| | Problem | What is known | Entry |
|---|---|---|---|
| 1 | With no fault, adding a group never finishes copying at 60 ms and 8,000 `INCR`s a second. The old core made four such changes in 131 s | By reading, a listing chases the growing log while the follower drops the batches that it missed, so each live write costs a lookup and a fetch. Larger pages and three changes to listings did not help. Try fetching missed batches during a listing | `bug-distant-copy-never-catches-up` |
| 2 | Beside three `mixed` liars, a member that reboots under load does not vote 90 s later. Three stages of `tests/promises` stop there | Probably the same cause. A listing also starts again with each session, where the old feed kept its cursor | `bug-merge-restarts-with-a-liars-session` |
| 3 | About one seed in 200 stalls, where one in 20,000 did | There are five classes, mostly merges around an undecided key. One tenant's key can hold up a change of the map for all | `simulator-on-ballots` |
| 4 | Two more stages of `tests/promises` fail | `upgrade-mid-rotation` keeps old segments. The control `unsettled` shows only one of its two faults | `checks-after-the-switch` |
| 5 | An owner's rival charters and a liar can lose a saved write of that namespace during a change of the map. Until `cluster restore` ends, a liar can bring back an erased write | The first is the price of letting no owner stall a change, and has a test that is expected to fail | `bugs` |
| 6 | Some fault tests are looser | The simulator gives stalled merges a writer, excuses more unknown outcomes, and has no transaction meet a restore. A second reader restored three of its checks, and read only part of the other tests | `changed-fault-tests`, `second-reading-of-fault-tests` |
| 7 | Mutants and seeds | About 175 mutants of deleted code are gone, 13 of them for rules that may live on. No run has covered all that remain. Only some thousands of new seeds of the cluster were run | `changed-fault-tests` |
| 8 | The figures in `docs/performance.md` and the README are the old core's | | |

Items 1, 2 and 4 were seen on overloaded cores, and have no test in CI yet. Of 142 testers' scripts, 121 passed unchanged, and 16 failed at set-up or never met their trigger.

## Costs

All have three liars. The first six rows are from alternate runs on an idle machine, three of each, on commits before the last fixes.

| | Before | The patch | Target |
|---|---|---|---|
| Puts a CPU-second, against 0.3.0 | 19,020 | 7,870 | 0.8 times, where this is 0.41 |
| Gets a CPU-second just after them, against 0.3.0 | 134,400 | 71,246 | |
| Lone `SET EX` a second, against 0.3.0 | 362 to 451 | 644 to 680 | |
| Import of 200,000 keys, against 0.3.0 | 2.3 to 2.5 s | 3.8 to 4.0 s | |
| Transfers a second with 512 in flight, against today's core | 1,965 to 2,424 | 3,297 to 4,082 | |
| The same with 16,000 in flight | 0 to 1 | 3,759 to 6,139 | |
| 5,000 separate clients put one key, in one run | | 1.13 s | 1 s |
| They increment it, in one run | | 6.64 s | 30 s |

Today's core makes 6,030 to 6,670 puts a CPU-second, in [other runs](../docs/performance.md). An earlier build of the patch ran the wallet mix at 18,000 to 23,000, beside 30,000 to 37,000 for 0.3.0. Neither the replica's profile nor the client's has one peak.
A replica's memory under puts doubled. `serving-ballots` and `client-on-ballots` have the profiles and options.

## What an independent tester found

A tester, a model that had only the brief and the list of bugs, recorded 855,777 operations under faults with no violation. It found four bugs, and none needed a liar.

| Bug | In the patch |
|---|---|
| A gateway that ran through a restore committed half of a transaction | Fixed: `bug-gateway-remembers-an-erased-history` |
| Refused transactions took effect by half after another group was restored | Fixed: `bug-erased-entry-reads-as-committed`. The model lacks the new rule |
| An error cut a transaction's id to the length of an old one, which then resolved as aborted | Fixed: `bug-cut-id-resolves-as-aborted` |
| A reader waits for a writer if the group loses power just after a write that a member missed | Open, with a test that is expected to fail |

## Wrong guesses

- **That tested modules would need only wiring.** Their storms had one namespace with calls, and no hostile tenant. The ported hostile tests found eleven faults, and at first 3% of the simulator's seeds stalled.
- **That a listing ends.** Under steady writes none did, and watermarks stood still. The first benchmark showed that on loopback, and items 1 and 2 seem to be what is left of it.
- **That `tests/promises` could wait until the rest passed.** It found items 1 and 2 in 20 minutes, too late to mend them. Run it first.

## Before dead keys are dropped

- Clients round discard times to a day whatever `grace_seconds` is, and the library has no setting for that.
- A write of an absent key that an era's horizon passes will end as unknown.
- Restores have not been tested with drops on.
- Old owners [keep moved keys](bug-restored-group-drops-moved-keys.md) for a salvage, which could bring dropped keys back.
- A tombstone that holds [the cutoffs of given-up writes](given-up-writes.md) must last over 12 hours, even in a hurried era.
