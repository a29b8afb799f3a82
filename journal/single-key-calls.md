# Single-key calls on the register

## The problem

The [register](ballots.md) stores opaque plaintexts. A caller must see no intent and no expired value, and its version must survive the register's own writes.
Release 0.3.0 did that in a layer that took a caller's function on plaintexts, wrapped it, and encoded each result again. A deadline cost an update a second prepare, and `SET EX` took four rounds.

## One path

A caller's function now maps a version to a change, and never sees a plaintext. Put, delete, swap, update and settle are one `Update`, whose mode says what it needs of the old version: nothing, the annotation, or all of it.
Limits, panics and refusals are handled there once, where the library had four copies.

| Question | Choice | Why |
|---|---|---|
| An update meets an intent | It keeps its turn, while a task learns the decision | If it left and prepared again, it would queue behind the next transaction, and find that one's intent. It would also lose its place among its client's updates |
| Where the time comes from | With the key's prepare | The first plan left the gateway's round for the clocks in place, so `SET EX` would have taken three. `TTL`, transactions and scripts still read the clocks first |
| A settle or an expired value's delete | Keeps the stamp | Neither is a caller's write, so neither fails a `WATCH` |
| When a value counts as expired | A writer deletes it at its deadline, unless a transaction may have given that to other keys. All else waits 100 ms more | One margin for all is simpler, but stalls every lock and rate limiter for 100 ms at each expiry. The marks of 0.3.0 are gone, so a version has one bit for this |

## A blind put must keep cutoffs

The design let a blind put erase a key's annotation. That breaks [`SETTLE`'s promise](given-up-writes.md): a gateway's write is given up, the key is settled, the library puts it, and the first write then finds no cutoff and lands.

A put already fetches a parent that has the masked intent bit. So a write with an annotation sets that bit too. The put keeps the annotation, and stays blind, since a put that it absorbs would have kept the same one.
A key that no gateway has replaced costs nothing more.

## Versions

The public version keeps its 28 bytes. It is the stamp, and an old record's stamp is its old version, so the stored versions of values still match. A missing key's holds its watermark and its horizon, so its bytes change between reads.
`==` therefore asks whether either horizon has passed the other's watermark. A resumed import asks that in one direction, so a tombstone that was dropped meanwhile is no change.

An import that 0.3.0 had begun was killed, and resumed after the upgrade. That showed two faults: its checkpoint no longer opened, and then 0.3.0's version of a missing key read as a live one, so 24,806 untouched keys counted as changed.
`an_import_resumes_from_a_checkpoint_in_the_format_of_0_3_0` shows both. A version that 0.3.0 gave for a deleted key matches nothing, since it looks like that of a value which has since expired.

## Backups

A copy takes any current write, even an undecided one, so a reader needs no writer. Three things were not in the design.

- **Gets beside an unfinished write can alternate** between it and its parent, and each flip would be a change. A disputed key's copy therefore never goes back to an older write, unless a horizon may have dropped the newer.
- **No feed lists a drop.** A member's list begins again once its horizon passes the watermark that it had when its feed last ended. A rotation no longer restarts a copy, since it changes no key without a write.
- **An open attempt may have to precede the instant.** The design read every open intent as its old version. A session whose renewal had passed its check of the deadline would then be missing from the backup, though it never expired: [an old bug](bugs/snapshot-drops-a-key-that-is-being-renewed.md).
  So the copy still follows an open attempt whose premises no longer hold in it. That is now short, since the intents have the new values and the premises, and no put erases one. An owner that stays silent counts as crashed, and a writer's copy aborts it.

## Cost

Release builds of 0.3.0 and of the whole new core ran alternately, three times each, on 32 idle cores. So these figures don't separate this layer from the rest.

| | 0.3.0 | Now |
|---|---|---|
| `SET EX`, one at a time, a second | 362 to 451 | 644 to 680 |
| `INCR`, one at a time | 363 to 438 | 620 to 691 |
| `GET`, one at a time | 2,560 to 2,810 | 2,550 to 2,980 |
| `SET EX`, 16 connections 64 deep | 49,800 to 50,200 | 47,100 to 52,600 |
| `INCR`, the same | 35,300 to 42,600 | 45,100 to 58,300 |
| `GET`, the same | 174,000 to 234,000 | 210,000 to 234,000 |
| `import` of 200,000 keys, s | 2.33 to 2.45 | 3.81 to 4.04 |
| `backup` of those, s | 1.42 to 1.53 | 1.71 to 1.90 |
| `restore` of those, s | 1.54 to 1.80 | 2.91 to 3.13 |

The first six rows are from redis-benchmark at f = 1, on 50,000 keys of which most had deadlines. It stops at an error, but checks no value.
The last three are from `SIZES=200000 STEPS="backup restore" bench/bulk`, which has three liars and checks every record. Loads are slower because a put is now a ballot. The slower backup was not traced.
