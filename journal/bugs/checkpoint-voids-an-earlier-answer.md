# A get said "absent" while a restore was being repaired

An independent tester of the fixes to rotation, a model, found it. Release 0.2.0 has it too.

After a restore, a gateway was paused with gets in flight while `rotate --disks-restored` passed their keys. A fifth of them said that the key was absent, and the next get found it.

The replicas had answered with the old record before it was carried. Their checkpoints came next in the same sessions, and the client applied those to the earlier answers. A void record stands for an absent key only in
an answer that was given after the carry had ended.

A read or a prepare that holds a void record now begins again if the checkpoints say "carried", and those from before it asked did not. It costs one more round for a key with a leftover record.

We rejected starting every round again at each new checkpoint, since a liar could send those without end. Keeping each answer's own checkpoint does not work either: the usual holder of a leftover record is a member that has none.

The schedules `get-before-a-repair` and `comparison-before-a-repair` show it, and the mutant is `checkpoint-voids-earlier-answers`.
