# A home failed writes that their own gateway could have run

**Found by** an independent tester, a model, in 0.5.0. There were four cases, none with a fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A gateway 140 ms away could never write a key whose home had a timeout of 400 ms | The home waited for consent for a quarter of its own timeout, and a dismissed write returned to it | It waits for a quarter of the job's time, up to half of its own timeout. After three dismissals a write runs at its origin | `a_home_learns_to_wait_for_a_distant_origin_only_if_that_has_a_longer_timeout`, `a_write_that_its_home_keeps_dismissing_runs_at_its_origin` |
| Up to a fifth of the `SET`s of 500 kB failed | Only the home applied the limit of 16 KiB, to the value that it found, and a `SET` is shown none | The origin applies it to the value that is stored | `large_sets_and_slow_followers_run_at_their_own_gateway` |
| Quick scripts waited behind slow ones on other keys | All callers of an origin share one connection's workers at a home, and the origin never learned that a script was slow | A home declines a follower whose script was slow there. The origin then runs it, and so learns that | The same |
| Behind a firewall, each burst had about ten refusals | A write waited for two dials, and then had too little time to be sent again | One that has never left its gateway runs there | `a_write_that_has_waited_for_homes_that_never_answer_runs_at_its_origin` |

**Cost.** A distant gateway with a longer timeout can hold up a hot key for half of the home's timeout, where it could for a quarter. Behind a firewall, the first writes of a burst still wait for half of their timeout.

**Turned down.** Running the distant gateway's writes at their origin at once would hold the key for three of its round trips, which is longer than the near gateways' timeout.
A home does not decline a slow script on a hot key. One payment that is slow by chance would then send the next ones to their origins, which would take turns with the home. It gives each of an origin's connections its own workers in place of that.
Beside ten slow callers on four cores, 7 of 13 quick calls failed before, and none of 108 and 94 after. But 6 and 7 still took over 250 ms, beside 1 of 262 on cold keys. `slow_scripts_on_hot_keys_hold_up_a_quick_one.py` shows that rest, and `each_of_an_origins_connections_has_its_own_workers_while_it_has_a_call` tests the fix.
