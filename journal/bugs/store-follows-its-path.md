# A store wrote into a volume that was mounted late

An independent tester, a model, found this by following the manual's row for a replica that starts before its volume is mounted.

The replica began to rebuild in the empty mount point. When the volume was mounted over that, its next segments went into the real store, which then
refused to start until they were moved out. The store locked and synced a handle of its directory, but made, renamed and removed files by path.

Every file is now reached through the handle (`files.rs`), so the store stays in the directory that it opened.

The converse had been seen too: a replica whose directory was deleted went on voting, on files that no start could find again. Each commit now checks that
the format file still has a name, at the cost of one `fstat`, and fails if not.

Exiting as soon as the path leads elsewhere was rejected. A check leaves a gap before the next write, and a renamed directory does no harm.

The tests are in `crates/quorate-store/tests/conformance/moved.rs`.
