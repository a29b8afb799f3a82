# One follower's pulls starved a newcomer's copy

**It is partly fixed.** The ration and the bound on a request's size are in. The rest of the fix below is [kept as a patch](../../experiments/followers-take-turns.patch), and its three tests are expected to fail, under names that say what goes wrong. The last section has the reason.

**Found by** a tester, a model, with a mock of one faulty server among four.

**How it showed.** The mock asked again for the reports of 16,384 namespaces that don't exist, and then for the 64 pages that held them. A copy of 500,000 keys had reached 200,000 after 30 s, and took 1.7 s without that. Listings that named those namespaces slowed it sevenfold.

**The cause.** Four bounds counted the wrong thing.

| Bound | What it missed | Now |
|---|---|---|
| The share of time | Plain pages never waited, yet were charged to the share of all followers | Their time puts off only their own follower's next turn |
| Turns | Each follower got one request, however costly | The next turn goes to the follower that has had the least time, by start-time fair queueing |
| The ration | Names in a request were free, as was the copy of all names that opens a session | Each counts as a key |
| A request's size | One paced request could order 64 unpaced pages | It may ask again for one page of reports. No follower of this wire version has ever asked for more |

**An option that lost,** on paper. A fixed part of the share for each active follower needs no queue. But every mate looks a few keys up now and then, so a member that is catching up would get a ninth of the share with no liar about.

**Tests.** Each of these failed before: `pages_that_never_wait_take_nothing_of_another_followers_share` (2 fetches against 90), `followers_take_turns_by_time_and_not_by_requests`, `the_namespaces_that_a_follower_names_count_against_its_ration` (2,000 listings where the ration covers 12) and `a_follower_may_ask_again_for_no_more_reports_than_a_page_holds`.

**Its kind elsewhere.** The tester suspected that a liar could answer each fetch with one write, just before its claim ran out. That slow a liar soon has its window cut to one request, and loses the keys. But one that stays just within the follower's patience claimed the rest again each time, if it had the lowest number. That is up to 13 s for the 128 keys of one claim. A peer that leaves keys is now asked last in that turn. `a_peer_that_gives_one_write_at_a_time_leaves_the_rest_to_others` showed it, with scripted peers. It was not tried on real processes.

**The cost.** Receipts now come on top of `repair_percent`. A liar still gets an equal part of the share until its ration is spent, and turns that nobody else is waiting for.

**On the real programs, the first try showed nothing.** The machine's load was over 100, and a newcomer rests while cores are short. So the tester's script missed its 30 s in all six runs, with 126,000 to 266,000 keys, and in three of four runs without the liar too.
With 100,000 keys, single runs took 29 s beside the pulls and 18 s beside the long listings, against over 40 s and 32 s before. Without the liar they took 16 s, and 21 s before.

**What is left.** The mock now sends each member about 500 refused requests of 128 KB a second. Reading those took about a fifth of a core, and no pace or ration covers a request that is refused.

**The main job.** `wallet-light` at 2,000 calls a second beside three `mixed` liars, in debug builds on busy cores, took the honest servers 369, 412 and 396 µs a call with this and the other fixes for liars, and 408, 399 and 413 µs without. The two builds also differed by other commits.
1,500 new seeds from 953000000 passed.

**Why it was undone.** It was never shown to work on the real programs, and it failed two of the simulator's tests, which its author had not run.

- Beside slow liars, clients made 5.3% more requests than without them, where the test allows 5%. Over six seeds, the share was 3.4 to 6.0% without the fix and 4.3 to 6.3% with it. So the system is at that limit either way, and any change of timing can cross it.
- Seed 2429 stalled. A newcomer needed one of two liars to verify a namespace with no keys, and both were still following their peers there. That looks like [the stalled merges](../stalled-seeds.md) that other seeds show, but it was not traced further. 4,000 new seeds had no failure with the fix.

## The second try

**Seed 2429 is no fault of the patch.** At f = 2, a member had been swapped in during a switch, beside two liars. Such a member is a lost disk, and needs 2f+1 of its six peers, so one of the liars must help.
It had merged the first namespace, and waited in the hostile one, where the liars hid a charter and so left their ceilings unproven. Silence would have done as well. My first guess, that the liars' own merges had stalled, was wrong.

The simulator has liars help a group that has no quorum without them, and it counted that member as sound. With `needed_liars` counting a lost disk only once it serves, as the patch now has it, that seed and all of 0 to 2,600 passed.
A second reader, a model, objected that this also excuses a member which waits only in the hostile namespace, and so would hide seed 1311003114. With the narrower rule that it proposed, seed 2429 stalls again. That is not settled.

**The test of slow liars still fails with the patch.** They add 5.2%, 4.6% and 6.3% to a client's requests on its three seeds, and 5% is allowed in all. The patch does not touch the client.
By reading, the extra requests are the votes that an idle client leaves with 2f+1 members whenever one has yet to vote, and fewer would not do. I found no saving, and did not try other timings until one passed.

**So only the two bounds that change no timing were kept.** They end the tester's attack, since its pulls are refused.

| A copy of 500,000 keys, on debug builds and busy cores | Seconds |
|---|---|
| Beside the liar, before | 368,532 keys after 30 |
| Beside the liar, with the whole patch | 16.2, 11.8 |
| With no liar, and the whole patch | 15.3 |
| Beside the liar, with the two bounds | 11.6, 12.3, 14.3 |
| With no liar, and the two bounds | 11.5 |

The script is `tests/known-issues/fixed/a_liar_starves_a_newcomers_copy.py`.
