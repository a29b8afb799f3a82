# Two crashed transactions blocked a reader

**Found by** an independent tester, a model.

**How it showed.** The only writing gateway was killed. One of its transactions had read a key that another had locked. A reader's gets of the first one's keys still timed out 30 s later, although no key had changed.

**The cause.** A get passes an open attempt's lock if the attempt's premises hold. The gets that check them checked no premises themselves, so that checks would end. Any open attempt with premises of its own therefore counted as a change.

**The fix** is `follow_premises`. A reader that has waited 60 ms reads the premises of every open attempt that it comes to, each key once. A committed attempt takes effect at its commit, or just before a premise stops holding.
If all those attempts are open and all their premises hold, none has to precede the get. In a circle they can't all commit, because validations still stop at the second lock.

| Option | Why not |
|---|---|
| Let the nested gets recurse | Calls share an attempt's check, so two that enter a circle at different places would wait for each other. Validations use that check too, and must fail on a circle |
| Pass only locks that change nothing | It fixes the tester's case, and not two transactions that both write |
| Follow at once | Every get that meets a live transaction on a hot key would make its own reads |

Writers need none of this, since they abort the attempt. Snapshots use the same get. A backup judges premises within its own copy, and had no such limit.

**The tests** are `no_reader_waits_for_crashed_transactions_that_read_each_others_keys`, which failed before, and `no_reader_passes_a_transaction_that_must_precede_an_overtaken_one`.
The tester's script failed on 0.4.0. With the fix it passed three times, and its control once.

**The cost.** Such a get takes over 60 ms until a writer has come. One that must wait makes these reads again whenever its wait has doubled. [A reader still waits](reader-waits-for-a-half-locked-transaction.md#what-is-left) if a premise really has changed.
