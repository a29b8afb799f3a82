# Two flipped bits in newest segments stopped a group

**Found by** an independent tester, a model.

**How it showed.** One bit flipped in a value on each of two servers, under different keys, and the servers restarted. Both counted as lost disks, and the group waited for a salvage, though each key had three good copies.

**The cause.** The newest segment has no summary, so a record's key and fingerprint came only from its own bytes. Once those failed their checksum, the record could have been any key's. The start dropped its frame and raised the damage flag.

**The fix** is `log/parity.rs`. Each frame with records ends in the exclusive or of their summary entries, and a checksum of those entries and the frame's notes.
A start rebuilds the entry of one bad record from the others, and checks the result. The record is then unreadable, as in a sealed segment, and the replica fetches it by its fingerprint.

Only a frame that is known to have been synced is treated so: another follows it, or a clean stop's mark covers it. A torn commit is still dropped whole, or a power cut would hide good records behind ones that never had a vote.
The parity is encoded as a void value, which every reader of this format passes over. So the format keeps its name, and nothing is migrated.

| Option | Why not |
|---|---|
| Believe the bad record's id | If the id has the bad bit, the true key reads as absent or old |
| Correct one bit by the checksum | Other damage to a value of 1 MB passes for one bit once in 500 times, and the store checks no signatures |
| Repeat every entry in its frame | It would also survive a bad sector among small records, but adds 80 B to each record |

**A wrong guess.** To survive a bad parity, the first draft recomputed it and compared only its checksum, through the header's. With one record, the parity is an entry followed by that entry's CRC, and the CRC of such bytes is a constant.
So a flipped namespace was believed, which `damage_among_the_latest_commits_is_not_read_as_the_end` caught. That comparison now counts only if every other part is sound.

**The tests** are `a_flipped_bit_in_a_record_of_the_newest_segment_costs_only_its_block`, which failed before, and `two_bad_records_of_one_commit_are_not_taken_for_one`.
`an_earlier_copy_of_any_segment_counts_as_damage` needs segments to end at certain commits, so its values are 15 B shorter, which keeps its frames' length. A sealed segment whose summary is bad goes through the same scan.
The tester's script failed on 0.4.0. With the fix it passed three times, and its control once.

**The cost** is 92 B for each commit, and a checksum of 80 B for each record. Its time was not measured.

**Headers** came later. All of a header follows from the frames round it and from its body. So a start rebuilds the header of a synced gap, and takes it if the stored fields or the stored checksum agree.
That needs no new bytes, so it serves the frames of 0.2.0 to 0.4.0 too. `a_flipped_bit_in_the_header_of_a_synced_commit_costs_nothing` failed before. `damage_among_the_latest_commits_is_not_read_as_the_end` now demands
a whole store for a header's bytes, and a report for all others.

**The bitmap** had the same weakness for longer, as a tester, a model, suspected. Only a start read it, so damage could gather on several members until an upgrade. The scrub now reads it in each round, and has a bad one saved anew.
`the_scrub_has_a_damaged_bitmap_replaced` hung before.

## Every bit

Three kinds of flipped bit still cost the disk. A developer, a model, found the second with a test that flips a bit of each byte, and the third by reading.

| The bit was in | Fix | What confirms the guess |
|---|---|---|
| A frame's notes, marks or checkpoint | `log/meta_parity.rs` adds the exclusive or of up to 16 stripes of them. A start tries the difference on each stripe, in steps of half a stripe | The checksum of the notes, for at most 32 guesses |
| The namespace of a block's proofs, which all its records' keys come from | Each of its 64 bits is tried against the part's checksum | The parity of the blocks |
| The value of an open top, whose exact ballot a start needs | The difference of the checksums gives the place of the bit | The record's fingerprint, which the summary or the parity has |

| Option for the notes | Why not |
|---|---|
| A second copy | It doubles every checkpoint |
| Correct one bit by the checksum alone, which would serve old frames too | Other damage to a checkpoint of 100 kB would pass for one bit once in 5,000 times. Unlike a record, a note has no fingerprint |
| Seal the segment at each stop | It helps only after clean stops, and needs room that a full disk lacks |
| Put the parity at the frame's end, and search for it | A writer could plant lookalikes in its values, and each costs a checksum. Now only 33 places are tried |

The new parity is a void value too, so frames with and without it are read by the same code. It costs 28 B for each commit, and a sixteenth of long notes and checkpoints.

**The tests** are `no_flipped_bit_in_the_newest_segment_costs_the_disk`, `a_zeroed_page_of_a_long_note_is_mended_and_two_are_reported` and `a_flipped_bit_in_an_open_top_costs_only_its_value`. Three older ones changed:

- `damage_among_the_latest_commits_is_not_read_as_the_end` now demands a whole store for every byte before the first record.
- `a_flipped_bit_in_the_log_is_harmless_or_reported` demanded over five reports, and single bits no longer give that many. It now also damages 400 bytes at each of the same places.
- `an_earlier_copy_of_any_segment_counts_as_damage` has values that are 5 B shorter, which keeps its frames' length.

**What is left.** A disk still counts as lost if the damage is in several parts of one frame, as a zeroed sector among small records is, in the notes of a frame that 0.5.0 wrote, or in more than one bit of an open top.
After a crash, a flipped bit in the very last commit can't be told from a torn write, so that commit is dropped. `known_issue_a_zeroed_sector_of_the_newest_segment_costs_the_disk` shows the first.

A later attempt is in [the store's unfinished fixes](../unfinished-fixes-of-the-store.md).
