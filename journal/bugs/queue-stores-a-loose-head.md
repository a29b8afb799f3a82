# A long list that was moved through a `Queue` was swept away

An independent tester of 0.5.0, a model, found it.

## How it showed

`Queue::get` of a long list, `Queue::put` of that content under another name, and a delete of the first. The new key gave all 1,000 elements until the next sweep, and was then damaged.

## Cause

The content of a long list is only its head, and its pages are kept for the keys that its anchor names. Every call of `Client` refuses a head that its key does not hold. No call of `Queue` did.

## Fix

`Queue::put` checks, and so does `rewritten`, through which `update`, `update_or_rewrite`, `overwrite`, `rewrite`, `rewrite_timed` and a home's `rewrite_for` all pass.
The one way round is the hidden `rewrite_with_history`. A script's push must change a head through it, and the gateway has a `Pager` admit that.

I read each public call that takes a `Content`: `put_content`, `update_content`, the three kinds of transaction, `put_whole` and the `Loader`. Those had the check.

## Test

`no_call_of_a_queue_stores_a_head_whose_pages_nothing_keeps` in crates/quorate-client/tests/library/long_lists.rs failed before. The mutants are `queue-puts-a-head` and `queue-rewrites-a-head`. The check reads a kind and a few bytes.
