# A record that an old rotation voided stalls a rebuild

**Found by** an independent tester, a model, on real processes. It is open, and 0.4.0 has it too.

**How it shows.** A crash on 0.2.0 or 0.3.0 leaves puts of new keys on one member alone. That member is down during a rotation, and returns at the upgrade, at which a second member is out. On an empty disk the second never finishes its merge,
and a replacement stays in "copying". Calls on those keys fail, and so do listings. It takes no liar. `salvage --accept-loss` cured the empty disk, while `revoke` and `rotate` had not ended after 45 s.

**The cause.** The holder agrees with no lower candidate, and nobody may believe or copy its record. So the record is an orphan, and its holder counts as a second lost disk.

No fix was built, since each small one can lose or plant a write.

| Option | Why it fails |
|---|---|
| The holder drops the record | After a restore from before the rotation, the charter can come back before the recovery does. Every saved record would then be dropped |
| Such an orphan counts as absent, and its holder as intact | At that same moment, beside one liar and one lost disk, it can be the last honest copy of a saved write |
| A merge copies the record | A liar could then [plant a thief's](recovery-revives-voided-records.md) |

The second may be safe on a member that knows that its group was not restored, but an unmarked snapshot does not know that.

**The test** is `known_issue_a_record_that_an_old_rotation_has_voided_stalls_a_rebuild`. `a_lone_record_from_before_a_rotation_stalls_no_rebuild` is its control.
