# Payments to one merchant stopped under 5,000 payers

**Found by** an independent tester, a model, with no fault. Three other crowds lost most of their calls.

## Causes and fixes

**A full head.** A spill takes a second run, and a call skips it once a third of its time has passed. In a standing queue every call did, so the head reached 128 KiB. Each call then planned its own spill, queued again with no time left, and was shed.

- One call has the *turn* to spill. It skips admission and passes those that wait for the key. At most 64 have that priority at once.
- A call that skips a spill leaves it to the next call that begins, which has all of its time.
- A call that finds the head full waits for that spill. From then on only 512 calls of that key run at once, so 5,000 callers do the work of 512. The others are refused after half of their timeout.

**Renewals.** An update that met an intent, and had to run as a transaction, left the intent there. So the next update stopped at it too, and all before it ran again: 45,450 runs for 300 updates. The first now writes what is under the intent, as one that changes nothing already did.

**Pipelines.** A connection merged 128 payments into one operation, which its window counted as one. Each merged call now counts towards the shared limit on load.

| Rejected | Why |
|---|---|
| Waiting for the spill, with no bound on who runs | All wake at once, and most find the head full again. In another model's trial, 59% of pushes still failed |
| A spill in the background | It changes the version with no writer, so a `WATCH` fails |
| Letting merged calls double the limit on load, as others do | With a merchant for each connection, 19% and 23% failed. With slow growth, 12% and 4% did |

## Figures

These are from the tester's scripts, with four servers and the callers on four cores of a very busy machine. No call ended as unknown after the fix. The three changes to lists were not measured apart.

| Load | 0.4.0, one run | After | After, beside builds and another load |
|---|---|---|---|
| Payments a second with 500, 5,000 and 500 payers | 3,511, 0, 2,061 | 2,465, 2,412, 1,831 | 1,309, 1,584, 1,676; 1,775, 1,150, 926; 1,256, 645, 1,435 |
| The same through four gateways | | 1,442, 1,365, 1,831 | |
| 5,000 callers push 200 B, failed | 76% | 13%, 28% | 17%, 51%, 43% |
| 2,000 callers run a rate limiter, failed | 68% | 0 | 0, 2%, 0 |
| 16 pipelines of 250 payments, failed | 44% | 0, 0, 0 | 0, 2%, 0 |

The second run of the last column is past two of the scripts' limits, which are 50% for pushes and 1% for pipelines. All controls passed.
The 5,000 pushers saved 101% and 76% of what 500 did, and 5,000 callers of the limiter got 130%. So the aim of 80% was met in most runs, but not in all. Two hundred new seeds of the simulator passed.

## Pipelines to separate merchants

With a merchant for each of the 16 pipelines, 4% to 12% of payments were still refused, and in one later run 34%, with 61 unknown. Admission shed a merged call and held the refusal for seven eighths of the timeout, so no time was left to try a smaller one.
A merged call now hears of its refusal at once, and the refusal lowers the shared limit on load. A call that is not merged is still held, so retries can't spin. The tester's script then failed none of 16,750 to 23,000 in four runs, and its control passed.
`a_caller_that_can_divide_its_transaction_is_refused_in_time_to_do_so` fails with the rule turned off. [The benchmark of crowds](../crowds.md) has later figures.

## Tests and cost

The three tests of the library's [crowds.rs](../../crates/quorate-client/tests/library/crowds.rs) count runs, and failed before. `a_transaction_with_priority_passes_a_crowd_that_is_refused` and `many_pipelines_merge_fewer_calls_while_those_are_slow` fail with their rules turned off.
Leaving a spill to the next call has no test of its own.

A renewal that meets an intent costs one more write, and busy pipelines make smaller merges.
