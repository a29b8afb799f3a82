# Repeating an erased revocation made saved keys unreadable for good

**Found by** an independent tester, a model. 0.4.0 has it too. 0.4.1 fixed most of it as below, and 0.5.0 the rest.

**How it showed.** A restore erased a revocation or a rotation, and the credential that it had shut out wrote again. After `rotate --disks-restored`, every call on some keys timed out, although all servers voted.
That took only a gateway that was still writing. With one server down and then another wiped, it hit 50 of 50 confirmed writes.

**The cause.** The command delivered the erased charter, which voids its signer from an era below the restore's. So writes that honest members had taken became void after the fact.
One that two of four members held was not authentic, and nothing older was current.

**The fix** has three parts.

1. The owner [signs the charter anew](../repeating-erased-charters.md), from a new era. The same holds for a plan that a killed `revoke` left in the register before a salvage.
2. Others can still deliver the old one. So in an era up to the last recovery's, a client believes a void signer if f+1 members show tops that it signed in that era. One of them is honest, so the charter was not in force. This also frees keys that are stuck already.
3. A member that hears of a recovery from anybody but the operator takes no write of that namespace until it has listed 2f peers' facts again.

The tester suggested the first two. The second alone is unsafe: a thief shows a recovery to a member that has missed the whole revocation, and that member and f liars make f+1.
The third part closes that. The operator is exempt, since it offers the charter first.

Counting only the holders of one write lost too. Two rival writes of one gateway can have one holder each.

**The cost.** After a recovery that the operator did not bring it, a member refuses the namespace's writes for a round trip to its peers, and for as long as it reaches fewer than 2f of them.

**The tests** are `no_command_voids_what_was_signed_since_the_restore`, `a_write_that_two_members_took_before_its_signers_charter_returned_is_finished`, and the two that begin with `a_member_that_hears_of_a_recovery`. All four failed before the fix.

## Two signers

That fix left a key stuck if two different void signers each had a write of it on f members or fewer. Believing any f+1 void tops together would let a liar put an earlier thief's write in the place of one.

But charters only add to each other. An honest member that took a void write lacked the charter that voids its signer, and so every later one. So a void top now also counts for each signer that was voided no earlier (`Charter::has_outlasted`).
Of f+1 void tops of one era, the one whose signer was voided last is always believed.

A rotation used to forget whom it had left out, after which every unlisted key seemed void from that rotation, an earlier thief's too. Such a signer gains nothing from the rule. A charter now remembers whom its last rotation left out, at 37 B each.

The two tests that begin with `rival_writes_of_two_signers`, and `of_two_void_signers_only_the_one_that_was_revoked_later_is_believed`, failed before.

## What 0.4.1 left

| Case | Why |
|---|---|
| One such write on one member, while another is down | The members that answer show what they would if a liar showed a revoked thief's write, which must never be believed. It may also hide a saved write |
| Two signers that the charter has forgotten. That takes a restore across two rotations, or a charter of 0.4.0 or with over 8,192 entries | The charter has the same bytes if one of them was left out before the copies were made, and its holder lies. Remembering every rotation would narrow it, and was not built, since it fills the room that revocations need |
| Two writes from the eras of two different recoveries | A charter may have been in force in one era and not in the other. No test shows it |

## The fix of 0.5.0

A restored group now [serves nobody until the owner has signed a charter](../closing-a-namespace.md) that outranks every erased one. So no charter voids a write after an honest member has taken it. Part 3 and the rule for two signers are gone.
The tests of `hostile/erased_charters.rs` keep their scenarios, and the two known issues pass. `writes_from_after_two_recoveries_block_no_key_when_a_charter_returns` covers the third case.

A namespace that an earlier release restored is exposed to these three cases, and to rival writes of a void signer, until its owner signs any charter.
