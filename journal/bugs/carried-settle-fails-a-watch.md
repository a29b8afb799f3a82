# A settle that a transaction carried failed a watch of its key

**Found by** an independent tester, a model. 133 of 135 `EXEC`s answered null, although nobody wrote the watched key. That only causes needless retries.

**The cause.** In a crowd, a transaction or script takes along the commands just ahead of it. A `SETTLE` among them raises the cutoff in the key's annotation.
A declared transaction gave any key whose annotation had changed a new stamp, where a settle by itself keeps the stamp.

**The fix.** A change has the flag `keeps_stamp`, which a declared transaction sets if it leaves the content as it was and has not marked the key as written. So only a caller's write changes a stamp.
Among the members of one attempt, a stamp is kept only if all of them keep it.

**Tests.** `an_annotation_alone_fails_no_watch_and_hides_no_write` and `a_settle_that_a_transaction_carries_fails_no_watch` failed before. The mutant is `annotation-hides-a-write`.
