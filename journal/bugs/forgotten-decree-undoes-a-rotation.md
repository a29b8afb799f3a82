# A forgotten decree undid the next rotation

An independent tester who followed the leads of others, a model, found it. It is fixed, except while release 0.2.0 is in use.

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

## The second fix, which needed an option

- Generations count by one. A decree's serial is at least the owner's clock, so it outranks a forgotten decree of its generation, under any release.
- `rotate --keep --disks-restored` skips to the Unix time. That rotation has a key of its own, and outranks all that were forgotten. Clients of 0.2.0 fail during it as they do after any restore, and the
  true answer to that release's question is harmless.
- Such a decree names the previous generation in an entry among its members, so it lists one credential fewer. Signatures count in no skipped number, and replicas ignore a report of one. Only the owner,
  who derives its keys, takes an old record for rubbish there.
- `rotate` no longer takes a forgotten, complete decree for the end of its own rotation.

## What that left

If the owner has lost the record and does not pass `--disks-restored`, the data key is still repeated. A forgotten decree then also still wins while the new rotation is under way, or if its generation is later.
Both the serial and the skipped number also rest on the owner's clock. The tester showed that a forgotten rotation from a clock an hour ahead still wins.

| Option | Why not |
|---|---|
| Skip numbers whenever there may have been a restore | Nothing shows that there was one. The state is that of a namespace before its next rotation |
| Mix the time or a random id into the key | Two keys then share one number. A returning client of 0.2.0 that both rotations keep would save records under the forgotten key, and that release's `share` would derive a wrong one |
| Replicas refuse a decree that does not descend from theirs | Those of 0.2.0 would take it, and a client that has a later generation would have to step back |

A release that need not work beside 0.2.0 can skip in every rotation, and that ends the bug.

A second independent tester, a model, ran 0.2.0's programs during a rotation that skips. Its gateway answered "absent" for a few saved keys, its `share` sealed the wrong previous key, and on its own servers
its `rotate --disks-not-restored` voided the keys that had not moved. A third showed that the option did nothing if the disks had been copied during a rotation with the same members, and that a skip which was agreed and not yet delivered could
later discard the writes of a forgotten generation that had come back.

## Fix

Negotiation does help, once replicas take part in it.

- A replica knows each session's version of the wire. While a rotation that skips is under way, it refuses every request of an older one. A client offers its decree before it asks anything under it, so
  no client that would misread the decree gets an honest new replica's answer. The complete decree is harmless.
- Every rotation skips, and the option no longer decides that. The owner first sends `Outdated`, which is new in version 4. It counts by one unless 2f+1 servers of every group answer, which leaves an old client at most 2f. It also
  does so if f+1 of a group have an old session of a kept credential, so that a rotation in mid-upgrade stops no gateway. A dropped credential has no say.
- The number is the owner's time, moved into the range that f+1 of one group's clocks bear out from each side. The median was tried first, and a tester showed that a liar and one fast clock move it.
- In the register, such a decree also lists a key that no share can be sealed to. A tester had shown that 0.2.0's `share` would otherwise sign one that a killed command had agreed, with the wrong previous key.
- `--keep` with `--disks-restored` always begins a new rotation.
- An agreed decree that skips the generation which the servers now have is dropped, and the next one takes its place in the register.

## What is left

- Beside release 0.2.0 the number still repeats after a restore, as it did in that release. That includes f old servers while another is down.
- A forgotten generation may come back in the second between the owner's last read and its delivery, or after a delivery that reached few servers. Its writes are then in a skipped generation. Counting them would let a liar's records from
  before the restore outrank later writes. The restore's procedure now [stops every client](client-outlives-a-restore.md), so none can bring such a generation back.

A resumed `import` had taken one rotation to mean a difference of one, and stopped after a plain rotation. It now asks the decree.

## Tests

The tests in crates/quorate/tests/commands/rotation/forgotten.rs and outdated.rs run on real processes. The mutants are `serial-repeats`, `generation-repeats`, `outdated-client-served` and `returned-generation-skipped`. Seven in ten of
the simulator's rotating seeds skip numbers. No test covers the rule on rubbish, or `rotate`'s check of the serial. The helper `follows` used to demand the next number, and now demands that the decree names the last generation as its previous one.

## Cost

`rotate` takes one more round and waits for up to a second. A program of 0.2.0 that starts during a rotation is refused until it ends. The data path gains a comparison for each request.

The part that needed a program of 0.2.0 ended in 0.4.0, which speaks [one wire version](../one-wire-version.md).
