# `SCAN` named keys that had expired or been deleted before the call

An independent tester of 0.5.0, a model, found it. Redis's own guarantee allows it, but ours says that no call which begins after a key's deadline finds the key.

## How it showed

3,000 keys expired or were deleted between two pages. The next page named 300 to 800 of them.

## Cause

The gateway keeps a scan for 30 s between pages, with the keys that it has read ahead.

## Fix

A page now begins only as many reads as it has room for, and waits for those, so nothing is read ahead. What a timeout leaves is read again by the next page.

Dropping the reads ahead at each page would have been simpler, and would have read up to half of the keys twice. Giving a dead key's read back to the page would have ended each page of a mostly dead namespace in hundreds of lone round trips.

## Test

`a_page_of_a_scan_names_no_key_that_was_deleted_before_it` in crates/quorate/tests/commands/gateway/drops.rs, with the mutant `scan-keeps-what-it-read-ahead`.

## Cost

Each page waits one more round trip for its first keys.
