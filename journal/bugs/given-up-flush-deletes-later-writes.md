# A flush that was given up deletes later writes

**Found by** the independent tester. No release had it, and it needed `--allow-flush`.

**How it showed.** A `FLUSHDB` whose connection had closed went on, and deleted 50 of 50 keys that another connection had since settled and set.

**Cause.** It used the library's plain delete, so it was the only write of a gateway that did not check [its key's cutoffs](../given-up-writes.md).

**Fix.** Each delete checks them and leaves one, like a `DEL`. If one is refused, the flush stops and answers `UNKNOWN`. That adds no round.

**Test.** `a_flush_deletes_no_key_that_was_settled_after_it_began` lost 366 of 3,500 keys without the fix.
