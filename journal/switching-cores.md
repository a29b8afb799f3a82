# Switching to the core of ballots

Wiring in the new core and deleting the old one had to land as one change, since there is no flag. That took two tries.

## Why the first try was kept out

It had the client and the replica on ballots, passes, eras, the new transactions, and the ported simulator, liars and manual. Only two of 1,654 Rust tests failed, but those were the simulator's seeds. Five of the 14 stages of `tests/promises` failed too.
The choice was between excusing those seeds and keeping the change out, as a patch. A fault test is never changed to make it pass, and two of the failures were in the main job itself. So the old core's losses stayed open for longer.

| What kept it out | What ended it |
|---|---|
| A distant newcomer's copy never ended under load | [Sessions with several requests under way](bugs/distant-copy-never-catches-up.md) |
| A rebooted member did not vote beside three liars | [Listings that go on in a new session](bugs/merge-restarts-with-a-liars-session.md) |
| About one seed in 200 stalled | [Many separate fixes](simulator-on-ballots.md). No seed was excused |
| Rival charters and a liar could lose a write | [Warrants](bugs/rival-charter-loses-a-write.md) |
| Some fault tests were looser, and mutants were missing | [Further readings](second-reading-of-fault-tests.md), and [a run of the mutants](mutants-on-ballots.md) |

## Costs of the first try

All have three liars. The first six rows are from alternate runs on an idle machine, three of each, on commits before the last fixes.

| | Before | The first try | Target |
|---|---|---|---|
| Puts a CPU-second, against 0.3.0 | 19,020 | 7,870 | 0.8 times, where this is 0.41 |
| Gets a CPU-second just after them, against 0.3.0 | 134,400 | 71,246 | |
| Lone `SET EX` a second, against 0.3.0 | 362 to 451 | 644 to 680 | |
| Import of 200,000 keys, against 0.3.0 | 2.3 to 2.5 s | 3.8 to 4.0 s | |
| Transfers a second with 512 in flight, against the old core | 1,965 to 2,424 | 3,297 to 4,082 | |
| The same with 16,000 in flight | 0 to 1 | 3,759 to 6,139 | |
| 5,000 separate clients put one key, in one run | | 1.13 s | 1 s |
| They increment it, in one run | | 6.64 s | 30 s |

The old core, once its puts were updates, made 6,030 to 6,670 puts a CPU-second in other runs. An earlier build ran the wallet mix at 18,000 to 23,000, beside 30,000 to 37,000 for 0.3.0. Neither the replica's profile nor the client's has one peak.
A replica's memory under puts doubled. [serving-ballots](serving-ballots.md) and [client-on-ballots](client-on-ballots.md) have the profiles and options.

## Costs once it had landed

After [a first tuning](tuning-the-replica.md), these are the ratios of medians to 0.3.0, from [three alternate runs of each](figures-of-0.4.0.md#cost-at-saturation). Every target is missed.

| For each CPU-second | Ratio | Target |
|---|---|---|
| The wallet mix: pipelined; unpipelined | 0.99; 1.13 | 2.7; 2.3 |
| `SET`; a transfer | 1.58; 1.95 | 4; 8 |
| A get: library; gateways | 0.88; 0.88 | 1.5; 1.2 |
| The library's put; get and swap | 0.64; 1.33 | 1.3; 4 |

The wallet mix sends 3,060 B for each operation, where 0.3.0 sent 2,337, and the target was half of that.

## What an independent tester found in the first try

A tester, a model that had only the brief and the list of bugs, recorded 855,777 operations under faults with no violation. It found four bugs, and none needed a liar.

| Bug | Fix |
|---|---|
| A gateway that ran through a restore committed half of a transaction | [gateway-remembers-an-erased-history](bugs/gateway-remembers-an-erased-history.md) |
| Refused transactions took effect by half after another group was restored | [erased-entry-reads-as-committed](bugs/erased-entry-reads-as-committed.md) |
| An error cut a transaction's id to the length of an old one, which then resolved as aborted | [cut-id-resolves-as-aborted](bugs/cut-id-resolves-as-aborted.md) |
| A reader waits for a writer if the group loses power just after a write that a member missed | It now waits only if a voter's disk is lost too |

## Wrong guesses

- **That tested modules would need only wiring.** Their storms had one namespace with calls, and no hostile tenant. The ported hostile tests found eleven faults, and at first 3% of the simulator's seeds stalled.
- **That a listing ends.** Under steady writes none did, and watermarks stood still. The first benchmark showed that on loopback.
- **That `tests/promises` could wait until the rest passed.** It found the first two failures above in 20 minutes, too late to mend them. Run it first.
