# `revoke` gave up on a group that was working through a backlog

**Found by** an independent tester, a model. The failure is fixed, but the command is still slow there.

**How it showed.** One member had missed 300,000 writes of 0.3.0, and another stayed down after the upgrade. `revoke` exited with 3 after a minute, saying that it waited for a writer, although one was connected.

**The cause.** An old record says nothing of whether it was saved. Two holders of three look just like an unfinished write, so a writer must repeat each such key before an era can complete. That went on at about 2,000 keys a second, and the command had a fixed minute.

**The fix** is `rotation/headway.rs`. The minute now counts from the last time that more than f members of the group had each moved on to another key.

| Option that lost | Why |
|---|---|
| Call an old record decided on f+1 holders | A thief and a liar could then plant one, which is what a revocation must rule out |
| Let offers run faster | Their rate is what bounds the work that a liar can cause a gateway |

**What is left.** The command takes as long as those writes do. In the tester's script, on three crowded cores, it succeeded after 508 s, and the script allows 45. The thief's sessions end at once, as before.

**A second attempt** guessed that the client's bounds on offers were the cause. A trial build ran 512 of each member's at once, with no limit on their rate and room for 262,144.
It took 144 s where the plain build took 222 s, in one run each on three busy cores. That is far from 45 s, and those bounds keep [offers from stalling a gateway](offers-after-a-restore-stall-a-gateway.md), so it was not kept.
The replicas' bound on hints and their pauses between offers were not varied. `known_issue_a_revocation_waits_until_a_writer_repeats_each_record_that_a_member_missed` shows the cause.

**The test** of the rule is `only_new_keys_at_more_than_f_members_are_headway`. Only the tester's script has the whole case.
