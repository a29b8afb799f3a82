# Lost disks waited beside liars that were merging too

The stage `storm` of the promises found it, on real processes at f = 3. 0.4.0 has it.

## How it showed

After the faults had ended, three honest members of one group went on merging for 85 s, during a rotation. The three liars were merging too, as they do after each new incarnation.
With four voters, a merge needs every member. Liars can stall that by design, but these answer truly for most of each 21 s.

## The causes

The replicas [stopped asking peers that had lied](rebuild-outlasts-a-lie.md). Three more causes are particular to a merge from everyone. Which of them that first run had is not known.

| Cause | Fix | Test |
|---|---|---|
| A lost disk whose watermark an undecided key held below an endorsement waited for a writer, if 2f+1 members were not lost. But the liars never voted, so no writer had a quorum | It waits only if 2f+1 members vote | `a_lost_disk_waits_for_no_writer_while_too_few_vote` |
| A lookup waited only briefly after 2f+1 answers, and others began once 2f+1 had been asked, even where every member was needed. The slowest fell ever further behind | Both count only answers that are enough to judge by. A member whose session ends is asked again | `a_merge_from_everyone_goes_at_the_pace_of_the_slowest` takes 200 lookups. Before, 1,268 did not end it |
| A comparison did not count as progress. So one undecided key let a lost disk go on to its next incarnation, where the comparison began again | It counts | `a_lost_disk_blames_no_writer_while_its_comparison_goes_on` |

All three tests failed before their fixes.

The first wait was there so that f+1 honest watermarks back each horizon. But a key that needs those needs the liars' help whether the lost disk votes or waits, and waiting stops every other key too.
[The model](merge-waits-for-an-endorsement.md) had already passed its checks of safety with no such wait.

`a_merge_must_reach_its_peers_endorsements` demanded that wait beside three peers that do not vote. That half is now `a_merge_from_everyone_must_see_all_that_is_below_their_endorsements`, which demands what safety needs.

## What was left alone

A replica with clients lets a follower open one session in 4 s, after the first eight. A liar's attacks can end more sessions than that, which slows a merge but does not stop it.
