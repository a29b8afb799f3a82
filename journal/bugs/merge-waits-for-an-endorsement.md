# A merge waited for an endorsement that it could not reach

The simulator found two such stalls. No release had them. A merge should reach its peers' endorsements, and an undecided key can hold its watermark below those. Only a writer ends that, and it may need this very member's vote.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A restored group restarted, with a dead write below some watermarks | A disk that is not lost need only have seen its peers' minimum ballots pass the endorsement. The model has that rule. The code counted a key that the merge had passed over against the session that showed it | The key now holds back only the replica's own watermark | `a_restored_group_restarts_though_a_dead_write_is_below_its_watermarks` |
| A disk was lost beside a dead member, which the operator had declared | A lost disk always waited for a writer | It waits only if 2f+1 members are neither lost nor declared | `a_lost_disk_waits_for_no_writer_that_would_need_its_vote` |

Both tests failed before. The member still takes the highest endorsement as its own, which is the part that safety needs.

To check the second, the model's variant `AsBuilt` was run with no lost disk ever waiting in a merge from everyone. All of 300,000 histories at f = 1 passed its checks of safety, and 540 merges took that path.
That run excused stalls, since the rule is there to prevent one.

## Horizons

Later sweeps found two more of the kind.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A restored group rebooted during a switch | A newcomer waited for its watermark to back the horizon, which an undecided key prevented | It does not wait while too few of the old group vote | `a_newcomer_waits_for_no_writer_while_too_few_of_the_old_group_vote` |
| A lost disk merged from everyone, under a horizon that few watermarks backed | It had learned that horizon, so its own "absent" disagreed with the write that all the others held | A lost member's horizon does not count, as was already so in a salvage | `the_horizon_that_a_lost_disk_has_learned_hides_no_write_from_it` |

With the last rule, `AsBuilt` passed 400,000 histories at f = 1, with no stall.
