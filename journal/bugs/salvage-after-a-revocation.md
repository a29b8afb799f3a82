# A salvage stalled on a write that one survivor had missed

The list of bugs had it as a lead: a salvage might lose a revoked signer's write if the intact members disagreed.

**How it showed.** One member missed a write and the revocation of its signer, and two others lost their disks. The salvage lost nothing, but never ended. It took no liar.

**Cause.** The revocation was not to blame, since a signature still counts in the eras before it. The laggard took the new era's horizon from the other survivor. Its "absent" then looked like a drop, so no candidate was current.

**Fix.** In a salvage, an intact member's horizon counts only up to its own watermark.

That exposed the loss which the lead had feared. If the signer's credential is gone, the write is an orphan, and a salvage counted any number of orphans' holders as lost. It takes a namespace with over 8,192 writers, and a finished rotation that skipped the key.
A salvage now waits if an intact member gives the write and calls it final. Copying it instead would let one liar replace any value.

**Tests.** `a_salvage_keeps_the_last_copy_of_a_revoked_writers_write` failed before the first change, and `a_salvage_passes_over_no_final_write_whose_credential_is_gone` before the second. Neither costs anything outside a salvage.
