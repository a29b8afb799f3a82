# A replica showed a key as absent under a horizon from before its delete

**Found by** the simulator, in seed 10495139, and in seed 617701452 with `--eras`. Both failed the check `Watermark` on 0.4.1.

**How it showed.** A replica answered "absent" beside a ripe horizon that was below the key's dropped delete. With one liar that shows the same,
a watch of the key holds although it was written, an applied update counts as not applied, and an audit calls the honest replica a perjurer.

## The trace of seed 617701452

The seed has a restore, so it was suspected of being a bug of eras or of the checker. It is neither. The restore ended at 2.7 s and plays no part.

| Time | What happens |
|---|---|
| 17.96 s | All four members accept a delete with the counter 18.201 |
| 20.35 s | A liar's invented top makes member 1 look the key up. Its disk has a horizon that a rotation has hurried, which is ripe up to 18.000 |
| 20.39 s | Members 0 and 2 answer "absent", under a horizon that is ripe up to 20.000. Member 1 stages that horizon, counts them, and stages the key's erasure |
| 20.42 s | One commit holds both. The store shows it before the replica hears that it has landed, so the answer is "absent", ripe up to 18.000 |

Seed 10495139 has the same last step, with the whole horizon behind. The checker was right in both.

**Cause.** A store may show a commit before it reports it, and a replica's bounds change only with the report. `can_count`, `has_horizons`, the rule for overrides and
`Books::install` all judge by the staged ledger, so an erasure could share a commit with the horizon that allowed it. Ordinary drops already waited for the durable ledger.

**Fix.** `Books::install`, through which every erasure goes, refuses one while a horizon, its ripe part or a head start is staged. The lookup is repeated, as it is when a ceiling is lacking.

| Option that lost | Why |
|---|---|
| Judge by the durable ledger in all four places | Then no lookup of any key counts a peer whose horizon is one commit ahead, and neither does the watermark. A dead write would also be stored in the same commit as the order to drop it, which need not cover it |
| Show the staged horizon at once | A crash could take it back, and clients count on a horizon never falling |
| Hide an erasure until it is reported | Lookups, listings and testimonies each read the store, so each would need the rule |

**Test.** `a_key_is_erased_only_once_the_horizon_that_explains_it_is_shown` has the steps of the trace, with each part of the horizon behind in turn, and with a dead write that is fetched.
It failed before the fix. Its mutant is `erasure-shares-its-horizons-commit`, under which the seed failed again.

## The same kind elsewhere

Every use of the staged ledger was read, and every answer that reads the store, for a rule that judges by staged state where answers show durable state. No other bug was found.

| Where | Why it is sound |
|---|---|
| Lookups' columns, single reads, clients' listings and audits' testimonies | A staged top shows as a copy under the staged ceiling. Only an erasure needed a bound from the ledger, and the fix covers all four |
| Followers' lookups and listings | `for_followers` shows no older top than a listing may have, and a report's stance is durable |
| The store's order to drop | It is made from the durable ledger, and is the lowest of all sets' |
| The watermark, hints, covers and head starts' watermarks | They rise in the same ledger as the horizon that they relied on, and are committed with their tops |
| `floor`, `is_thorough`, `shares_history` and the filter of receipts | Staged values are higher, which only counts fewer answers. A restore and the start of a merge are applied to the durable ledger at once |
| `is_restoring` in answers to clients | It ends on 2f+1 durable horizons, which a crash of this member does not undo |
| Endorsements and claims | They are signed from the durable ledger. A voter needs both its staged and its durable condition |
| Signed ceilings and certificates in reports | They are staged, but prove themselves |
| Unsettled ballots | They are shown while staged on purpose. They grow before the promises that they cover, and shrink on 2f+1 durable watermarks |
| Sets that are split or joined | They are derived from the durable ledgers while no commit is in flight, and a restart derives the same |
