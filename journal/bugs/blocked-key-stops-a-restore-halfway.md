# A blocked key stopped an overwriting restore between its deletes and its puts

An independent tester, a model, found this.

**How it showed.** A put reached one server, all crashed, and three returned a minute after the credential had expired. `restore --overwrite` deleted 687 of 2,000 newer keys in one run and 1,394 in another, failed, and restored nothing.
`status` asked for a writer, though one was connected.

**The cause.** [Such a write blocks its key](expired-writers-write-blocks-its-key.md). The restore deleted as it scanned, and the scan failed at that key.

**The fix.** If the unfinished writes could not be ended, the restore first scans without deleting. If that fails, it exits with 3, has changed no key, and names `revoke`.
`status` names that remedy too. Neither can say which credential it is, since a replica reports only the key.

| Option | Why it lost |
|---|---|
| Put first, so that the put frees the key | It was built on a wrong guess. In the test and in three runs of the tester's script, the put of that key timed out too, and left a mix of two times |
| Collect the names, and then delete | Memory would grow with the names |
| Refuse whenever the watermark is stuck | The restore's own deletes and puts may remove another cause |

**The cost** is one more scan, only while the watermark is stuck. A fault that begins during the deletes can still stop them, and a second run goes on. The tester's script still fails, since it also wants the key to be readable.

**The test** is `an_overwriting_restore_changes_nothing_until_a_blocked_key_is_freed`.
