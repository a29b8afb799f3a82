# The simulator

## The problem

Feed cursors, overrides, map changes and liveness had been argued on paper only, and the state machines were new. Tests
on real processes are slow and don't replay. The simulator drives the same state machines under a seed.

## Uniform faults had no teeth

The first version struck at random, and judged the clients' history and one invariant (`Durable`). It ran 3,000 seeds
with no safety failure. The mutants showed how little that meant: a merge from 2f peers in place of 2f+1 passed 2,000
seeds, and so did dropping the floor after a restart or a merge.

The wrong guess was that enough faults would find the rare schedules. But a write nearly always reached all four
replicas, so a broken merge lost nothing. And a proposer's turn lasts 100 ms or more, which was longer than most delays,
so proposers seldom duelled.

| Change | Mutant | Before | After |
|---|---|---|---|
| Clients can't reach about f servers at a time, liars keep nothing, and repair is rare | `merge-from-too-few` | passed 2,000 seeds | seed 28 |
| Turns are cut to a few round trips | `none-means-lost` | passed 2,000 | seed 101 |
| The `PromiseKept` check | `no-floor-at-merge` | passed 2,000 | seed 44 |
| Coarse clocks | `probe-allows-equal` | passed 2,000 | seed 223 |

The changes went in together, so each row names the one that was aimed at that mutant. Nineteen mutants still passed
1,500 seeds. Most need three or four faults in one order, and one needs f = 2 with four wipes. All but one got
directed schedules; that one needed the operator to try a forbidden change.

## One build for all mutants

A release build of the lab took about a minute, and there are dozens of mutants. So every edit goes into one copy of the
source, behind an environment variable. The price is that an edit must be an expression.

## Speed

A seed first took 175 ms of a thread on a busy machine. Three fifths of the profile was a merging replica walking all
4,096 slots on every poll, which a real server would have done too. With that cached, the same 300 seeds took 31 ms
each, of which signatures are the largest part. The aim had been 20 ms.

## Bugs that it found

A seed names a schedule only for the build that ran it, so these no longer replay. Each bug that could lose a write has a
directed schedule and a mutant.

| Found by | Harm | Cause | Fix |
|---|---|---|---|
| Seeds 206382, 235948, 241341 | A saved write lost | A server that was swapped in had no earlier slots to lack, so it accepted a vouch, and skipped what its group had saved since the switch | It refuses |
| Seed 309613 | A saved write lost | One honest copy was swapped out and the other wiped. The newcomer did not count as lost, so the group merged from every member | It counts until it has merged |
| Reading, then `swapped-twice` | A saved write lost | Each swap was limited to f members, but nothing limited two in a row | A swap waits for earlier newcomers |
| Reading, then `vouched-in-secret` | A saved write lost | A replica that was vouched for voted under an incarnation that no peer knew. After a wipe it took the same number, so the old vote still counted | A vouch waits for 2f fences |
| Seeds 18777, 22759 | A good client denied | Requests queued for a session that had ended went out before the next one's hello | They are dropped |
| Seed 6868 | A good client told that its credential is bad | It had not said hello within 10 s | The session just closes |
| Seed 19334 | An honest replica called a liar | Damage took a writer's credential, but not what the writer had signed | It withholds those until it has the credential again |
| Seed 46798 | The same | A member that was swapped out listed a record, dropped it, and had nothing to fetch | A peer may lack what it need not keep |
| Seed 3976 | Two proposers duelled for ever | With a short memory, a promise was dropped in mid-turn | It stays until the turn ends |
| Seed 15197 | An update waited out its deadline | A restarted replica said "forgotten" while showing a later proposal on that base | It says so only if a dropped one could matter |
| Reading, then `busy-key-under-the-floor` | Needless "outcome unknown" | A fast clock on one key raised the floor over a busy key's ballots, which were still taken | The key's promise rises with the floor |
| Seed 41477 | A merge took a second a page | With a tiny staging budget, followers waited for room that their own lazy cursors filled | Waiting hurries the commit |
| Seed 1213098 | A write refused as overloaded for a second | With a tiny staging budget, lazy cursors filled the room, and a refusal did not hurry them | It does |
| Seed 1422881 | A needless "outcome unknown" | A round's first timeout came after its second of patience, so one refusal from each of f+1 ended it | Patience counts from the first timeout that finds no quorum |

The last two came from a run of a million seeds, which found nothing else. Each passed once its own fix was put on the build
that had failed. The second was first taken for a repeat of the first, until a replay with that fix still failed.

### A duel on a cold key

A later million seeds found six with one cause: 1039133, 1135270 and 1494882 with a liar, and 1539951, 1699795 and 1735608
without. A prepare asks one member for the value. If that record is cold, the prepare waits for it, here 131 ms, before it joins
the line. A rival's newer ballot asks another member for the value, so it gets into this line first, and is late in the other.
With f members of no help, neither has a quorum, and both retry in step for ever. The growing grace can't help, since each
gets a true refusal and not silence.

| Option | Verdict |
|---|---|
| Join the line before the record is loaded | Cures the cold record only. On paper |
| After some failures, ask for no value until the promises are in | The same, and a pursuit needs its records. On paper |
| **After six failed ballots, release the ballot and pause for a random time** | Chosen. It also covers two clients that are each far from a different member |

The pause's range doubles from one grace up to a second. It comes before the next ballot is drawn, or that would be stale.
Every failure counts, since a liar and the cold member make f+1, which resets the count of doubtful ones. Nothing is drawn
before the sixth failure, so a run is unchanged until a client has lost six ballots. The cure is a matter of chance, as in any Paxos.

To rule out a mere shift of the schedule, a trial build began to pause only after 100 failures. Each of the six runs was then
identical to its failing one for over 13 s of the duel, and ended within a second of the first difference.
The schedule `duel-on-a-cold-key` sets up the same duel, and catches the mutant `no-pause-between-ballots`. A test that replayed the
six seeds was removed: every change of the schedule made them six arbitrary seeds, and it went on passing.

Why those millions of seeds never filled a replica is in [abandoned proposals](abandoned-proposals.md).

## A second hello

The same million found two `Unframed` failures, at seeds 1076260 and 1289497. A listing queued a hello, lost that session and opened another
before its next poll, so the new session got two, and an honest replica denied the reader. The client and the follower already dropped what was
meant for an old session. The listing, written later, did not. With both fixes, the same seeds ran clean.

## Thirteen mutants that escaped

After gets and probes were batched into lookups, 13 of 170 mutants passed the directed schedules and 2,000 seeds, or their test.
Every schedule still passed, so `cargo test` had shown nothing. More seeds were no cure: of the twelve that the simulator
should see, 8,000 caught only `fence-not-durable` (seed 2463), `merge-outlives-incarnation` (3955) and `probe-settled-by-too-few` (4996).

| Mutants | Why they escaped | What catches them |
|---|---|---|
| `adopter-carries`, `checkpoint-never-spreads`, `merge-outlives-incarnation`, `merge-without-incarnations`, `no-fence`, `no-nonce`, `superseded-peer-counts`, `votes-without-incarnations`, `vouch-without-fence` | Their schedules gave a put one round with everyone and one with a single server. A lookup defers a writer's first probe, so the second round carried a probe, and that server never got the record | The same schedules. The move `sign_put` runs rounds until the record is signed, and fails if it never is |
| `fence-not-durable` | The same. With that mended, the replica still fenced twice, and its peers had committed the first fence before they were killed | `vote-outlives-one-fence` |
| `cursor-without-issuer` | `feed-begins-again` restarted every server to have the cursors saved. A server's cursors don't advance between a restart and its next commit, so the saved one was at position 0, where its issuer makes no difference | The same schedule, which restarts only the follower |
| `probe-settled-by-too-few` | It had no schedule | `put-with-a-slow-clock` |
| `update-misses-late-put` | A key's first update now waits for the next batch, which leaves after the client has looked at its deadlines. So the test's settle always knew of the put | A second test, in which the settle queues behind another update |

A schedule that counts rounds can stop reaching its situation and go on passing. The schedules for updates still count theirs, so a
change to the client's rounds needs a run of the mutants.

### A shortage that had ended

Seed 6195 seemed to catch two unrelated mutants, and then failed with none: in the calm, an update was refused for a full disk.
Two members counted as full. One was the simulator's fault, since it ended a shortage only at a server's next poll, after that had
answered a prepare. The other was the client's. A member says that it has room again just before it answers a prepare, and the client
acted on the first 2f+1 answers while it still held the last member's old notice. The update ended as not applied, so no answer was wrong.

| Option | Verdict |
|---|---|
| Count only the members that have answered | With exactly f+1 full, the client would often sign a proposal that can't be chosen, and the outcome would be unknown. On paper |
| **If the verdict rests on members that have yet to answer, wait one grace for them** | Chosen. A member that is slower than that can still cost one refusal |

The schedule `room-comes-back` sets this up, and catches the mutant `old-shortage-counts`.

## Found and left

- **Seeds 4740, 46980.** One honest "forgotten" and f silent liars leave a pursuit with no quorum and no f+1, so it
  waits for its deadline. Giving up sooner would let one liar turn a slow replica into an unknown outcome.
- **Seed 131433.** A liar kept an incarnation that an honest replica had lost with its disk, and showed it after that
  replica had merged, which forced another merge. Taking a higher number without a merge would be the vouch bug again.
  Numbers drawn from the clock would make it rare, and are untried.
- **On paper.** If damage takes a writer's credential from the only replica that has any of its records, peers can't
  follow that replica's feed until the writer connects to it again or the keys are overwritten.

## Failures that were the simulator's own

- It counted a rolled-back disk as undetected, but a replica that hears of a later incarnation of itself knows that it is
  lost. With another wiped, the group rightly stopped.
- A liar that says its disk is lost blocks a merge from every member. The operator now declares it.
- Its store forgot about dropped damage at the next start. The real one remembers until a commit.

## A read credited to the wrong record

Seed 10125864 (on `8f87537`) failed `Durable`, and the check was at fault. A settle stores the value that it read again, a step later, and here its record was sent before the record that it
followed. The oracle knew each value by the first record that it had seen, so it took a read of the lower for proof that the higher was saved. It now keeps the lower.
