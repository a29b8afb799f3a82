# Who may sign in an era

Since 0.5.0 a recovery also [closes the namespace](closing-a-namespace.md), which ends the races between recoveries and charters that are described here.

## The problem

A revoked writer's signatures stay valid, so a liar can plant its values until the data key is rotated. With [ballots](ballots.md), a revocation, rotation, restore or salvage begins a new *era*, the leading part of every ballot.
The thief's signature is void in it. Once 2f+1 members' watermarks and horizons have entered it, nothing older can be planted. `formats/era.rs` and `rules/eras.rs` hold the statements and rules.

## One chain, or two statements

The design had one certificate, signed by the owner or the operator, that extends the highest one which a quorum shows and lists all void signers.

| | One chain | A charter and recoveries |
|---|---|---|
| Who orders them | Nobody. The owner's copies agree through the register, but the operator can't write there | The register orders charters. Recoveries are ordered by era, for each group |
| A restore that reads the chain just before a revocation lands | Its certificate is higher and lacks the thief, so **the revocation is undone after it has returned** | The charter still voids the thief in the restore's era |
| The keyring | The operator signs a copy of it, so clients need the owner's signature inside too | Only the owner signs it |

I chose the second. A replica or client keeps the latest of each, and the order of arrival does not matter. The latest era is the higher of them.

One race is left. A member may learn the restore's era before the charter, and take the thief's write in it. Two rules cover that. The revoking command counts only members whose latest era is their charter's, and otherwise begins yet
another. And an undecided write is a parent only if its signature counts, however many members hold it. The proposer first believed f+1 holders, which is enough for authenticity and not for authority.

## Rival certificates can't lose a write

In 0.3.0 a merge passed over a record that its own decree did not allow, so an owner that signed rival decrees could lose its own saved writes. Now a signature is judged only for an undecided write. A decided one needs only its fingerprint.
Calling a write forged never makes another one current, so members that disagree can only delay each other.

## One list

Revocations and a rotation's members are one map in the charter: a key is a member, left out from some era, or revoked from some era. An unlisted key may sign until the first rotation. Finishing a rotation forgets whom earlier ones left out, since
nothing undecided is left below its era. It forgets revocations only if the list is over half full, so that `share` can go on refusing a revoked credential. Asking replicas about one signer at a time would keep the charter small, but it puts
a round inside the choice of a parent. A full list is about 600 kB, which each session gets once.

A stored decree converts to a charter where it is read. A test compares the two on every signer and generation. The records that it voided count again after a recovery, which may have undone their carries.

## A ciphertext names its data key

The design said that a write's key is the latest at or below its origin's era. A restore breaks that. It erases a rotation of era 100, clients write in the restore's era 200 under the old key, and then the owner's record brings the charter back.
Those writes would be read with the wrong key.

| Option | Why, or why not |
|---|---|
| Try each key that the client has | The owner can derive any key, but must know its era. After two restores no charter lists it. Rubbish would also cost one try for each key |
| A field in the header | It would ride in every trail link and certificate |
| **The first four bytes of the nonce** | Chosen. The length stays, and XAES keeps 160 random bits |

The charter also holds up to 256 retired keys, under the current one. Members could otherwise not read copies from before the last two rotations, and a restore would need the owner after all. A new member can thus decrypt
old ciphertext that a liar kept, as it always could under the first key.

Since every key stays readable, a rotation that skips a key loses nothing. So its place went back into a file beside the owner's, and [checkpoints and tickets](rotation-and-restores.md) are gone. A bookmark names the last recovery, and is void after another.

## Revoking takes three steps

The old revocation, which only ends sessions, stays as the first step. A charter needs the register's group and a quorum of every other, and a thief should be shut out of the healthy groups meanwhile. It also carries the upgrade:
`revoke` asks the replicas for revocations that no charter lists, and voids those too.

The second step is the charter's era. The third is one more era, which the author of the simulated thief asked for. Until the first is complete, an honest call can find a thief's write and repeat it under its own signature, in the new era.
If that client dies, a liar could show the repeat after `revoke` had returned. Waiting for the watermark to pass it takes as long as the minimum ballot trails, and a second hurried era takes about a second.

## Restoring while the members run

In the model every member learns of a restore before it starts. A real one can't tell a copy of its disk from a reboot.

| Option | Why, or why not |
|---|---|
| Stamp each copy before it starts | It is a command on every server, and the floor needs all of them first. Forgetting it is as silent as forgetting this one |
| A wholly rebooted group waits for the operator | Every power cut would need a person |
| **The members merge and serve, and take the recovery while they run** | Chosen |

Until then each is an undetected old disk. Ballots follow the clock, so new writes outrank erased ones and no version recurs. What is left open is an erased write on a key that nobody has written since, which the design allows until the era is complete.
If the restore erased an era, that write [outranks later ones too](bugs/erased-era-outranks-later-writes.md).
The members have usually merged by the time that the command asks, so the floor is high and no consent is needed. The design formats a disk that turns up later. Here it takes the recovery like the others, and the manual says to empty it.

Members counted each other only if they had the same last restore. That stalls a rebuild once slots have moved between groups with different restores, since the old members' ledgers name a restore of which the new one has no certificate.
A restore that a member's horizon has passed now counts as over.

## Costs

`SIZES=200000 STEPS=rotate bench/bulk` rotates 200,000 keys at f = 3 beside three liars, on 32 idle cores. It ran three times for each build, in turn.

| | 0.3.0 | Eras |
|---|---|---|
| Seconds | 10.8, 11.9, 12.5 | 9.4, 11.2, 13.2 |
| CPU seconds, with the import before it | 132 to 148 | 107 |

So the rate is the same within the noise. The second pass over the keys is gone, and the wait for two eras is new.
On a busy machine under load, `revoke` took 1.7 to 3.3 s, and 12 to 17 s with one member down. It used to take one round trip. `cluster restore` took 1.5 to 5 s for 3,000 keys on which no two copies agreed.

## Not checked

The model has one new era in each history, and no restore of running members.

## What is left

- An expired credential's signatures count [at some times](bugs/expired-writer-plants-through-a-liar.md#what-is-left) until it is revoked.
- An honest laggard may hold a void record that the others have dropped. It is no candidate, so beside f silent members that key waits for an overwrite.
- The operator can't write, so a restore's era waits for a writer if a copy holds an undecided write.

## Certificates, as built

Every [ballot](../crates/quorate-protocol/README.md) begins with an *era*. A revocation, rotation, restore or salvage begins a new one, by a signed *certificate* (`formats/era.rs`).

| Certificate | Signer | What it says |
|---|---|---|
| A *charter* | The owner | Whose signatures are void from which era, and the data keys. Each member has a libsodium sealed box with the last two, and older ones are encrypted under the current one |
| A *recovery* | The operator | That a group may have lost writes from before this era |

Replicas store the latest of each, pass them on, and send them to a client ahead of anything of their era. A replica that has one refuses the ballots of older eras. An era's number is the Unix time by the servers' clocks,
so a restore can't make it repeat. A data key is derived from the owner's key and the era that it began, which is also its generation.

An era is *complete* in a group once the watermarks and horizons of 2f+1 members have reached it. Every older write has then been chosen or lost for good. `revoke` and `rotate` wait for that in every group.
They then begin and complete a second era, since an honest client may have been repeating a thief's write under its own signature.

Before any server sees a charter, the owner writes its unsigned contents by compare-and-swap to the namespace's *register*. That is a single key in a companion namespace, which only the owner's key can reach.
So no two copies of the owner's file publish rival charters. An owner that does so on purpose can delay its own namespace's calls. Replicas keep its saved writes by [warrants](../crates/quorate-member/README.md#warrants).
