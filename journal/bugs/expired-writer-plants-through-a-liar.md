# An expired writer can plant values through a liar

This is partly fixed. [The design of eras](../eras.md#what-is-left) admitted it. A part is shown below to be impossible, and [a second reader](../what-no-design-prevents.md) has moved it to the threat model.

**How it showed.** A liar took a write from a credential that had expired ten minutes before. With one honest member down, a get found it.
So it did for a credential whose sessions alone were ended, as `Owner::revoke` and releases before 0.4.0 do.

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

## The first fix

That argument assumes that the get must end. The fix lets it wait for B. If a signer's credential has ended, a client takes its undecided write only from f+1 holders (`client/ops/signers.rs`).
A saved write has that many honest holders, and a signature decides only whether a write is authentic, never which is current. So no saved write is passed over. Nothing new is stored.

The first form of the fix left replicas as they were, and its test failed once on a busy machine. Repair accepts any batch for which a peer shows a receipt, so a quarter of a second later every member held the write.
A replica now casts no such vote for an ended signer, and the tests give repair time.

| Detail | Why |
|---|---|
| Replicas tell each client of the revocations that no charter lists, up to 4,096 | The liar would not. Each proves itself, so it can't invent one |
| An expiry counts after a minute, by the client's clock | Servers end a busy writer's sessions at slightly different moments, which splits its writes. Repair and other writers need time to finish those |
| The rule ends once a charter voids the signer | That era completes only when every earlier write is decided. It also gives the owner a way to free a key that waits |
| It does not hold under an override | One member may then have a write's last copy |
| A copy counts as a holder | Restores and switches turn accepts into copies, and old disks have many expired signers |

**The cost** was availability, since [an honest writer's unfinished write could block its key](expired-writers-write-blocks-its-key.md). A session of a namespace with unlisted revocations begins with 112 B for each.

**The tests** are `an_expired_writer_plants_nothing_through_a_liar` and `a_writer_whose_sessions_alone_were_ended_plants_nothing_above_the_ceilings`, which failed before, and two beside them for saved writes and for freeing a key.

## The second fix

[Unsettled ballots](../unsettled-ballots.md) replace the minute, and merges now apply the same rule as clients.
`nothing_is_planted_once_the_watermarks_have_passed_a_credentials_end` and `nothing_is_planted_through_a_merging_member` failed before. `a_writer_that_has_just_expired_in_an_idle_namespace_plants_nothing` was expected to fail, and now passes unchanged.

## What is left

In each of these cases a history with at most f faults and no thief gives the same messages, and refusing the write would stall it.

| When a liar can still plant | The honest history that looks the same |
|---|---|
| While an honest member is unsettled from before the end | A took the write just before the end, C promised it, and B died before the watermarks passed it. `a_liar_plants_a_write_until_the_watermarks_pass_a_credentials_end` shows the plant |
| Just after an upgrade | A has an unfinished write of the old release, which recorded no times, and B does not start |
| While another honest member merges too | The two have old or empty disks, and A has the write's last copy. The group can't vote until they agree with A |
| Under an override | A has the last copy of a saved write, which is what the operator has said may be so |
| During `revoke` or `rotate` | This one has a thief, who gave an honest A the write before the end. B is dead. The command must succeed, and it can't pass over a top that may hide a saved write |

A horizon's certificate could shorten the first case for a member that was away, since one peer could then prove to a client that the write is dead. It would need a hurried horizon at each expiry, and was not built. Nor were these.

| Option | Why it was not built |
|---|---|
| Void the ballots whose time is past the expiry, so that the watermark ends the rest | Ballots follow the fastest writer's clock. One wrong clock would lock out every short-lived credential until a new era. Earlier releases may also have saved such ballots |
| Let each replica void the signer some time after T | A saved write that is still undecided then, as in the first history, would block its key until B answers |
| Have the owner sign a charter ahead, with the credential | It would be a rival of every charter that is signed meanwhile |

`Rotator::revoke` and `quorate revoke` void a credential, and with it all whose sessions alone were ended. A rotation voids every credential that it does not keep.
