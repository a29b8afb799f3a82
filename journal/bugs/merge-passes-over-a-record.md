# A merge passes over a record whose credential was lost

## Found

The journal had admitted it, and an independent tester, a model, showed it with one liar and one harmed disk at a time. A new writer's put reached one server, which then lost
the credential to a flipped bit. A peer's later merge passed over that record, counted the server, and never got the saved write beneath it. The key read as absent.

## Cause

There were three.

1. A replica whose commits fail answered a probe without having saved the writer's credential. So a record could exist whose credential had one copy. 0.1.0 did not wait for the credential at all.
2. A record that nobody can check, now called an orphan, outranked the saved record that the damaged replica's own merge brought. It also superseded proposals, and earned votes for lower writes.
3. A merge that had no room for a decree went back for it, met the ceiling and proposals first, passed over them, and counted the pass. This was a tester's lead, and the test below confirmed it.

## Fix

1. The probe is refused as a full disk. Every write was refused in that state anyway.
2. A lost disk's first merge brings back every credential that a saved record needs. Any later merge replaces what is still an orphan with a peer's lower record. An orphan supersedes no proposal, and a write
   or accept that only an orphan outranks is refused. Bookmarks stay before a record that was passed over, so the next merge looks at it again.
3. A pass that goes back for a skipped fact is no merge. The next one is.

| Rejected | Why |
|---|---|
| Not counting a peer that gives a record which can't be checked | An owner can have replicas drop a credential with one decree, and admit its holder again with the next. That would block every merge, for all namespaces, for ever |
| Scanning a damaged store for orphans, and discarding them | The store discards only unreadable records, and not durably. Replacing a record is durable, and needs no scan |
| Replacing an orphan while voting | A reader that knows the credential may have counted this replica as a holder |

## What is left

- A server that 0.2.0 left voting with an orphan over a saved write replaces it only in its next merge. Until then it is one copy short for that key.
- A merge still passes over a proposal or ceiling whose signer its own decree does not admit. That takes two signed decrees for one generation, of which the higher takes a member off.
  Such a decree also makes merges pass over that member's saved records, so the proposal is a small part of what the owner has then thrown away. An owner that signs such rivals is outside the brief's threat model, and harms only its own namespace, so this stays a limit.
  An honest owner's decrees can be rivals only after a restore, [beside release 0.2.0](forgotten-decree-undoes-a-rotation.md). We looked for a fix again, and each of these is worse than the bug.

| Rejected | Why |
|---|---|
| Keeping the proposal or ceiling | A follower can't tell a rival decree's writer from a thief who was properly dropped. The thief and one liar could then use up the ballots, or make the replica's promises count for nothing, after every rotation |
| Keeping what f+1 peers list | Of the 2f+1 that a merge counts, only one need be an honest acceptor |
| Not counting the peer | That owner could block every merge, for all namespaces |
| Showing the peer the higher decree, and counting it once it has dropped the proposal | The proposal is then gone from both, and the hole is the same |
| Abstaining from that namespace's updates only | It is sound if it is stored, and passed on to every later merge. But a thief and a liar could then take a replica out of a namespace until its next rotation, with no rival decree at all |

## A stall that the first fix left

A replica that did not vote refused to hand over an orphan, since its merge might still bring the credential. When a whole group had rebooted, two such replicas each waited for the other's record, for ever.
The credential comes with a peer's facts and not with its records, so a replica now refuses only until it has listed the facts of every peer.
`orphans_stall_no_merge_from_every_member` failed before that.

## Tests

All of these failed before the fix: `a_probe_is_refused_while_its_writers_credential_cannot_be_saved`, `a_saved_write_replaces_an_orphan_for_good`, `an_orphan_supersedes_no_proposal`, `no_vote_rests_on_an_orphan`,
`a_merge_that_had_no_room_for_a_charter_takes_the_writes_that_it_admits`, and on real processes `a_saved_write_outlives_a_record_whose_credential_is_lost`. No test runs 0.1.0 itself: they
build the store that it could leave.

## Why the simulator missed it

Its few writers' credentials reach every disk long before damage strikes, so each merge brought them back. And its checks took any higher stamp for a copy. Damage now sometimes leaves
a record whose credential exists nowhere, and the checks count that as no copy. The mutant `orphan-stays` fails within the first few thousand seeds.

## Cost

A write that is outranked by an old record now reads that record, to see who signed it.

This fix was timed together with the four other fixes of catching up, by `quorate-lab bench --keys 10000 --duration 3` on four replicas and 32 AMD EPYC cores, in three alternating runs. The difference
is within the spread.

| Thousands a second | Before | After |
|---|---|---|
| Gets in `wallet.toml` | 139, 162, 153 | 163, 142, 159 |
| Puts in `put-zipf.toml` | 115, 126, 110 | 118, 110, 108 |
