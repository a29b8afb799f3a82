# A second reading of four proofs that no design helps

Four known issues of 0.4.1 were each said to have two histories that no server or client can tell apart. A second reader, a model, tried to refute each by finding evidence that differs, or a design that would make some.
Three stand with narrower words, and are now in [the threat model](../docs/threat-model.md#what-no-design-can-prevent). The fourth stands, but covers only part of its known issue.

## An erased write returns on an untouched key (K11)

**The claim.** A liar that keeps its disk equals an honest member whose copy was made last. That copy's saved write must be kept, and what returns was saved.

| Attack | Result |
|---|---|
| Demand votes, or compare the ballot with the time of the copies | A liar can keep real votes, an honest last holder may have none, and a writer's clock may be wrong |
| Refuse a write that at most f members hold | If a member has no copy, that loses a write which was saved before every copy, against the first promise. If all have copies it breaks no promise, but destroys the saved writes of the latest honest copy |
| Is what returns always a saved write? | **No.** The liar can show any write that a writer signed in the erased time, even one that never had a quorum and whose caller was told that it was not applied. An honest copy that was made while that write was under way has the same bytes. `an_erased_write_returns_on_an_untouched_key_of_marked_copies` now shows both kinds |
| Does the owner's signature on the restore help? | No. It shuts out erased charters and later use of erased eras, and says nothing of single writes |

A record that a rotation before 0.4.0 had voided can return in the same way, if at most f copies have a watermark past it.

**Verdict: it stands,** without its last sentence. It is a proof where a copy is missing, and a choice between two losses where none is.

## Unmarked snapshots

**The claim.** Their disks and messages are those of a power cut, after which the group must serve.

| Attack | Result |
|---|---|
| A client that kept running, or another group, remembers a later watermark | Either could notice some restores. But a cluster may have one group, its clients may have lost power too, and no witness that lags knows of the last seconds |
| A counter in hardware | It is the provider's, as the disk is, and virtual ones are restored with the machine |
| Have a person confirm each reboot of a whole group | That works, and gives up the premise |

**Verdict: it stands,** for any design that serves unattended after a power cut.

## A salvage brings back a dropped key

**The claim.** If no honest member has a disk from after the delete, the same disks arise if the key was never deleted.

Nothing refutes it, since a liar can start on an old disk too, and clients keep no keys. A record in another group would only move the question there.
But the known issue is wider: it holds while *at most f* honest members have such a disk. For one to f there is a design, in which members keep [each other's signed digests of live keys](bugs/salvage-erases-the-last-copy.md#why-a-dropped-key-can-still-return) and drop only under those.
It would cost each member a filter of all keys for each peer, which is 2.5 GB at 2 billion keys and ten bits each, renewed before every drop. False positives would still let about 1% return. It was not built.

**Verdict: it stands for no such disk.** The case of one to f was the only wrong answer among the known issues. A salvage now [waits for a verdict](doubted-keys.md) there.

## An expired credential's write is planted (K19)

**The claim.** One member shows a write, one lacks it, one denies it and one is silent. If it was saved just before the expiry, a get must return it. So the get also returns one that was signed later.

| Attack | Result |
|---|---|
| Wait for the silent member | It may be the liar, beside an honest unfinished write. The get would never end |
| Go by the ballot's time | The thief chooses it, and a liar keeps the watermarks below it while a member is silent |
| Have honest writers stop well before the expiry | No margin is enough, for the same reason |
| Call a write saved only once 2f+1 members hold its certificate, as PBFT does | **That works.** Honest members give no vote after the expiry, so a planted write has no certificate, and every quorum has a saved one's. It adds a third round and a second fsync to every write, and a write-back to gets |

**Verdict: it stands for any design in which one round of votes saves a write.** The third round is not worth it: it would tax every write to guard against a thief who also has a liar, and `revoke --expired` ends that in seconds.
It would not stop the same pair from reading either. An expired credential still holds the data key, and the liar hands it ciphertext until a rotation.

## The other known issues

Each line of the README's list and of [bugs.md](bugs.md) was read for a loss or a wrong answer. The others are stalls, refusals, limits that don't hold, or losses beyond the promised number of faults, with these remarks:

- A slow write shortens a lifetime. The lifetime never counts from before its call, as in Redis if the reply is slow.
- A doubt that one member's horizon ended early broke what the library's manual says of updates that change nothing. It is [fixed](bugs/one-copys-horizon-hides-absent-keys.md).
- Three leads could be wrong answers, and nobody has reproduced them: one write lost under `WATCH` beside two Redis libraries, one cycle in a recorded load, and one key flagged at a `RENAME`.

## A third reading, before the release

A tester, a model, found a verdict above for each of the four cases, and a row for each in the threat model. It agrees with them, and narrows one:
the honest disk from after a delete helps only if its server [is running](doubted-keys.md#a-second-reading) during the salvage.

It then read each line of [the known issues](../README.md#known-issues), which then had a page of their own. **None is a loss or a wrong answer** within the promised faults. These come nearest:

| Line | Why it is neither |
|---|---|
| A slow write shortens a lifetime | The lifetime still counts from within the call |
| `import --from` makes a full Redis evict a few keys | That Redis does so for any connection, as it was told to |
| After a restore by 0.4.1 or earlier, an erased revocation or rotation can return | It blocks a key, and that release's restore had passed the bound of the first promise |
| Bad sectors on more than f servers need `salvage` | The group stops first, and the operator accepts the loss |
| A command crosses a restarting gateway's close | It has not run, and its caller gets an error |

The three leads above are still not reproduced, and so not refuted.
