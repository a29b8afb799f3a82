# A second reading of the second speed work

An independent reader, a model that wrote none of them and built and ran nothing, read the changes from commit 1f4cb760 up to 4400d14c. Its findings come from the code alone.

## A wrong answer

**A hot key's update could apply twice.** A home withholds a write until its origins consent. It also withheld the placeholder that clears such a write from an absent key.
If one of the merged updates had timed out by then, that counted as a refusal, and the others began again while the first write was still in doubt. The next call could take that write as its parent.
[The fix](bugs/placeholder-waits-for-consent.md) asks consent only for a write with an effect, and the reader found it right. No load has shown the bug, and its test shows the needless question, not the second update.

The simulator has no plain write that needs consent, and only one of its library tests has a fault. So no sweep covers this mechanism.

Nothing was found in the overtaking of rotations, the promises in cells, a restore's check from lists, a snapshot's checks, or the merge's listed keys and receipts.

## Changed tests

The simulator has no new excuse. Only the first test below had its limit and seeds changed after it failed.

| Test | What changed | As strict? |
|---|---|---|
| `nearby_slow_liars_are_passed_over_and_cost_few_requests` | [Its 5% is now over three seeds](changed-fault-tests.md#requests-beside-slow-liars), and the first seed's attacked run has a bound of its own | Yes for what liars may cost: 11.06 requests, where 11.07 passed before. **Looser for that seed's share,** which is 5.2%. The old check failed because the calm run improved, so replacing it is fair. But the two new seeds were known to pass |
| `payments_that_begin_together_share_status_writes_and_fail_apart` | Nothing. A paced twin was added, with the same limit | Yes |
| `a_write_that_has_waited_out_a_stall_replaces_no_later_one` | In order, the next write must now be refused too | Yes. The key's verdict stands, and both modes' replies are exact |
| `no_debit_follows_a_credit_that_a_drain_of_its_key_has_ended` | After another gateway's overwrite the debit must now be refused. The old verdict is kept for one gateway | Yes. It runs both cases, and the old verdict was [a bug](bugs/write-follows-a-refused-one.md) |
| `no_write_follows_one_that_an_earlier_overwrite_with_a_fast_clock_has_ended`, `a_route_that_grows_much_longer…` | More cases | Stricter |
| The salvage tests | They wait for a verdict where the command used to refuse. The keys must end as before | Yes. The wait is checked too |
| Five `known_issue_` tests | They must now pass, with the same scenarios | Stricter |
| `an_interrupted_export_goes_on_and_imports_elsewhere` | A file and a stream must have the same lines and marks, and no longer the same bytes | Yes, but for the order of lines, which is not promised. It does not show that the export resumed: `bulk::exports` does |
| `a_rotation_keeps_only_its_members_and_retires_older_keys` | A second rotation is no longer refused | Yes. A new test checks what the refusal protected, that no key in use is forgotten |
| `a_peer_that_keeps_taking_incarnations_is_listed_only_when_the_watermark_needs_it` | It has writers now, and 58 incarnations, none of which may be listed | Stricter beside writers. **The idle scenario is gone:** with no writers, such a peer is listed at each incarnation again |
| `a_large_table_empties_in_slices_and_gives_its_memory_back` | The filter may keep room for 256 keys, where it had 1 | **Looser,** by 512 bytes |
| Three tests of routes to homes | They pin the new routes | They check no answer |
| The mutant `final-top-leaves-early` | It now calls every top below the minimum, open ones too | **Coarser.** A test can catch it for another reason |
| The mutant `run-skips-a-serial` | It was added, escaped, and was removed | No history reaches it, since a write that waited is below the one that frees it |
| The other mutants | They moved with their code | Yes |
| The fixtures of the wire, the gateways' link and restore points | They were made again | No release has those formats |
| The simulator's operator | It gives a salvage's verdict, and knows who lies | A wrong verdict is never simulated |

The generator now dials again at once, and looks for a close before it sends. So a restart's lost calls can be compared only with the same generator on both sides.

## Promises

`docs/promises.md` is unchanged. These smaller ones became weaker:

| Before | Now |
|---|---|
| If a home died, a hot key's update ended as unknown only by its timeout | It also does once the servers no longer show what followed it, as after a restart |
| A salvage brought a dropped key back unasked only if no honest member had a disk from after the delete | That disk must be intact. A member that is `lost` is no witness, and the command no longer asks |
| An export to a file had no key whose deadline had passed | It can have one, as a restore point can |
| A restore checked the whole backup before it wrote | A shard checks only the parts that it needs |
| A pipeline went on behind a write that any later overwrite had ended | Only one through the same gateway lets it |

The changelog lacked the first, third and fourth of these, and the new field of a rotation's bookmark.
The manual said that a restart in place fails no call of redis-py's, that a hot key's update takes as long as a cold one's, and that `cluster restore` needs no option after a salvage has kept deleted keys. It had no limits for two new tables. All of that is corrected.

Ordered bulk writes through two gateways [time out if rounds are slow](large-attempts.md), which is a loss for a default user of 0.4.1. Only the gateway's page said so. The README's known issues now do too.
