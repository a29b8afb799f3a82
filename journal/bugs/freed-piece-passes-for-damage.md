# A read of a freed piece passed for damage

**Found by** an independent tester, a model, in unreleased code. In one of twelve runs that compacted in pieces, a replica logged "a record is unreadable ... bad checksum".

**The cause.** Readers hold no lock over I/O, and relied on a segment's file staying unchanged while they held it. Compaction in pieces punches a hole over the records that it has moved, so a reader that had just found one read zeros.

| Reader | What it did |
|---|---|
| Reads of a key, the scrub, and the scan for dead tops | It logged the error, and marked the segment as having a bad block. No record was hidden, since the index had moved on |
| The listing of open tops, as a replica starts | It failed as if the whole store were damaged. This was found by reading |
| The second try of an unreadable record | Nothing wrong, since no hole passes a current record |
| Reads of summaries and id lists | Nothing wrong, since they lie after the frames |

**The fix.** A segment notes how far it is freed, before it punches the hole. A failed read before that point is no damage, and the key is looked up again. Open tops are listed again if the point has moved since their listing.

Ignoring every failed read of a superseded record would be shorter, but a file with real damage could then be reused as the spare. Making compaction wait for readers would let one slow read stop deletes on a full disk.

**The cost** is one atomic load on a failed read.

**Tests.** The two tests of `log::races` free the space between the look-up and the read.
