# Rival writes from after an old restore blocked their key again

**Found by** an independent tester, a model, who ran a changed fault test in its old form. No release had it.

**How it showed.** Release 0.4.1 restored a group, a credential left two unfinished writes of one key on two members, and an erased charter then returned and voided it. No call could decide that key, though all four members answered.

**Cause.** [Closing a namespace](../closing-a-namespace.md) keeps erased charters from voiding anything, so the rule that [counts void writes together](erased-charter-voids-saved-writes.md#two-signers) was removed, and its tests were staged on the new kind of restore.
But a recovery of an earlier release closes nothing, and its unfinished writes survive the upgrade.

**Fix.** The rule is back, as `Eras::implies`. It is narrower than in 0.4.1, since it counts neither an erased write nor a record from before 0.4.0.

**Tests.** The seven tests of void writes in `hostile/erased_charters.rs` now run after both kinds of restore. Without the rule, five of them fail. The mutants `earlier-thief-passes-for-a-later-one` and `forgotten-thief-passes-for-a-later-one` are back, and were seen caught. 150 new seeds with `--eras` passed, though none has an old restore of the checked namespace.

**What is left** is what 0.4.1 had. After such a restore, a lone void write blocks its key while a member is down, and the writes of two signers that the charter has forgotten block it with no fault.
A charter from `namespace reopen` outranks the erased one, so the changelog has owners run that once.
