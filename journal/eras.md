# Who may sign in an era

## The problem

A revoked writer's signatures stay valid, so a liar can plant its values until the data key is rotated. With [ballots](ballots.md), a revocation, rotation, restore or salvage begins a new *era*, the leading part of every ballot.
The thief's signature is void in it. Once 2f+1 members' watermarks and horizons have entered it, nothing older can be planted. `formats/era.rs` and `rules/eras.rs` hold the statements and rules. Nothing uses them until the switch.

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

Revocations and a rotation's members are one map in the charter: a key is a member, left out from some era, or revoked from some era. An unlisted key may sign until the first rotation. Finishing a rotation forgets whom it left out, since
nothing undecided is left below its era. It forgets revocations only if the list is over half full, so that `share` can go on refusing a revoked credential. Asking replicas about one signer at a time would keep the charter small, but it puts
a round inside the choice of a parent. A full list is about 600 kB, which each session gets once.

A stored decree converts to a charter where it is read. A test compares the two on every signer and generation.

## Not checked

The model has one new era in each history, so it does not cover the race above. The rules have table tests, a property test and eight mutants, and no run with a thief yet.

## What the switch must do

- Send all of `Eras::certificates` before any ballot or answer of a new era, in both directions, and raise the ceiling and the minimum to the era's first ballot in the commit that stores it.
- A revocation that an earlier release stored begins no era, so its signer can still plant values through a liar. The owner's first charter must list those keys, and the changelog must say to revoke or rotate once after the upgrade.
- An expired credential's signatures also count until it is revoked.
- An honest laggard may hold a void record that the others have dropped. It is no candidate, so beside f silent members that key waits for an overwrite.
- The register holds a `Rotation` today, and will hold a `Charter`. Set `serial` from the clock, above the last.
- After a restore from before the previous rotation, a write's data key is older than the keyring. Only the owner can derive it.
