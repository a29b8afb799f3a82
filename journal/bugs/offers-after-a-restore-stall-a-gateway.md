# Offers after a restore timed out a gateway

The author of the restore's command, a model, found it by trying that command under load. It was never released.

## How it showed

Ten disks were copied 0.7 s apart while 3,000 counters were being incremented, and then restored. The restore's era did not complete, and for minutes every `GET` through the only gateway timed out. That happened in both runs.

## Cause

No two copies agreed on any key, so each member offered every key to the one writer. The client limited the rate of each member's offers, but not how many ran at once. Tens of thousands of gets went on asking every member for keys that only
a write could decide, and the writes waited behind them.

## Fix

A member's offers wait in a set, and 32 run at a time. One get or write serves every member that has offered its key. The same restore then completed in 1.5 s, and no read failed.

## Test

`a_client_decides_every_key_of_copies_of_different_ages` runs the scenario on four real replicas. `true_offers_of_many_keys_run_a_few_at_a_time` shows the bound.
