# A horizon outlived its proof

**Found by** independent testers, who were models, on real processes of 0.4.0.

## How it showed

Each case followed a change of the map, during which one member alone had learned the old group's last horizon.

- With one server down, half of the gets of dropped keys failed, and as many writes of new ones.
- Two old disks never merged.
- A group that rebooted just after another was removed never voted again. That took no other fault.

## The cause

A peer counts only once the replica has its horizon, from f+1 members or from a certificate. A certificate named its *scope*, which is its group and slots, only by a digest. After a change nobody knew what that stood for.
Joined sets also kept the certificates of only one part. So a horizon with at most f holders could not spread, and its holders counted for nobody.

## The fix

A certificate carries its scope, on the wire and on disk. A set keeps the best ones for each of its slots, up to 48. One that covers the set raises its horizon, and one that covers a part gives that part a head start.
A horizon that every slot has becomes the set's own, so members agree however they came by it.

## Why that is safe

A replica believes a certificate whose signatures hold only if its members were once a group. There are three ways to know that.

1. Its map has those members.
2. It holds another certificate of those members, which it took by one of these rules.
3. f+1 of the signers are members of one group of its map. One of them is honest, and signs only for a scope that a map gave it.

In the first two cases, f+1 of the 2f+1 signers are honest. So in each case an honest server has signed the scope's digest, and the slots are true too.
The certificate is then one that the old group itself would have taken. What it says of those slots stays true until a restore, which voids it as before.

This counts on at most f faulty members of the old group, for as long as their keys exist. The threat model already says that of retired servers.

| Option | Why not |
|---|---|
| Check the earlier scopes that the replica itself has had | A newcomer or a lost disk has had none, and joined sets had lost the certificate itself |
| Send the signed map with each certificate | A map is far larger than a report, and every group that ever existed could then sign |
| Let such a member count without its horizon | A key that it has dropped and one other member holds would have no current candidate |

## Stored data

Ledgers are unchanged. The certificates have a new note. One of 0.4.0 is read with its scope from the map on the same disk, and is deleted when its successor is written.
If that map no longer has the scope, the horizon stays and spreads by f+1 members, as it did.

## Tests

The tests are in `tests/register/passes/scopes.rs`, and the mutants in `mutants/scopes.toml`. They need the new format, so they were not run before the fix. `the_certificates_of_a_released_store_are_still_passed_on` tests the old note.
A test had demanded that a horizon from before a swap be refused once the change had ended. It is now `a_horizon_from_before_a_swap_is_taken_during_the_change_and_after_it`.

The directed schedules pass, as do the seeds 0 to 1999, 7000000 to 7000999, and 7100000 to 7100499 with `--eras`. That is too few to show that the stalls are rarer.
The script of the first case failed on 0.4.0 and passed three times. That of the third failed at its first reboot, and twice passed all 70. That of the second no longer gets to its merge, with or without its trigger, because its old disks are now taken for restored ones.

## A restart still lost the proof

An independent tester, a model, restarted the only holder during or after the change, and the stall was back. A new set inherited the certificates in memory, but the commit that deleted the old set's notes stored only its ledger.
A set now stores the certificates that it starts with, which costs one note for each namespace at a start. The test is `a_horizons_certificate_is_still_on_disk_after_a_change_of_the_map`. Its first version stopped before the switch, where no set is replaced yet.

## Cost

A certificate grows by 512 bytes, and 36 for each member.

## Signers that nobody else knew

The three rules left a case. If a whole group is replaced or drained, and one successor alone has any certificate of it, the others can't tell those signers from a liar's invention.
The schedule `horizon-of-a-group-that-has-left` shows it with no liar: a lost disk then never merged.

So there is a fourth rule. A replica believes a scope that a map of the operator's gave to those members, with at least those slots. When a map ends a layout, the replica keeps the one before as a fact (`sync/former.rs`).
Every merge lists facts first, so whoever can hold a certificate also has the map behind it, and can pass on both.

| Option | Why not |
|---|---|
| Remember former groups without their maps, and believe f+1 members | Those members can lose their disks one after another, just as the holders of the horizon can |
| Have the present group endorse any horizon that a member shows | That takes 2f+1 voters, and the stall may leave none. The ripe part would rest on one member's word |
| Send the map with each certificate | A page has up to 256 reports, and a map takes over 8 kB |
| Keep every map for ever | The keys of servers that died years ago could then still sign, and each map lists all earlier ones |

A map is kept for 64 epochs, which is about 21 changes, at 9 kB each for a small cluster. A group has nearly always made a later horizon by then.
A forgery takes 2f+1 keys of one former group, and a liar in the present one. It could cut a grace short. It could lose no live write, since a replica drops only below its own watermark, and by the present clocks.

`mutants/successors.toml` breaks each part of the rule. `tests/hostile/successors.rs` has the tests of keeping and forging such maps.

## What is left

A horizon with at most f holders still can't spread if 0.4.0 had already lost its scope, or if its group left more than 64 epochs ago and none of the first three rules applies.
Those holders count again once a later horizon has passed theirs. If a merge needs them sooner, `status` now names them with the cause `unverified`, and `declare` ends the wait. It used to say only that repair waited for them.
