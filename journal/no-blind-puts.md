# No put is blind

## The problem

Up to 0.3.0 a put took two rounds and no consensus. Its version was its client's clock, and no replica could refuse it. So one that ended as unknown could surface at any time, and
outrank every update made since. A liar could keep it for a year. Independent testers, all models, showed that it [replaces later updates](bugs/unknown-put-known-to-one-client.md),
[undoes a delete](bugs/unknown-put-outranks-a-later-delete.md), [starves a transaction](bugs/hot-key-starves-its-readers.md) and tears a multi-get. Those files weigh each fix that keeps two rounds, and none works.

## The decision

A put or delete is an update that ignores the value it finds, as the gateway's `SET` already was. That deleted probes, both tables of puts in doubt, the replicas' absorption of a crowd's puts, and their pacing of probed bytes.

One thing needed a blind put. A key whose lock names a spoiled status record could only be freed by a put, which erased the lock. An overwrite now replaces such a lock, once it has found that record unreadable.

Transactions keep their handling of a put that erases a lock, since an old put can still surface.

## Puts from before the upgrade

A write now keeps its base's counter. So an old put that a liar has kept outranks all later writes of its key, even puts, which used to pass it by their clocks. These ways to end that were weighed on paper.

| Option | Why not |
|---|---|
| Replicas refuse old puts from clients | Repair takes the record from the liar. And a get must write back one that honest replicas hold in part |
| Believe an old put only if f+1 members show it | A saved put with one honest copy left would be lost. One that a lone honest replica holds would stall gets while f are silent |
| A key's first new write jumps above every old counter | The old put can land between the base and its successor. A get could then return it, and later the successor of the value before it |
| Only puts jump | An unknown one then outranks updates that built on the old put, which is the same bug |
| Choose each key's first new record in one instance, among replicas that take no more old records | That is a rotation |

So the upgrade ends with a rotation, which makes every such record void. Doing without that step needs a durable bound below which replicas take no write.

## The simulator

A simulated put keeps the lineage that it replaces, so the check that no settled write returns now covers puts, and any saved write settles. Old puts are a fault of their own.

The sweep had 4,000 new seeds, 4,000 with rotations and 60,000 on the model. Four with rotations failed a check of certificates that had been made too strict: a thief's higher record may cover a chosen write.

One seed did not converge. An orphan was planted on a replica, in a slot that its group was gaining. A recovering replica leaves those slots until it votes, and a voter replaces no orphan. So it refuses that key's writes for good, and no answer is wrong.
[A schedule](second-reading-of-fault-tests.md#the-seed-that-did-not-converge) has since shown it. A later put used to outrank such an orphan.

## What else got worse

- A put that a rotation catches ends as unknown if another client moves the key first. It used to learn its fate.
- A put needs the record that it replaces. It can't mend one that too many disks can't read, or one that a restore has put back before the rotation that follows it.
- It fetches the old value, up to three times on a slow link. Sparing the member that was already sending it made that four times, and was taken back.
- A put that was given up on a slow link holds the link for 27 s in the test, where 20 s were enough before.
- A burst is shed by an estimate of five trips in place of three. One that needs 3 s of a 5 s timeout has 2.5% refused unsigned, and one of 2.7 s has none.
- A writer with a fast clock raises the namespace's ballots by a put. Others could then wait two seconds while f members were silent, which is [fixed](bugs/put-waits-for-a-faster-clock.md).
- Open proposals can [jam small full disks](bugs/open-proposals-jam-full-disks.md), and puts now leave those too. Ten puts of 100 KB at a time jammed four disks of 32 MiB in two of five runs. Deletes then timed out, and an eviction ended it. Probes used to pace such puts.
  Telling writers of a shortage while a quarter of the reserve's size is still free might leave room to finish them. That was not tried.
- A put that begins below a quota may pass it.
- A process no longer ends its own unknown put by a comparison that writes nothing.

## A test that was wrong

The script `cut_off_library_client_wipes_out_confirmed_updates` paused `quorate put`, settled the key, incremented it, and woke the command within its timeout. The command then saved its put and exited with 0, before and after this change.
That put overlapped the increments, so the history is right. Woken after its timeout, the command ends as unknown and the counter stays. The Rust tests that replace the script use a client that has answered "unknown" and lives on.

## Cost

Release builds of 0.3.0 and of this change ran alternately, three times each, on an idle machine with 32 cores. The group has f = 3 and three `mixed` liars. No run had an error or a wrong answer.

| | 0.3.0 | Now |
|---|---|---|
| The library's puts a second, on 8 cores | 115,000 to 149,000 | 42,700 to 46,900 |
| Puts a CPU-second | 17,100 to 22,600 | 6,030 to 6,670 |
| A lone put, ms | 1.54 to 1.70 | 2.32 to 2.72 |
| The wallet mix, a second | 229,000 to 277,000 | 192,000 to 212,000 |
| `import` of 200,000 keys, s | 2.01 to 2.25 | 4.07 to 4.46 |
| `restore` of those, s | 1.54 to 1.59 | 3.51 to 4.11 |
| A `backup` right after the import, s | 1.53 to 1.66 | 1.55, 3.77 and 3.91 |
| A replica's peak memory in the import, MiB | 101 to 117 | 243 to 266 |
| 5,000 separate clients put one key, s | 0.81 to 1.56 | 12.2 to 13.5 |
| Other keys' get p99 meanwhile, ms | 96 to 133 | 10 to 14 |

The commands were `KEYS=200000 DURATION=2 SETTLE=1 RUNS="put-uniform:library:8192 wallet:library:8192 put-uniform:library:1" bench/cpu`, `SIZES=200000 STEPS="backup restore" bench/bulk`
and `DURATION=1 KEYS=20000 CASES=put-clients bench/hot-keys`. The new build also had the changes to `import` and `restore` of this release. The slower backups were not traced.
