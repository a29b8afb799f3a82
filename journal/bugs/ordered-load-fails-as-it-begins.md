# Ordered bulk writes failed as they began

**How it showed.** 8,192 callers began to `SET` through two new gateways, with a round trip of 30 ms and no fault. A third to a half of the runs failed 1,000 to 7,000 calls in the first two seconds. No release had it.

**The cause.** A command waits for its connection's wave, and a small wave takes nearly as long as a large one. The window began at 512 commands, gave nearly all to the first connection, and narrowed when the two gateways contended.
So commands ran out of time behind small waves. A later failure came from a home that took the waves' waits for a lack of CPU, and sent a quarter of them to the other gateway.

**The fix, which is partial.** The window of ordered pipelines begins wider, each wave gets an equal share, waves grow to 1 MiB, and a home keeps large transactions whose keys recur. A new client admits waves until they fill an attempt. [large-attempts](../large-attempts.md#the-first-window) has the trials. On a busy machine, [about one start in nine still fails](../large-attempts.md#what-still-fails).

**Tests.** These fail without it: `thousands_of_callers_that_begin_at_once_on_distant_servers_are_all_served`, `a_wave_has_an_equal_share_of_the_window_although_others_came_first`, `a_connections_waves_grow_only_while_they_are_quick` and `a_busy_home_keeps_large_transactions_only_if_their_keys_recur`. `a_new_client_admits_waves_until_they_would_fill_an_attempt` covers the last change.

`many_pipelines_merge_fewer_calls_while_those_are_slow` needs more commands than the first window holds. In its ordered form it now has eight times the connections, and its bounds are eight times as high.
