# A rebuild stayed stuck after a liar had stopped lying

`chaos::servers_are_replaced_under_faults` failed in about one run of twenty on busy cores. An independent tester, a model, measured that, and showed a wiped server that had not voted 45 s after a lie of 3 s. 0.4.0 has it.

At f = 1 a rebuild needs all three other members, so a liar can hold it up. But this liar answers truly for most of each round of its attacks, which takes 21 s.

## Finding the cause

With six runs at a time on four cores, 7 of 141 failed. The logs did not say why, so a build printed each merge's sessions four times a second. In 160 more runs, 8 failed and 4 took over 30 s.
All twelve were in one state. The lost replica was connected to the liar and had its standing, had not fenced it, and had no request in flight.

The attack `incarnation-churn` had ended with a standing of incarnation 17, when 18 was known. A peer shows its standing only when that changes, or as a session begins. The replica asks nothing of a peer with an old standing, so it waited for ever.
Each later round of the attack gave it one more chance, which is why slow runs took 32, 53, 74 or 96 s.

The first guesses were the attack `endless-feed`, which the tester's script uses, and timeouts that grew with each dropped request. Both are real, but neither was in those twelve runs.

## The kind

One false or missing message left a state from which the replica never asked again. To find the others, `a_rebuild_ends_soon_after_any_lie_does` runs each of the lab's attacks for 3 s across a rebuild, in virtual time.
It named `endless-feed`, `false-standings` and `incarnation-churn`. The simulator had hidden all three, since it restarts its liars before it demands progress.

| Cause | Fix | Test |
|---|---|---|
| A standing with another map or an old incarnation was never replaced | After a second or two the replica dials the peer again. The wait doubles with each such session in a row, up to 120 s | `a_merge_calls_a_member_again_whose_standing_was_of_no_use` |
| A peer that had hidden a listing's end had no listing left, and gave empty pages for ever | A page with no cursor makes the replica ask for the listing again | The test above the table |
| A pass waited 10 s for a dropped request, and each one doubled that, up to 120 s | A merge waits 1 s. The wait doubles only when a request that was given up is answered after all | `a_merge_keeps_asking_a_member_that_has_long_dropped_its_requests` |

`a_rebuild_ends_within_one_round_of_all_attacks` is the failing run in virtual time, begun during each attack in turn. Seven of its 43 cases stalled. All four tests failed before the fix.
`a_merge_comes_to_wait_for_a_member_that_is_slow` shows that a slow honest peer still gets its time.

After the fix, 300 of 300 real runs passed, and the slowest took 17 s. The tester's script failed on 0.4.0, and then passed three times, with a vote after 4 s. Its control passed too.

| Option that lost | Why |
|---|---|
| Have the lab's liar take its standing back | It changes the test, and leaves a replica that one message can stop |
| Ask the network to connect again, with no disconnect | The simulator's network then ends the old session, but the real one keeps it. The new tests in virtual time passed, and real runs went on failing |
| End the session when a page has no cursor | That also drops the session's receipts and answers. Four tests with endless listings failed |
| A request for the standing | It adds to the wire what a new session already does |

## Cost

A peer that is forked, or can't store a new map, gets a new connection at growing pauses. The network keeps its last good address meanwhile, so that needs no DNS. A silent peer gets a request from each merging replica every second or two.
