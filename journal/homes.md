# Homes for hot keys

## The problem

A client merges the transactions that wait for a key, but separate clients take turns. At a round trip of 20 ms, 0.3.0 paid one merchant 521 times a second through one gateway, and 59 times through eight.
So one gateway, the key's *home*, should run them all. The gateway that took a command is its *origin*. Release 0.2.0 forwarded writes too, and stopped because one could begin after its origin had answered or died.

[A later entry](hot-writes.md) has what changed for updates, for the choice of a home, and for gateways that stand still.

## Consent

The rule is that of [the model](../experiments/commits). The home runs every forwarded write as a transaction. While it sends the intents, it shows each origin the attempt's id and the replies, and it commits only if all consent.
An origin whose home falls silent resolves that id. It then gives the replies that it holds, or sends the write again. With no consent given, nothing can have happened.

These parts differ from the model, which has not checked them.

| Choice | Why |
|---|---|
| A home that prepares a key again asks again | The model aborts, which would cost hundreds of merged payments a try. The origin may have died meanwhile, and a `SETTLE` must end its write. A second consent, with every lock held, shows that it lives |
| A question about a second attempt says that the first can't commit | The origin trusts the home's replies anyway |
| The question lists the [cutoffs](given-up-writes.md) that the run passed, and the origin judges them again | A connection can close after its write has left. Only the origin knows that |
| The origin asks the next home to resolve | Resolving writes the status record, so 64 origins would take 64 turns. One client makes one write for all |
| The origin pings, and the home only answers | Gateways with different timeouts then agree on what silence is. Links have their own thread, so that busy connections don't look like death |

A table of finished commands in the key was the other way to get exactly once. It needs no consent, but grows with the gateways, and can't keep a write from landing after its origin has answered. It was weighed on paper.

## Finding a home

| Question | Choice | Rejected |
|---|---|---|
| What makes a key hot | f+1 members queue a prepare of it. Its home then tells its origins for as long as several write it | The design lets each origin forget after 10 s. With 64 of them, one would disturb the home six times a second |
| How gateways meet | Each enters a hidden key, the *roster*, once it has met a rival. A lone gateway writes nothing | The home's address in the hot key's annotation. That needs no roster, but the annotation is full, and the address would stay in the data |
| Which one is the home | The groups are dealt to the gateways in the roster's order | Rendezvous hashing was built first. As 32 gateways joined, four in turn became the home and fought. A home for each key would split the batches, and make homes contend whenever a transaction has two hot keys. That was not measured |
| Who may link | Holders of the same writer's credential, as for forwarded reads | Any writer. A home would then have to learn of revocations, or it would write for a thief |
| Where a gateway listens | A free port at the address of `--listen` | The interface that faces the servers. That would work with no option, but an upgrade would open a port to the network in a process that holds the keys |

Forwarding reads by `--peers` stays. It serves another end, and shares the links.

**Updates.** A contended `INCR` takes a round for each rival, and took about seven at a home: 174 ms at 20 ms. So updates go home only from eight gateways on, or if transactions use the key. The first guess was five.

**Cold transactions follow.** With Zipf merchants most payments have no hot key. On a busy machine, 64 gateways that each ran a few uniform transfers spent ten times the CPU of one, on small batches.
So while an eighth of a gateway's transactions are hot, the others go to the homes too, up to a bound. Through eight gateways that raised payments a CPU-second from 292 to 606, and lowered their rate from 3,545 to 3,122, since the home's one thread is then the limit.
That build also had the [larger store of promises](commits.md#the-cost-of-a-transfer), which gains 18% by itself. At first one hot transaction was enough to follow, so a chance collision could have moved all of a gateway's work.

## What went wrong

The author found each of these with `bench/homes`, before any release had homes. None gave a wrong answer.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Zipf merchants got 804 a second through 64 gateways, and 2,881 through one | By reading, each gateway waited for its turn to enter the roster before it used any home. All of them also swept the same stale entries, and fought over their keys | A gateway reads the roster meanwhile, and leaves most sweeps to the first in it | None. Only the benchmark shows it |
| A sudden crowd on one merchant stopped payments for 3 s | The first transactions took turns until their timeouts, and the home kept changing | A transaction that has waited a quarter of its timeout is recalled, and sent home. An attempt that nobody wants leaves its lines. With the roster's order, the pause is under 1 s | `a_transaction_that_waits_at_its_origin_goes_home_once_its_key_is_hot`, `an_attempt_that_all_have_given_up_frees_its_other_keys_while_it_waits_for_one` |
| After a frozen home thawed, payments fell to one a second for good | The first guess was that origins ran what the home had refused, and so kept it slow. They did, but a later run jammed without that | They no longer do | `a_write_that_a_busy_home_refuses_does_not_contend_with_it` |
| The same, and a new home's first attempt took 500 to 750 ms | The pause had narrowed the client's window. An attempt's first keys held all of it while they waited for the rest, so nothing ended that could widen it | A merged attempt's prepares pass that window | `a_merged_attempt_does_not_wait_for_its_clients_window` |
| Keys paused for 1.5 s after a home failed | Probably the next home's first attempt timed out on old commands, and had to roll back | Only a write with half of its timeout left is sent again | None |

## Figures

These are single runs of `bench/homes` for 4 s on 32 idle cores, with 1,024 callers, ten members, three `mixed` liars and a round trip of 20 ms. Every row and balance was checked. Gateways had no delay between them.
The build lacks the last two fixes above. Cells give operations a second, and p99 in ms.

| Gateways | One merchant | Zipf merchants | One counter |
|---|---|---|---|
| 1 | 1,466 (860) | 3,355 (506) | 21,619 (69) |
| 8 | 1,466 (856) | 3,374 (518) | 6,368 (195) |
| 64 | 1,466 (872) | 3,194 (582) | 6,240 (189) |

No operation failed after the warm-up of 3 s. During that, 16 increments through 64 gateways ended as unknown.
A merchant's attempt has 255 payments and takes 170 ms, of which the network is 60. On four cores of a busy machine, where forwarding's own CPU counts, a later build paid Zipf merchants 3,028, 1,512 and 1,511 times a second, and the last one 2,352 through eight gateways.

The longest pause of one merchant's payments was measured on those four busy cores, with all the fixes above and eight gateways. It was 191, 223 and 1,111 ms after the home was killed, and 480, 591 and 622 ms after it was frozen.
With 64 gateways and without the last fix it was 310 and 665 ms. No payment was lost or doubled, and only the killed gateway's own callers had unknown outcomes.

## Shares

A home once took all of its groups' hot keys, whatever its state. It now tells its origins its *share* of them, and routes its own writes by the same word.

| State | Share | Before |
|---|---|---|
| Stopping | None, and it finishes the writes that it has | Its links ended at once, and each origin had to resolve its writes |
| Back from a pause | None, for as long again and 2 s more | It contended with the next home while it worked off its queue, and then took the keys back |
| Its client's thread is over three quarters busy | A quarter less each half second, but it keeps its busiest key | One core bounded all hot keys |

A busy home keeps its keys while many transactions have hot keys of two homes, since those would only take turns. That shedding is tested against a model, but was not measured: no gateway got three quarters of a core on the shared machine.

An origin leaves a silent home after three ticks, each a 32nd of the timeout, and twice the longest that it has lately waited, up to eight. A fixed three would have moved homes on every busy machine.
Gateways took up a new map only when they next read the roster, so for up to 0.5 s they chose different homes after a group was added. They now do so within a tick.

## What is not covered

The simulator has no gateways, so consent runs only in `tests/transactions/consent.rs`, against scripted homes in `forward/tests/errands.rs`, and on real processes that are killed and frozen. No test cuts the network between gateways, or has homes in several groups.
A home that loses the servers but still answers its origins fails their writes until its own probe fails, which takes up to 4 s.
