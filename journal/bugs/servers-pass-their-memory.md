# A gateway passed its 4 GiB, and a replica its `memory_bytes`

**Found by** two testers of 0.5.0, both models, and by the stage `drops`, which failed at the release.

## How it showed

Bursts of different sizes took a gateway to 4,613 MiB. Plain `SET`s took a replica of 512 MiB past that when its index was a quarter full. A replica kept up to 177 MiB a minute after its keys had gone, where 113 were allowed.

## Cause

A busy process kept all that it had freed for a minute, and no budget saw that. A replica's budgets had one size for every machine. And five things outlived the keys that they were for.

## Fix

[The design](../memory-bounds.md) has each cause, the wrong guesses, the cost and what is left.

## Tests

| Part | Test |
|---|---|
| The purge near the limit | `a_busy_process_gives_back_the_free_parts_of_huge_pages_once_it_is_past_its_mark` |
| The gateway's budget | `a_gateway_refuses_commands_before_4_gib_are_resident` |
| The replica's budgets | `the_largest_budgets_and_a_full_index_fit_a_small_memory` |
| The cache, the slack and the index | `it_frees_its_memory_once_the_store_has_shrunk`, `a_store_keeps_its_least_slack_only_while_it_is_written_fast` and `an_index_that_has_lost_most_of_its_keys_keeps_no_headroom` |
| All of a replica after a burst | The stages `drops` and `drops-counted` of `tests/promises/run` |
