# An audit blamed honest servers after a restore

**Found by** an independent tester of upgrades and restores, a model.

**How it showed.** Each server rebooted once after its disk was copied, and a client logged certificates. All disks were then restored, or lost and salvaged. `audit` wrote four proofs, and `verify` said that each server had lied.

**Cause.** A vote and a testimony named the incarnation only by its number. When a whole group forgets its later incarnations, each member takes the same number again, and truthfully denies what it voted for.

**The fix.** An incarnation has a *tag*, which is 32 bits of the hash of its number and random nonce. A vote's Merkle path ends with the tag's digest, under a hash domain of its own, and a testimony has the tag in place of the number.
A denial is a proof only if the two match.

No message changes its form. A client of 0.2.0 takes the last sibling for any other. Its `audit` compares the tag with a number, and so excuses every new server. A vote of 0.2.0 names no tag, so it proves nothing any more,
and proofs that 0.2.0 wrote no longer verify. Two incarnations share a tag once in four billion times.

**Cost.** 24 B in each vote, and three hashes for each signature.

**Test.** `hostile/audits.rs` has a replica testify under a repeated number. The mutant `audit-by-any-incarnation` brings the bug back. The lab's `hollow-votes` liar is still convicted on real processes.

**Rejected.**

- **Signing the nonce in the vote's statement.** Clients of 0.2.0 would refuse every vote.
- **A new testimony with the whole nonce.** It needs a new request, reply and format of proof, for a chance that is already negligible.
