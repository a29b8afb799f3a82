# Passes, merges and horizons

## The problem

When [every write is a ballot](ballots.md), a replica can't repair itself by taking any higher signed record. That record may never be chosen, and the replica's own may be dead too. It also needs a point
below which it is sure to have everything, or no key could ever be dropped. That point is its *watermark*, and the repair that raises it is a *pass*. A *merge* is the pass of a replica that does not vote yet.
[experiments/ballots](../experiments/ballots) models these for one key, and [experiments/passes](../experiments/passes) for many.

The modules are `replica/pass/`, `rules/pass.rs`, `rules/endorse.rs`, `formats/{pass,horizon,ledger}.rs` and `storage/writes.rs`.
`Passes` serves one set of slots. It owns their acceptors, so one part decides what a replica may show of a key, and when it votes.

## Where it differs from the models

| The models | The product | Why |
|---|---|---|
| A session begins with receipts for the peer's open batches, and a listing omits what receipts have shown | Neither | A peer would have to keep each open write's batch across restarts. Lookups and forwarded votes decide those writes. The model had opening receipts to save identity writes when no votes are forwarded |
| A receipt's batch can always be named | If it has left the peer's memory, that namespace is listed again | The same path as a shed hint. The session keeps its last minimum ballot meanwhile, so a slow follower still moves |
| A merge's requests bring its ceiling and horizon | Every member follows every other, voting or not | Evidence then travels one way, and is checked in one place |
| Only a voter takes a higher decided write at once | A merging replica does too, on 2f+1 receipts | Otherwise it fetches every live write twice |
| A pass needs its peers to say that its own final top is decided | Its own knowledge does, except under an override | One lookup fewer, and no identity write |
| A horizon needs its certificate | f+1 peers' word does too | A newcomer may not know the group that signed it |
| A lookup is void if its key was written and dropped meanwhile | Answers count only if their minimum ballots have reached the replica's watermark and horizon | The explicit rule was written first. Its mutant escaped, because this one implies it |
| A restore, the upgrade and an override each have their own rules | The first two, and damage of unknown extent, are one ledger field: tops below it are *suspect*. They share their comparison with overrides | Old records need no table entry, and one set of tests covers all |
| The groups of a move are disjoint | They may overlap. After the switch, a staying member's accept counts as a copy, and no top is lowered | Accepts in two groups make a quorum of neither |
| The model of passes dismisses a hint whose current candidate can't be copied | The key holds the watermark, as in the model of ballots | A liar can call a dropped key's "absent" undecided, and the replica would then vouch for the deleted value |

A listing's entries have no ballots. Each page has one upper bound for each namespace, so an entry takes 40 B and not 48. A first lookup uses the store's bounds and reads no disk. Only a key that it leaves
unsettled is asked again with exact ballots. A session had one request at a time, until [that proved too slow](pipelined-sessions.md).

The variant `AsBuilt` of the model of ballots has the third, fourth and fifth rows, and lowers no top after a switch. It passed 700,000 histories at f = 1 and 100,000 at f = 2. `as-built` in the model of passes has no opening receipts. It passed 6,000 runs.
The other rows are checked only on the real code.

## What went wrong

All of these were found before anything used the code. The author found the third and the last two by reading, and `tests/register` found the rest.

- **A merge could wait for ever.** After a restore, a merge can neither decide nor copy a key below its watermark, so it remembered the key and went on. With more such keys than hints have room for, its comparison
  never ended, and no writer could help until merges did. It now forgets them, holds its watermark, and later lists and compares again. Storms with room for one hint showed it in 2 of about 550 restores and upgrades.
- **A listing could begin again for ever.** A lagging peer lists writes that are lower than the follower's, which only an exact lookup shows. The listing outran those lookups, shed a hint, and showed the same writes next time.
  It now waits up to a second a page while its hints are half full. That showed in 1 of 700 restores.
- **A rebuild looked up every key twice** once the group had a horizon, at 2.45 times the bytes beside liars. Beginning the merge forgot that the store had been empty. The first test of costs had no horizon, and missed it.
- **A ceiling was used as an upper bound.** It is exclusive, so at rest such a hint was never below the peers' minimum ballots, and was looked up for ever.
- **Every namespace took part in every commit** once it had been polled, and each reply summed the hints of all. Catching up 1,500 namespaces took 12 s, and 5,000 did not end in 100 s. They now take 3.3 s, in a release build.
- **A store shows a commit before the replica hears of it.** A reader would call a write final that had only been accepted. `Passes::top` guards against that.
- **A liar's hint above every ceiling** could never be dismissed. It now counts as shed.

A wrong guess: five stalled merges looked like faults, but the test's helpful liar always backed the highest top. In the one that was traced by its state, a hurried era and a lost disk had left a key that only a liar
who backs "absent" could settle. The design allows that stall. The liar now copies a random honest member, as in the model, and none has recurred.

## Costs

`QUORATE_KEYS=131072 cargo test --release -p quorate-protocol --test register passes::costs -- --nocapture` counts the bytes both ways on the sessions of one member of ten. Each write takes 491 B with its key and proof.

| Case | No liar | Three liars that vote, and flatter or hide |
|---|---|---|
| It missed the writes | 1.41 times their bytes | 1.75 |
| It lost its disk | 1.41 | 1.75 |
| It missed them, and a hurried horizon passed it (65,536 keys) | 1.74 | Not measured |

The target was 1.9. The overhead is about 200 B a key, and 370 B beside liars, which answer lookups in full. So writes under 410 B miss the target beside liars. A comparison adds about 160 B for every key that the member holds.
With 4,096 keys, fixed costs raise the figures to between 1.50 and 1.85. Steady writes in batches of 64 cost 5 B each, and an idle member's sessions 7 kB/s.

Catching up took 2 to 3 s on the virtual clock, at a round trip of 3 ms. A profile of the whole group had no function of the passes above 2%, and the test's own store at the top. [Pipelined sessions](pipelined-sessions.md) has later figures, from real processes.
A lookup is of one namespace, so 5,000 that each lack one key take 23 virtual seconds. Idle ones cost nothing. The pace rests on today's estimates of each kind of work: followers get a seventh of a replica that serves clients, and its own lookups half.

## What was checked

- 79 directed tests. Most run one real member beside three scripted peers, and the rest whole groups, with Scylla's faults 24415, 21090, 14870, 6154 and 6149 and etcd's 17780. etcd's 18089 needs a change stream.
  The store there is in memory, so the real one must have its own tests of power cuts during drops.
- 91 mutants in `mutants/passes.toml`, each caught by those tests.
- Storms of real calls, with liars that hide, flatter and invent, power cuts, lost, old and damaged disks, whole-group reboots, hurried eras, overrides, restores, upgrades and moves. An oracle tries every get that could end
  whenever a commit lands, and checks finals, watermarks and descent. Once calm, the members must agree, empty their tables and drop every dead key. After the last fix of a stall, 9,200 new seeds passed, with 80,000 merges begun and 35,000 drops. Of those seeds 4,400 were restores and whole-group reboots. The 144 seeds of `cargo test` caught 5 of 9 mutants that were tried on them.

That is far fewer than the models' millions, since a seed takes 0.2 s. The storms have no thief, salvage, declaration or vouch, no lost disk during a move, no move of only some slots, and one namespace with calls.
After a restore only the oracle judges, and not the check of linearizability.

## In the replica

[The replica on passes](replica-and-passes.md) says how they are driven, and where moves, orphans and salvages have since changed.
A decided write is taken on its fingerprint. So a liar can hand one over under its own signature, which then proves nothing to a third party.
