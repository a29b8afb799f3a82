# Tests that failed at random

CI failed now and then on 0.4.1. So the tests of real processes and real time ran in a loop on four cores, six or eight at a time, while builds kept the 32-core machine at a load of 100 to 250.
Two whole passes of 1,046 tests failed nothing. Most finds came from hundreds of runs of one test, from later passes, and from `.ci/run` under the same load.

| Test | Cause | Fix | Failed before | After |
|---|---|---|---|---|
| `a_cluster_outlives_its_processes` | [A new replica turned `behind` again](bugs/new-cluster-is-degraded.md) | In the replica | 6 of 1,000 starts, and 7 of 1,000 with the first fix | 0 of 1,000 |
| `scattered_deletes_go_on_with_no_room_to_move_a_whole_segment` | [Segments that were sealed on a full disk could not be moved in pieces](bugs/full-disk-leaves-no-summary-for-pieces.md) | In the store | 53 of 500 | 1 of 800 |
| `abandoned::*` | The minimum ballot voided the writers' promises if the set-up took over 10 s. The tuning that was meant to prevent that had lost its effect | A long turn on a spare key holds the minimum back, for up to 80 s | Twice in one CI run, and when the set-up was slowed on purpose | All three passed with a set-up of 38 s |
| `the_segments_of_a_copy_that_grew_apart_are_never_taken_for_its_own` | Since id lists, a summary's length depends on whether it lists replaced records, and so on when it is written | It compares lengths only in a load that writes no key twice | 130 of the first 238 | 0 of 100 |
| `busy_sessions_take_turns_within_the_budget` | A session that is over 100 ms old and has asked little gets the crowd's budget too | The sessions ask for much first | 33 of 200 | 0 of 200 |
| `a_delete_neither_revives_an_old_value_nor_kills_a_new_one`, `recovery::feeds::*` | They called a replica that did not listen yet | The fixture's `revive` waits for that | Once each | Passed once |
| `a_script_of_unknown_outcome_is_called_so_and_never_run_again` | An ordered connection has one wave in flight, so a stall seldom meets a commit. A minute held only about ten tries | Up to 60 tries, each shorter | 2 of 9 | 0 of 24 |
| `the_check_rejects_unordered_pipelines` | It had a minute for a hundred pipelines | A minute for each ten | Once | Passed once |
| `a_transaction_that_deletes_large_values_keeps_to_its_connections_memory` | Reading the values took longer than the default timeout, on every try for a minute. Its memory grew by 30 to 45 MiB, far below its limit of 80 | Its gateway has a long timeout | 1 of 24 | 0 of 6 |
| `tests/redis-clients/run` | Stock clients have timeouts of a few seconds, and the gateway one of 1.5 s. On starved cores a wide `MGET` timed out, and redis-py sent a pipeline again | It runs at a higher priority. The comparison with Valkey has a long timeout, and the long pipelines' test does less work in its client's process | 2 of 2 | 0 of 6 |

`an_update_that_keeps_the_value_ends_an_unknown_put_of_its_process` was a suspect, and passed 300 times.

`reads_go_on_with_most_disks_full_and_after_a_reboot` failed in 2 of 257 runs. [The replica was at fault](bugs/spent-reserve-stalls-a-reboot.md).

## Still open

- `a_command_has_the_same_reply_at_its_keys_home` failed once, at a load of 250. It needs a key to stay hot for fifteen pipelines, and probably could not keep up. That was not traced.
