# A liar's invented keys were looked up again and again

The simulator found it, as a run at f = 3 that used up its steps. No release had it.

A hint is dismissed only once the minimum ballot has passed it. So keys that a liar listed just below the ceiling were each looked up at all peers until then, and the liar listed more. Each honest replica made 75 lookups a second.
Apart from that, a listing that shed a hint began again every period, even if it always would.

| Change | Virtual seconds that the run's three million steps covered |
|---|---|
| None | 43 |
| A voter waits longer after 32 listings in a row have shed a hint and brought nothing. It was measured together with the next row's first form | 47 |
| A longer rest for each vain hint, also across sessions. That was a wrong guess, since the cost was in retries and not in new keys | 48 |
| A voter drops the hints of a peer that has wasted 256 full lookups, and does without it for eight of the longest pauses | 64 |
| The same after 128 lookups, for 32 pauses, which is 8.5 minutes | 74 |

The price is that an honest peer with tens of thousands of unfinished writes may be left out for that long. With f others silent, the watermark then waits. Merges are exempt.

`a_voter_stops_looking_up_the_keys_that_a_liar_has_invented` and `a_voter_seldom_repeats_a_listing_that_always_fails` cover the two rules. Neither was run without its fix.
