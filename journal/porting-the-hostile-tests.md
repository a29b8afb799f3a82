# Porting the hostile tests to ballots

## The problem

`quorate-member/tests/hostile` had 254 tests, each from a bug or a bound of the old core. Most built blind puts, proposals, write-backs or feeds by hand, and all of those went with the switch to [ballots](ballots.md).
Deleting each test with its mechanism would have been quick. But the new modules had been tested only by themselves, and knew nothing of the floods and full disks that the old ones had been mended for.
So each test kept its scenario and what it promises a user, and only its messages changed.

## What that found

On the first run 53 of 235 failed. About half were mistakes of the port. The others showed these faults of the new core, none of which was released.

| Fault | Test |
|---|---|
| Fetched writes were not counted against a full disk, so a merge or a repair used up the reserve | `space::a_merge_that_lacks_room`, `a_hostile_namespace` |
| Recent batches had a bound for each namespace and none for all, so 40 namespaces held 640 MiB | `open_writes::many_hoarding` |
| A crowd on one key made every other key busy | `open_writes::a_crowd_on_one_key` |
| Newcomers overtook a ballot from a fast clock for ever | `lines::a_ballot_from_a_fast_clock` |
| A merge never ended if no peer had one of its namespaces, or beside an undecided top whose signer was unknown | `passes::no_vote_rests_on_an_orphan`, `mutual_merges::orphans_stall` |
| A lookup expired while its writes were arriving, and threw them away | `slow_links::a_reply_that_is_arriving` |
| A liar's listing slowed a rebuild | `catch_up::a_false_feed` |
| A revocation reached a peer ahead of the charter that it needs | `lapses::a_peer_is_sent_the_charter` |
| One member's false offers made a writer sign identity writes | `chatter::false_offers` |
| A client kept a value that is too long, and blamed nobody | `retention::a_value_that_is_too_long` |
| An update with two minutes left was refused as overloaded | `slow_clients::an_update_whose_accept_outlasts` |

## Wrong guesses

- **That one member's write spreads.** Old repair took any signed record. Now a follower takes a batch only if it was already following that namespace, and otherwise the write is erased once the minimum passes it. A test that needs a saved write gives it to a quorum.
- **That a ceiling of infinity is harmless.** The minimum ballot follows the ceiling, so after ten seconds it refused everything. A test's ceiling is now the next whole second.
- **That a stalled disk is read.** The store in memory shares each batch with the acceptor, which therefore finds it until the minimum has passed. Tests of cold reads wait that long.
- **That a session may lose or reorder replies.** The old harness did both, and no connection does. It now keeps their order, and holds a reply back until a later script lets it through. It also let one session's hello reach the next, which old timeouts had hidden.
- **That a passing test of a lie tests its rule.** Three of the ten in `liars.rs` let their mutants escape. In one the honest members sufficed without the liar, and in one the false horizon was above the ceiling, which another rule refuses. In the third the put was promised at two members, and never waited to be absorbed.

## Verdicts that changed

| Test | Before | Now, and why |
|---|---|---|
| A rebuild's bytes | Less than its records one by one | At most 1.9 times, which is the target for [passes](passes.md). Each key needs 2f+1 answers |
| A false listing or offer | Its sender is blamed | It costs little, but proves nothing, since an honest top can fall and an offer names only a key |
| An unreadable top | Holds up merges and listings, fails its key's write, and is given up by losing the vote | Merges and listings end with the key in them, a write replaces it, and the member keeps voting. The index still has its fingerprint |
| An unreadable write that no peer has | Given up after 25 to 35 s | After 10 to 35 s, once it can never be chosen |
| A write that no holder could read for a while | Reaches the last member 3 s after the errors end | Up to 16 s later, since lookups back off |
| A saved write under an orphan | Replaces it in the merge | Replaces it once the minimum has passed, since the orphan may be chosen until then. That may take a writer |
| A store that is ahead of its replica | Every answer shows the new record | All answers agree, none calls it final, and no promise is given |
| A column of prepares | Skips a key with a proposal | Promises it, and shows the open write |
| A line that stands still | Each unused turn passes in order | The first lapse empties it, so the rivals in `lines.rs` now use their turns |
| A liar's notices | One review of the round | One for each burst. The old verdict is a known issue |
| A rebuilt replica says that it is behind | Until it has 8,000 of 10,000 records, and at most 200 ms more | Until it has all, and at most 200 ms more. Its last merge lists every recent write again |
| A replica over its quota | Says that it is behind | Does not, since it lacks only undecided writes |

## What was removed

These had no message left to send.

| Mechanism | Tests |
|---|---|
| Recalling superseded proposals in a move | Three in `gains.rs` |
| Reports of carried slots, and the sweep's sole right to propose | Four in `rotations.rs` and `sweeps.rs` |
| Closing a generation, in a column | One in `lookups.rs`. `liars::no_call_takes_a_revoked_writers_write` has its purpose |
| Stores without values, proposals in notes, and copies to a voter | Three in `swaps.rs` |
| A feed that is waited for in the end | Half of one in `cold.rs`. A store must now finish a read that is repeated |

## Still open

A liar with a writer's key can make a merge copy any number of undecided writes, and each takes an entry in the acceptor's table until it is decided. The old core stopped at a bound, and its merge then waited for ever.
The test is `open_writes::known_issue_a_liar_with_a_writer_gives_a_merge_any_number_of_open_writes`.
