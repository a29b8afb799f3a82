# An expired writer can plant values through a liar

This is open. [The design of eras](../eras.md#what-is-left) admitted it. A part is shown below to be impossible. The rest is not, and its fixes were weighed only on paper.

**How it shows.** In `known_issue_an_expired_writer_plants_a_write_through_a_liar`, a liar takes a write from a credential that expired ten minutes ago. With one honest member down, a get finds it.
`a_revoked_writer_plants_nothing_through_a_replica_that_was_cut_off` shows the same for a credential whose sessions alone were ended, as `Owner::revoke` and releases before 0.4.0 do.

**The cause.** All three end sessions at honest servers. Only a charter voids signatures, and only the owner can sign one.

## What is impossible

Take members A to D, and a credential that ends at time T. A get just after T hears from A, C and D. B is silent.

| | First history | Second history |
|---|---|---|
| The write | Was saved just before T, by A, B and D | Was signed after T, with the same bytes |
| A | Is honest, and shows it | Lies, and shows it |
| C | Missed it | Never saw it |
| D | Lies, and hides it | Is honest |

The get has the same messages in both. It must return the write in the first, so it does in the second. Waiting for B is no way out, since in a third history B is the liar and never answers.
So while a write is saved by one round of votes, no expiry or single message ends a signature's force. Some later step of a quorum must, and until then one write of each key can be planted.

## What is not shown to be impossible

That step need not wait for the owner, as it does now.

| Option | Why it was not built |
|---|---|
| Void the ballots whose time is past the expiry, so that the watermark ends the rest | Ballots follow the fastest writer's clock. One wrong clock would lock out every short-lived credential until a new era. Earlier releases may also have saved such ballots |
| Let each replica void the signer some time after T | A saved write that is still undecided then, as in the first history, would block its key until B answers |
| Have 2f+1 members certify their ceilings after T, and void what is above | It looks sound, and is the one to try. It needs a new stored certificate, and a bound on the ceilings that the thief signs for a liar |
| Have the owner sign a charter ahead, with the credential | It would be a rival of every charter that is signed meanwhile |

`Rotator::revoke` and `quorate revoke` void a credential, and with it all whose sessions alone were ended. A rotation voids every credential that it does not keep.
