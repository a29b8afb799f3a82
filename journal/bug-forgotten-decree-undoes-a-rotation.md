# A forgotten decree undid the next rotation

An independent tester who followed the leads of others, a model, found it.

## How it showed

All disks and the owner's rotation record were restored from before a rotation, while a gateway was suspended. The owner rotated again. When the gateway resumed, it offered the
forgotten decree, whose serial was higher. The dropped credential wrote again, the kept one was refused, and rebuilds passed over what it had saved. With no such serial, the dropped gateway
could still read the new values.

## Cause

Both rotations were generation 2. A generation's number orders decrees and records, and with the owner's key it gives the data key. It came from a count, and a restore can erase every copy of a count.

## Fix

A generation's number is now the Unix time at which it begins, or one more than the last if that is higher. `rotate --keep` first waits for the next second.

| Option | Why, or why not |
|---|---|
| Put the time in the serial | A forgotten decree of a later generation, or a complete one, still wins. The key is still reused |
| A random id in the decree and the key, and replicas refuse other lines of descent | Two keys then share one number. Each client, record, proposal, ceiling and checkpoint names only the number, so all would have to change, and a returning client would have to step back |
| Skip numbers only after a restore | Nothing shows that there was one |
| **Number by the clock** | Chosen. Ranks, keys and versions all follow from it |

The decree must now say which generation it follows. A new kind of decree would be invisible to 0.2.0, whose clients would never learn why their writes were refused. So it is an entry among the members.
Signatures count in none of the skipped numbers, so a returning gateway's record on one lagging server can't be carried.

## Cost

- Release 0.2.0 takes the previous generation to be the number before. During a new rotation its clients therefore fail, with the error for restored disks, on keys that have not been carried. Its `rotate`
  asks its question there, and `--disks-not-restored` would void those keys. New replicas ignore that report. Its `share` would hand out a wrong key for the previous generation, and the new credential would carry those keys as unreadable.
  The changelog says to upgrade everything before rotating.
- A rotation lists 4,095 credentials, one fewer.
- `rotate --keep` takes up to a second longer.
- It rests on the owner's clock. If that is behind the forgotten rotation's time, the forgotten one still outranks the new, though they share a key only if they began in the same second.

## Test

`a_forgotten_decree_neither_undoes_the_next_rotation_nor_has_its_key` runs on real processes, and catches the mutant `generation-repeats`. The simulator's rotating seeds skip numbers,
and its directed schedules count, as earlier releases did.
