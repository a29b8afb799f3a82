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

**A third attempt** did without the writer. A lookup called an old record decided if it was current and f+1 voters held it, which is one more condition in `rules/pass.rs`. The era in the test above then completed.
But seeds 34 and 81, of the first 82, failed the check `Chosen`, since a record that one honest member had accepted became final. It was taken out.

No rule that only counts holders can work. Let A and D show the record, C lack it, and B be silent. If D lies, then B, C and D can meanwhile give an update the older value as its decided parent, or show A that its record was never chosen.
Only new promises from 2f+1 members exclude that, and those come with a write. So each such key takes one, and only their rate can improve. The tester's script was not run again.

**The test** of the rule is `only_new_keys_at_more_than_f_members_are_headway`. Only the tester's script has the whole case.
