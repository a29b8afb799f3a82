# The checker dropped a merged call's value at a restore

**Found by** the simulator, in seeds 10256619 and 10256915 with `--eras`, on c3ae0873. Both ended with "Linearizable: key 0: a value was read that nobody wrote". The store was right, and the check was wrong.

**The traces.** Both restore a group onto marked copies. Times are in seconds, and call 103 writes a value such as 103001.

| Step | Seed 10256915, with no liar | Seed 10256619, with one |
|---|---|---|
| Client 0 begins updates, which wait | 25, 48 and 103, by 16.15 | 391 and 392, at 14.54 |
| The disks are replaced | 18.51 | 14.93 |
| The same client begins more | 138, at 19.43 | 427 and 428, at 15.08 |
| The owner signs the restore | 21.17, era 1800000021 | 15.58, era 1800000015 |
| The client merges calls into one write | 23.18, era 1800000021: 25003, 48001, 103001, 138001 | 16.55, era 1800000016: 392001, 427001, 428001 |
| They succeed together | 23.22, and 138 has read 103001 | 16.58, and 427 has read 392001 |
| The simulator ends the restore | 23.66 | 16.78 |

Each value that "nobody wrote" is that of the call just ahead in the same write. It was first sent after the restore was signed, in its era or a later one, and its call succeeded. No erased write came back, so this is not K11.

**Cause.** Since d9e43872, a call that begins after the change to marked disks is judged. An earlier call is not. When the restore ends, its entry is deleted, and the last value of each signed write stands in for it.
A write of merged calls has values in its middle too. Here the last one was a judged call's, and nothing stood for the one that a judged call had read. Before d9e43872 no judged call could share a write that was signed before the restore ended.

**Fix.** The earlier call stays in the history as a write that may take effect once, if all of these hold:

- A judged call of the same client, on the same key, began before it ended and read its value.
- It ended during the restore, and not as "not applied". Or it is still running, and its value was first sent in the restore's era or later.
- No signed write ends with that value. The old rule decides those, so a value from below the restored one is still a wrong answer.

Every call that was judged still is. Allowing every value inside a signed write lost, since a write also lists its ancestors' values, and stale reads would pass.

**Test.** `only_a_merged_call_may_read_a_value_that_ends_no_write` fails without the fix. It also checks that the same read is refused from another client, after the earlier call's end, and if that call was not applied. The clause for a call that is still running has no test.
On c3ae0873 with the fix, both seeds pass, and their traces are the same byte for byte up to the verdict.

**Cost.** None in the product, and no schedule changes.
