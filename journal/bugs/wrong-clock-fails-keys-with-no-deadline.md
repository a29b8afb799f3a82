# A wrong clock failed listings and gets, although no key had a deadline

**Found by** an independent tester, a model, in 0.5.0. With a clock 5 s fast, every listing failed once a transaction had aborted. Beside another caller's pipeline, 28% of the `GET`s failed.

**Cause.** Two deadlines that are no key's were judged by the clock. A receipt has one, and a listing reads every record before it skips the hidden ones. The intents of an attempt with many unlocked keys name the deadline 0, which stands for "wait for the decision".

**Fix.** A get judges no deadline of a record outside the applications' space. At an open intent it reads no clock for the deadline 0.

**The same kind.** An intent also names the earliest deadline among its attempt's other keys, and a get failed on that too. If the clocks disagree, a get now waits for the attempt's decision. It fails only if the version that it then finds has a deadline.

**Cost.** A listing no longer deletes a receipt that has expired. The replicas drop it.

**Tests.** `a_wrong_clock_fails_no_read_of_a_receipt` and `a_wrong_clock_fails_no_get_that_meets_an_intent_on_a_key_with_no_deadline`.
