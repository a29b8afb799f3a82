# A restore or an import from Redis succeeded beside a writer

**Found by** a model that listed the manual's warnings.

**How it showed.** An application wrote while `restore` ran, or while `import --from` read its Redis. The result mixed two times, and the command exited with 0.

**The cause.** Only the manual kept writers out.

**The fix.** Neither command can stop a writer, so each now checks. A restore that does not merge ends with a scan, which must give just the backup's entries (`bulk/present.rs`).
An import reads its source a second time, and compares fingerprints (`import/reread.rs`). Both allow for keys that have expired. A change that is undone before the check does not show.

The first form of the import's check read Redis's count of unsaved changes. A save resets that, and it also counts other databases, whose writers need not stop.

**What is left.** An import deletes no key, so a second run does not bring the deletes since the first. The error says to begin again in an empty namespace.

**The tests** are `a_restore_fails_if_an_application_writes_meanwhile` and `it_fails_if_the_source_is_written_meanwhile`, which failed before.

**The cost.** A restore reads the namespace and the backup once more. An import reads its source twice, and keeps 24 B for each key.
