# A refused write held its key for a minute

The author of the replica's side toward clients, a model, found it before any release had it, with the script for [an older jam of full disks](open-proposals-jam-full-disks.md).

## How it showed

After bursts of overwrites of 1 MB on full disks of 32 MiB, a `DEL` failed for over 30 s in about one run in five. In one of those, every disk had 6 MB free by then.

## Cause

A writer whose write came too late asks for a longer turn, of 64 µs for each byte. If its next write was refused, or it gave up, the turn stayed. A writer that has signed may not leave, so rivals waited for the whole minute.

## Fix

Rivals wait for at most two seconds of a turn, as in 0.3.0. The rest of a long turn only holds the minimum ballot back, so a slow writer with no rival still succeeds.

The first fix shortened a turn when its write was refused. The script still failed in 4 of 18 runs, since a turn can also be left behind with no refusal. With the present fix it failed in none of 18.

## Tests

`a_long_turn_holds_up_a_rival_for_only_two_seconds` fails without the fix. `deletes_go_on_after_bursts_of_large_overwrites_on_small_full_disks` replaces the script, and was not run without the fix.

## Cost

A writer that needs over two seconds to send its value loses to any rival.
