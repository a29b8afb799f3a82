# A backup held a transaction that later aborted

**Found by** a model that reread a flaky test of incremental copies, which never landed. In 7 of 80 runs a copy had a transaction's new values, although the test held its commit back.
The guess was that the commit had reached one server. Only the test's set-up was changed.

**How it showed.** `a_copy_gives_up_an_undecided_commit_that_loses_to_an_abort` lets a commit reach one server. A reader's copy reads it, that server stops, and another writer aborts the transaction.
The copy had both new values, which no key ever held. So the suspicion was right.

**The cause** is that of [the refused write](copy-holds-a-refused-write.md). A copy took undecided writes, and a status record is a key like any other.

**The fix** is the same too, and needed no more code. The copy follows its undecided writes before it reads any intent by its status records. With that step left out, five of six runs had the new values. With it, none of 20 did.
The other reads of a status record for a copy, in `composite/cut.rs`, are gets, which end only with decided writes. The listing and the change stream peek only to learn a map, and use no result.

**A wrong guess.** The first test only dropped the transaction's client, and let the servers repair each other. It failed with the fix too, since the commit really took effect. It now shuts out both, and checks the abort.

**What is left.** If the owner has crashed and no writer connects within the command's timeout, a reader's copy keeps the commit, and a later writer may abort it. At f = 1, say that A shows the commit, B is silent, and C and D lack it.
Either only A has it, or A, B and the liar C voted for it, and its caller was told that it was saved. The reader gets the same messages in both histories, and can't write. So it must keep the commit, or give no copy.
