# A rival charter and a liar lost a saved write

The author of the hostile tests found it before the new core was released.

**How it showed.** Two honest members and a liar saved a write. The owner then signed a second charter for that era, which left the writer out. During a change of the map, a member that lost its disk voted again without the write.

**Cause.** So that no owner could stall a change, a merge in one ignored whatever the latest charter ruled out. The only honest holder then counted as holding nothing.

## The options

A merge sees one member with a write that it may not copy, two with none, and one that is silent. The holder may be honest and the write saved. Or the holder may be a liar, which needs no thief, since a rotated namespace's charter rules out any made-up key.

| Option | Why, or why not |
|---|---|
| Wait | One owner stalls a change for all |
| Copy the write | A liar then hides an honest owner's saved write under its own |
| Copy what f+1 members hold | Merges did already. A saved write may have one holder among 2f+1 answers |
| Leave that namespace unmerged on the newcomers | A liar and one slow member could then take any rotated namespace out of a drain, until a salvage. The next change would stall on that namespace, and rebuilds would not copy it |
| **Let the holder prove that the owner once allowed the signer** | Chosen. Only signed evidence tells the two cases apart |

**Fix.** Nothing is ignored any more. A replica whose new charter voids a known writer in an era that the old one had begun keeps the old one as a *warrant*, which is a fact. Merges copy writes and ceilings that a warrant covers.
Rival charters of one edition are ordered by their signatures, or a member could keep the loser for ever and never make the warrant. A warrant is kept only if the latest charter contradicts it. Quorate's tools void a signer only from a new era on, so nothing changes for their namespaces, whatever liars replay.

**Tests.** `in_a_change_a_rival_charter_and_a_liar_make_no_merge_pass_over_a_saved_write` failed before. It now also demands that the member holds the write and votes. `rival_charters_of_one_edition_stop_no_merge` and `an_earlier_charter_warrants_no_write_of_a_later_era` have mutants.

**Cost.** Each new charter is compared with the last for every known writer. A hostile owner can make a replica keep about 4 MB of warrants.

**What is left.** No write is lost, but a merge can still wait for an owner that disowns more than 64 writers at once, raises `records_from`, or voids a writer in a recovery's era. The operator then evicts that namespace, as for one that fills the room for credentials.
