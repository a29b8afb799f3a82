# A resumed rotation kept the thief's key

**Found by** an independent tester, a model.

**How it showed.** `rotate --keep web stolen` was interrupted after it had published its key. The owner then followed the manual for a theft, with `revoke stolen` and `rotate --keep web`.
Both exited with 0, and new writes stayed under the key that the thief had.

**The cause.** `rotate` took itself for a repeat if `--keep` named the charter's members. A revocation takes a credential out of the members, but can't take the key from it.

**The fix.** `Rotator::revoked_holders` names the revoked credentials that were given the current key. A charter voids such a credential from an era above the key's, and any other from an era at or below it.
One that has only had its sessions ended, as by 0.3.0, is still listed as a member, so the servers are asked too. If there is any, the command finishes the old rotation and makes another. Without `--keep`, that one keeps the other members.

| Option that lost | Why |
|---|---|
| Always rotate anew after finishing | It is the simplest, but every resumed rotation would take twice as long |
| Without `--keep`, only warn | The command would still print "rotated" and exit with 0 |
| Rotate until no holder is revoked | Where credentials are renewed more often than a rotation takes, it would never end. So only revocations from before the command count |

**The cost** is one more round to each group, and the second rotation.

## The same kind elsewhere

- `Rotator::finish` took its key from the latest charter. A command that paused after `begin`, while another copy finished that rotation and made its own, reported the other's as its success. The tester saw this by reading. It now fails as overtaken.
- `rotate --disks-restored` with a damaged or missing rotation record printed "rotated to generation 1" and exited with 0, having repeated no revocation. It now refuses, unless `--keep` is given.

## A repeated command locked out a new credential

Two testers killed `rotate --keep A`, ran `share B` and repeated the first command, which rotated twice and locked B out with no word.
An owner who has shared the key with B by mistake gives the very same commands, so keeping B and exiting with 0 would be the first bug again.
A first fix only named B before it went on, which nobody reads in a script. Now the command finishes the rotation, names B and exits with 2. A further run locks B out.
It does not stop if a revoked credential has the key, since the second rotation is then urgent.

**The tests** are in `crates/quorate/tests/commands/rotation/interrupted.rs`, and `a_damaged_rotation_record_does_not_pass_for_mending_a_restore`.

The testers' scripts for the first case showed it on 0.4.0, and then passed three times, as did their controls.
