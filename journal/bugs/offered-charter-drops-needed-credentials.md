# An offered charter dropped credentials that restored writes needed

**Found by** an independent tester, a model, by reading. It takes a namespace with over 8,192 writers, and was not shown on real processes.

**How it showed.** A group was restored from copies that were older than a rotation, and was given that rotation's last charter. A key with an unfinished write of a credential that the rotation had left out then timed out, with every member up.

**The cause.** A finished rotation leaves nothing undecided of those whom it shut out, so a crowded replica drops their credentials. The restore had undone that, and no client could check the write's signature.

**The fix.** A replica drops and refuses no such credential while it runs on a copy that has yet to be released, or until the restore's era is complete.

**The cost.** Those credentials keep their room until the next charter, which `rotate --disks-restored` brings. Unmarked copies that pass for a power cut still drop them before `cluster restore` has run.

**The test** is `restored_members_keep_the_credentials_that_their_unfinished_writes_need`, which failed before.
