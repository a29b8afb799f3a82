# A liar's listing kept a voter from comparing its keys

**Found by** the simulator, in `--eras` seed 932 on 085057d5. After a restore, one member called no key final for 130 s, and `status` said `comparing`, with 4,696 keys.

**The cause.** A comparison took its next page only when no other key was waiting for a first lookup. A liar listed 64 invented keys in each page, and kept opening new sessions, which ends the rest that vain keys cost it.
Lookups had one key each in that run, and did eight a second, so that queue never emptied. With the real 512 keys it would take a slow or distant group. Nothing was wrong or lost, but the member's watermark stood still.

**The fix.** A voter's comparison also goes on while it has fewer keys waiting than its peers have. With no such keys it runs exactly as before. A merge still waits, since it has to settle those keys anyway.

| Option that lost | Why |
|---|---|
| Ask a peer with many vain keys for no page until the queue is empty. It was built | The seed passed, but the test below did not, since a new connection forgot the peer's record. Kept for longer, it would let one hostile namespace hold up an honest peer's listings of the others |
| Rest a peer whose hints all come to nothing, as is done if they stay | An honest peer with many unchosen writes would lose its hints each time, and never be listed to the end |
| Refuse a page that is larger than was asked for | A liar can raise the size that is asked for eightfold, which is enough here |

**What is left.** Its keys still wait behind the liar's, of which there can be 65,536, or 128 lookups.

**The test** is `a_liar_that_lists_faster_than_a_voter_looks_up_does_not_starve_its_comparison`, which failed before. The seed passes too, but its liar now draws other attacks, so that proves nothing.
