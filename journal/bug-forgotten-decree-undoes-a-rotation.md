# A forgotten decree undid the next rotation

An independent tester who followed the leads of others, a model, found it. It is fixed in part.

## How it showed

All disks and the owner's rotation record were restored from before a rotation, while a gateway was suspended. The owner rotated again. When the gateway resumed, it offered the
forgotten decree, whose serial was higher. The dropped credential wrote again, the kept one was refused, and rebuilds passed over what it had saved. With no such serial, the dropped gateway
could still read the new values.

## Cause

Both rotations were generation 2. A generation's number orders decrees and records, and with the owner's key it gives the data key. It came from a count, and a restore can erase every copy of a count.

## The first fix, which broke the rolling upgrade

We numbered every generation by the Unix time. Ranks, keys and versions all follow from the number, so both faults were gone. But release 0.2.0 takes the previous generation to be the number before. We
meant to tell users to upgrade everything before they rotate. An independent tester, a model, showed within half an hour what happens to those who don't:

- A gateway of 0.2.0 failed on every key that the rotation had not reached, and blamed a restore.
- That release's `rotate` asked whether disks were restored, and the true answer voided the keys.
- Its `share` handed out a wrong key for the previous generation. An upgraded gateway then took saved records for rubbish, and carried empty ones over them.

No negotiation helps, since a client of 0.2.0 may connect at any later time.

## Fix

- Generations count by one. A decree's serial is at least the owner's clock, so it outranks a forgotten decree of its generation, under any release.
- `rotate --keep --disks-restored` skips to the Unix time. That rotation has a key of its own, and outranks all that were forgotten. Clients of 0.2.0 fail during it as they do after any restore, and the
  true answer to that release's question is harmless.
- Such a decree names the previous generation in an entry among its members, so it lists one credential fewer. Signatures count in no skipped number, and replicas ignore a report of one. Only the owner,
  who derives its keys, takes an old record for rubbish there.
- `rotate` no longer takes a forgotten, complete decree for the end of its own rotation.

## What is left

If the owner has lost the record and does not pass `--disks-restored`, the data key is still repeated. A forgotten decree then also still wins while the new rotation is under way, or if its generation is later.
Both the serial and the skipped number also rest on the owner's clock. The tester showed that a forgotten rotation from a clock an hour ahead still wins.

| Option | Why not |
|---|---|
| Skip numbers whenever there may have been a restore | Nothing shows that there was one. The state is that of a namespace before its next rotation |
| Mix the time or a random id into the key | Two keys then share one number. A returning client of 0.2.0 that both rotations keep would save records under the forgotten key, and that release's `share` would derive a wrong one |
| Replicas refuse a decree that does not descend from theirs | Those of 0.2.0 would take it, and a client that has a later generation would have to step back |

A release that need not work beside 0.2.0 can skip in every rotation, and that ends the bug.

A second independent tester, a model, ran 0.2.0's programs during a rotation that skips. Its gateway answered "absent" for a few saved keys, its `share` sealed the wrong previous key, and on its own servers
its `rotate --disks-not-restored` voided the keys that had not moved. Those are open. New replicas could refuse sessions of the older wire while such a rotation runs.

## Tests

`a_forgotten_decree_does_not_undo_the_next_rotation` and `a_forgotten_decree_lacks_the_key_of_a_rotation_that_knows_of_the_restore` run on real processes. The mutants are `serial-repeats` and
`generation-repeats`. Three in ten of the simulator's rotating seeds skip numbers. No test covers the rule on rubbish, or `rotate`'s check of the serial.

## Cost

It is off the data path, and was not timed.
