# `import --from` exited with 0 although its source had gained a key that it can't hold

**Found by** an independent tester, a model, by reading. A test on Valkey then showed it.

**Cause.** The second reading, which checks that the source has not changed, passed over each such key as one that the first had skipped.

**Fix.** If the first reading skipped none, such a key shows that the source was written. Otherwise the import fails anyway.

**Test.** `it_fails_if_the_source_is_written_meanwhile`, with `XADD`.
