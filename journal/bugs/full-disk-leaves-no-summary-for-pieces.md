# Deletes stalled on a full disk whose segments had no summary

**Found by** CI. `scattered_deletes_go_on_with_no_room_to_move_a_whole_segment` hung in about one run in ten on overloaded cores, on 0.4.1's store too.

**Cause.** A segment that there is no room to move whole is moved in pieces, but only if it has a summary. Summaries are written only in free space, so a segment that is sealed on a full disk has none.
If compaction came early, it moved the old segments while they had little garbage, and gained less than a segment. All that were left had no summary and too many records, and deletes then used the reserve up.

**Fix.** Before a move in pieces, compaction writes the missing summary from its own part of the reserve.

**Test.** The same test, unchanged. It was run twelve at a time on four busy cores, where it usually takes half a second. Before, 53 of 500 runs had not ended after 12 s. Afterwards all of 500 had. One of 300 more had not ended after 8 s, which was not traced.
