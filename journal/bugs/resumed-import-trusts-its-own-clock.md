# A resumed import with a fast clock left out keys that had a lifetime

An independent tester of the operator's tools, a model, found it.

## How it showed

An import failed on a quota, and was resumed on a machine whose clock was ahead. It exited with 0, and 100 of 200 keys had never been put.

## Cause

A key that is absent needs no put if its line has expired. The import judged that by its own clock alone, where everything else also asks the replicas.

## Fix

Before it takes the first such key of a batch for expired, it reads the replicas' clocks, which fails if its own is over two seconds off. `restore` compares no deadline with a clock, and exports already use both.

## Test

`a_resumed_import_does_not_take_a_key_for_expired_by_its_own_clock_alone` runs on real processes, and failed before the fix.

## Cost

A resumed import takes one more round for each batch that has an expired line. It was not timed.
