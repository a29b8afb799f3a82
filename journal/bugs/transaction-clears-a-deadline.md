# A transaction's set made an expiring key last for ever

An independent tester of drivers, a model, raised a counter that had a lifetime with `tx.get` and `tx.set`. The key never expired, although `update` keeps the deadline.

`set` always wrote a plain string, and a transaction had no way to see or keep a deadline. It now keeps the deadline of a key that the run has read, as an update does. A key that was not read has none afterwards, as after a put.
The commit already compares the whole content that was read, so the deadline that is kept is the current one.

Always keeping the deadline was rejected, since a blind write would then have to read its key. The test is `a_transaction_keeps_the_deadline_of_a_key_that_it_has_read`. The fix costs nothing.
