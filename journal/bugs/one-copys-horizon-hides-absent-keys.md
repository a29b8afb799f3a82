# After a restore, no absent key could be read or created

**Found by** the simulator, in seeds 10006044, 10041702 and 10051307 with `--eras`, at f9761dba. A group had been restored, and one member was dead or silent. Every get and update of an absent key ran into its deadline.

**Cause.** A client takes a key for absent only under a horizon that f+1 members show, so that no liar can fail every watch. A true horizon spreads by its certificate. But a restore voids the certificates, and each disk keeps the ripe ballot and the clock of its own copy.
If the newest copy heard of the restore before it reached its peers, it stayed alone with them. A later ripe ballot takes all members and a whole grace, which is a day.

**Fix.** A client counts every member as showing at least the restore's floor and its time. No copy can have kept a higher ballot, nor a later clock unless clocks were wrong.
A higher horizon mostly makes a client say less: a watch fails, or an outcome is unknown. So this gives a liar no wrong answer. It can fail only a watch from before the floor, and hide only the outcome of a transaction that had expired before the restore.
By a second reading, it also ended a doubt (`Doubts::may_replace`), even in a group that was not restored. An update that kept an absent key could then leave its client's unknown write from below the floor alive.
Since 0.5.0 only a horizon above the floor ends one, which `a_doubt_outlasts_a_full_table_until_a_ripe_horizon_passes_it` tests.

| Option that lost | Why |
|---|---|
| Set every member's ripe ballot to the floor | Keys would be dropped without their grace |
| Take one peer's word up to the floor | The same, at a liar's wish |
| Allow only the ballot | The first fix. In 10051307 the clock was the part that one member had alone |

**A clock behind the copy.** Peers did not count that member either, once a later ballot was ripe and until their own horizon had its clock. So beside f faulty members, a server whose clock was behind the time of the copy held its watermark back until then.
Counting such a peer would let a replica show a key as absent under too early a clock, and a resolve could then miss a commit. So the replica takes the clock instead, on one peer's word, as far as both the restore's era and a writer's ceiling date it.
That is no more than clients already allow every member. It hastens no drop, since a drop also waits for the present clocks of 2f+1 members.
Setting every horizon's clock to the restore's time would be shorter. But a horizon could then pass every time that a writer has signed, which the simulator rightly checks.

**Tests.** The schedule `one-copy-has-a-ripe-horizon` fails without the fix, which the mutant `horizon-of-a-copy-needs-backers` undoes. `a_clock_behind_a_restored_copys_holds_no_watermark_back` was expected to fail, and the mutant `copys-clock-has-no-limit` breaks its bound.

**Cost.** A look at the namespace's restores for each absent key, or for each run of them in a lookup.
