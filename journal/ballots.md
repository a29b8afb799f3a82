# One order of writes: formats, acceptor and proposer

## The problem

A key had two kinds of write. A put chose a version above what it saw, and an update ran Paxos for a version's successor. A put of unknown outcome could outrank any number of later updates, a `SET` took three
rounds and 173 µs of CPU where the floor is 25, and no record could ever be dropped. In the design that replaces both, every write is a ballot of CASPaxos. [experiments/ballots](../experiments/ballots) models it.

The modules are `formats/`, `rules/tally.rs`, `rules/lineage.rs`, `replica/acceptor/` and `register/`. They were written beside the old core and tested by themselves, so that the switch is wiring.
This entry records where they differ from the design as it was modelled, and why.

## Forwarded votes replace commit marks

The design had three ways to tell others that a write was chosen: a *commit mark* that the writer signs for every batch, each replica's own vote sent along with a mark or on request, and votes that the writer
forwards when a peer's receipt is late. The last can do the work of all three.

| | Marks | Forwarded votes, on request |
|---|---|---|
| An uncontended batch | One more signature, and a message to each member. The floor's model puts that at 4.7 µs a write in batches of 16, and 1.1 µs in batches of 64 | Nothing |
| A batch with a watched key, f = 3 | The same | About 1.4 kB to each member |
| A get that races with writes | Verifies one signature | Verifies seven, and only if the members' own answers decide nothing |
| An absorbed put's certificate | Needs 2f+1 members to have accepted the same write and to answer | One honest member's word is enough |
| A thief | Can sign a false one, so marks count only in the latest era, and replicas never believe them | Can forge nothing. Only a restore voids them |

The costs in bytes are arithmetic, since neither can run on real traffic before the switch. If hot keys make the seven verifications show in a profile, a client can skip them when f+1 members show the same votes and have checked them.

A *watch* is the one request that is left: "send me the key's first certified write at or above this ballot". A get uses it in its second round, a queued put to be absorbed, and a preempted call to learn its outcome
before the headers are forgotten. A replica asks a writer for votes only if the key has been watched in the last second. A watch tells a server that a queued writer is a put or was preempted.

The model's variant `MarksAreVotes` lets liars assemble such votes from anything that was ever cast, in any group. It passed 400,000 histories at f = 1, 60,000 at f = 2 and 30,000 at f = 3. In its storms 7.2% of preempted
calls ended as unknown, against 7.6% with marks. `MarkedVotesOutliveRestore` fails at seed 33.

## A vote signs a tree of the accepted writes

The design signed the batch's root with a bitmap. An offline check must then tie a Merkle path to an index, which needs the tree's width, since a lone node moves up unchanged. Instead a replica signs the root of a tree over
just the writes that it accepted. That is the batch's own tree if it accepted all, so the usual case costs one hash. A certificate is paths and signatures, and no path leads from a refused write. The bitmap still
travels, unsigned, so that the writer can build the same tree. The root is hashed once more under a new domain, since a vote of 0.3.0 meant "this or a higher record" and must never count as an accept.

## The form is a field of the ballot

The plan was to tell new writes from stored records by a spare bit of the version. No bit is spare: a thief chose the counter, tag and step of its records freely, and honest updates inherited them. Such a record
would have been hashed as the wrong form, so its signature would fail and no rebuild could fetch it. The generation's top bit is safe from thieves, but eras are numbered by the time and would have run out in 2038.
So `Ballot` has a `form`, and the store's codec keeps it where no writer chooses it. A record's leaf covers no header, so a record with any other header than the implied one is hashed differently.

Ties at one ballot are broken by fingerprint, where records used the ciphertext's digest. Listings and answers then need nothing but the fingerprint. Only a thief makes ties, and it could have written either value again.

## Flags ride in the fingerprint

A put must see that its parent is an intent without reading it from the disk. The design masked that flag by a keyed hash of the key and ballot, but an answer from the index has no ballot. So the mask is a keyed hash of the
fingerprint's first 190 bits, which cover everything but the flags, and the two masked flags are its last two bits. The writer's signature covers them, since the fingerprint is the leaf. A stored record's last bits are random,
so half of the puts over one fetch it needlessly, once.

## An answer's ballot may be an upper bound

The index has no ballots. Agreement stays sound if an answer overstates its top's ballot and a candidate understates its own. So a promise never reads the disk: a top that has left the acceptor's table is shown with the minimum
ballot, and a candidate whose header is unknown counts as ballot zero. Only if that settles nothing does the call read headers, and a read that follows a standing promise counts as that promise's answer.

## Smaller choices

- **The minimum ballot** is the design's "seal", a word that already means encryption here. It trails the ceiling by 10 s, not 30, which cuts the table to a third. A slow writer is safe, since its turn holds the minimum back for up to 70 s.
- **Everything is under a signed ceiling.** The model raised a replica's ceiling for any horizon or installed write. A minimum that only one member can vouch for stalls writers beside f silent members, so the acceptor refuses to install above its ceiling.
- **A recall is numbered, and a promise is not.** Sessions keep their order, so the writer needs no record of which promise it holds.
- **A lowered top keeps its promises** until the minimum passes them. The models release them, which is safe only by a longer argument.
- **Room for open writes** is checked at the prepare, before anything is signed. A write that replaces an open top adds none, and an urgent prepare has as much room again.

## What the tests found

`tests/register` runs real acceptors and calls on a virtual clock, with liars, restarts, lost sessions, crashed clients and clocks an hour wrong. It checks linearizability, every certificate, that calls end once faults stop, and that the tables drain.

- **A call waited for ever for its parent's value.** Its promises had lapsed and been passed, and the parent was overwritten. Nobody told it, since a retry asked only the members that had not promised. The models have no values to fetch. A retry now asks all.
- **A top's upper bound was too low.** The minimum that a replica shows lags behind the one that it enforces while a vote is on its way to the disk. `unlisted_bound` gives the latter.
- **A turn took two rounds,** since the next writer fetched the value after its promise: 300 rivals took 2.2 s at a round trip of 3 ms. With the value in the promise they take 1.2 to 1.3 s.

After those, 9,000 new seeds at f = 1 and 375 each at f = 2 and 3 passed. All 39 mutants of `mutants/ballots.toml` are caught. Two escaped the random histories, and got directed tests.

| At 3 ms on the virtual clock, with three liars of three kinds | |
|---|---|
| 1,000 separate puts of one key | 11 to 13 ms, in two writes |
| 300 separate updates | 4.0 to 4.3 ms each, none unknown |
| Gets beside 64 writers | Median 3.3 to 3.4 ms, p99 5.9 to 6.5 ms |

These leave out CPU, and the harness has no eras, deadlines or moves.
