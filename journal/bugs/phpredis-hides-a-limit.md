# phpredis raised nothing for writes past a limit

An independent tester of 0.5.0, a model, found it.

## How it showed

`del` of 9,000 sessions returned `false`, which reads as "none existed", and the sessions stayed valid. So did `rPush` of 17,000, `append` and `setBit` past 1 MiB, and `set` of 2 MB. Valkey runs all five.

## Cause

phpredis raises every error but those that begin with `ERR` and a few other codes. These refusals began with `ERR`.

## Fix

A caller that may be phpredis gets `UNSUPPORTED` for too many keys or words, as it does for other commands that Redis would have run. A string that would grow past 1 MiB gets `NOTAPPLIED`, as a collection does.

The test is `a_count_past_a_limit_is_no_error_that_phpredis_would_hide`.

## What is left

A key or a value that is itself past its limit still gets `ERR`, so `set` of 2 MB returns `false`, which is how phpredis reports any failed `set`. The manual of 0.5.0 gives that code, and programs that give no name match on it, among them a tester's checker. Nothing tells those from phpredis.
