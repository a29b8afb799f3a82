# The final check: mutants and seeds

A model that had written none of the product ran every mutant, and traced every failing seed of the last sweep. [The manual](../crates/quorate-lab/SIMULATOR.md#figures) has the counts.
No seed showed a lost write or a wrong answer. One stall of the product was fixed, and four faults of the simulator and one of the mutants' runner.

## Mutants

All 341 of `d227d39` ran with `--seeds 8000`, on five busy cores, and 339 were caught. The 11 that were added later ran on `4bf4097` or `94984ec`, and were caught. So did those that had changed, all that schedules or seeds catch, and those of the transactions' tests.
Most of the other mutants that tests catch ran only on `d227d39`, and none ran on a later commit than `94984ec`.

The run reported the other two as caught too, both by seed 4821. That seed fails on the unbroken source as well. [It had happened before](sweep-failures.md#a-failing-seed-hid-an-escaped-mutant), so the runner now replays each catching seed
without the mutant, and goes on if it still fails. The other 45 catching seeds pass without their mutants.

| Mutant | Test that now catches it | Why the rule is needed |
|---|---|---|
| `vouch-without-fence` | `a_replica_that_is_vouched_for_votes_only_once_two_peers_have_its_incarnation` | Its schedules use a put, and a restarted replica now takes no record before it has heard 2f peers. That rule does not cover reads or promises |
| `report-outlives-a-restore` | `a_report_from_before_a_restore_voids_nothing` | Without it, a late report voids the old records on disks that lack the carried ones. Why its schedule stopped catching it was not traced |

Both tests check the rule itself, and neither goes on to a wrong answer.

## Seeds

Seeds from 200000000 ran on `d227d39`, those from 300000000 on `d706c1b`, and those from 400000000 on `94984ec`. The second digit is 1 for `--rotate`.

| Seeds | Check | Cause | Now |
|---|---|---|---|
| 200043112, 200063132 | `Liveness` | [A peer was asked only once for an unreadable record](bugs/unreadable-record-is-asked-for-once.md) | Fixed |
| 4821, 200081317, 200094988, 200096021, 200098897, 200130976, 200151543, 200175372, 210007053, 210007931, 300029163, 300036669, 300121994, 300133917, 310005452, 400040768, 400117522, 400148865, 400196255, 410014534 | `Liveness` | [A replaced record stays unreadable while f members are down](bugs/replaced-record-stays-unreadable.md) | Open |
| 200149377, 210003056, 300048114, 400002072 | `Liveness` | The same wait, for a record of the hostile namespace. The replica does not take its peers' record, probably because of that owner's rival decrees | Open |
| 210000401 | `Liveness` | [A lost checkpoint](bugs/lost-checkpoint-fails-a-key.md), with a liar, a laggard and a damaged disk | A known limit |
| 210008613, 310001967, 410014386 | `Liveness` | The same, with a dead member for the liar, so that calls wait | Open, and now listed |
| 210009803, 310011751, 410009336, 210010165 | `Liveness`, and `Drained` for the last | [A late carry after a rotation with no sweep](bugs/key-appears-after-its-rotation.md#what-is-left), beside a dead member | A known limit |
| 200021559, 400047687 | `Liveness` | A put was refused as overloaded for a second, and ended as not applied. Its session had room for one or two [requests that wait for a record](../docs/limits.md), where the default is 4,096, and its client's adoptions seem to have taken that room | The bound works as documented |
| 200138731, 200154779, 300107561, 400096365, 400151826 | `Serializable` | The search ran out of steps, in histories of 34 to 48 operations | Each has a serial order |
| 200137870 | `Contract` | The check's fault | Fixed |
| 200167463, 400183604 | `Repaired` | The check's fault | Fixed |
| 95112445, on the model | `Liveness` | The model's fault | Fixed |

**The replaced records** were told apart with a build that is not in the repository. Its operator also reboots a replica whose peers hold only a record that the store can't prove higher. The seeds of the second row pass on it, with all
their other checks. Those of the third pass once it reboots any damaged replica beside f faulty members. Either change would widen an excuse, so the simulator has neither. About one seed in 25,000 fails in this way, and a change of the
protocol could move one into the 2,600 that `cargo test` runs.

**The undecided histories** were printed, and given to the solver Z3 as constraints on the operations' order. It found an order for each, which a replay of the reads, writes and times confirmed. The check still fails when it can't decide.

A seed that fails stops there, so the seeds of the known limits and of the overload never reached their last reads.

## Changes to the simulator

| Part | Fault | Now |
|---|---|---|
| `Contract` | A merge rightly replaced an orphan with a lower record. The orphan was damaged between staging and commit, so the check could not read it, and took it for an ordinary record | It reads the record from the disk's image, whatever the damage. It still demands an orphan |
| `Repaired` | A pull was held up for 0.7 s and two maps. The check judged it by the slots that the follower kept at its arrival. The follower had begun its feeds anew for those | It judges a pull by the map under which it was sent |
| `Repaired` | A server was listed again with its old disk, rightly passed a record that it held, and was wiped while its pull was on its way. The check knew of the record only under the server's old id | A server that starts on another's disk counts as given what that one was |
| The model | A sweep's update overtook its own client's earlier update of the same status record, and so still saw an entry. A real client runs one key's updates in order | The calm keeps that order. The storm still reorders them, and the model's 20 mutants are still caught |

## The figures of release 0.2.0

Its sweep of 1 million plain, 100,000 rotating and 1 million model seeds took 73, 115 and 0.7 ms of thread time for each, on 60 virtual machines with eight AMD EPYC cores each. [Seven seeds failed](sweep-failures.md#the-nine-seeds-that-were-left).
It had 234 mutants, of which directed schedules caught 126, tests 64 and seeds 44. This sweep shared its cores, so it gives no time for a seed.
