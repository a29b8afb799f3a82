# Changing the map under load

The aim is that no call fails, and that the payments' p99 at most doubles, while a group is added or a server replaced. Adding a group failed 500 to 2,700 calls in each run of `bench/failures`.

## Method

A throwaway patch logged every call's times, each server's standing, each attempt, each client's delays, and each role's CPU. Runs had f = 3, three gateways and eight cores, of which the host took up to three. The stores had 3,000 to 20,000 customers, in memory. **Each figure is one run,** so only large differences count.

## Causes

| Cause | Fix | What that changed |
|---|---|---|
| [The switch listed the whole store](bugs/switch-lists-the-whole-store.md) | Cursors outlast the split of a set | The keys that move paused 145 ms, and not 780 |
| A newcomer was a second behind at the switch, and looked whether it had merged only every 20 ms | It pulls every 31 ms, waits for no batch from a writer, and looks every 2 ms | 45 to 100 ms, and 140 at a round trip of 20 ms |
| Beside silent liars, each lookup of an undecided key waited 390 ms for them, twice in a row | A merge waits once, and not for a member that has long ignored it | 140 ms, and not 990 |
| [Every map stalled the writes in flight for 250 ms](bugs/new-map-stalls-writes.md) | Their old turns lapse after 10 ms | The p99 of the half second of a replacement's switch was 172 ms, and not 331 |
| [One stall got the next transactions refused](bugs/one-stall-refuses-transactions.md) | A stall raises the usual time only once | It had caused 49 of 49 errors in a replacement at 20 ms |
| The home's client thread was the bottleneck after the switch. It saw round trips of 30 ms where other gateways saw 3. A thousand calls had left their columns, and the settled map made them all begin again | Only eight calls a group prepare until the members' bounds admit the client's ballots. `apply` rests two seconds before it settles a busy cluster. Voters put off their whole listings | Together: the median payment was back under 150 ms after 250 ms, and not after 1,000. These three were not timed apart |
| The new group's hot keys moved to a second home at the switch, and the two homes' attempts met at customers' keys | [One home](homes.md) until it is busy | A p99 of 373 ms with one home, and 541 with two |
| A newcomer has no clients, so nothing paced its copy. Ten of them took every core | It rests in proportion to its waits for a core | 1,850 errors during the copy became 0 to 190, nearly all in the second in which ten processes start. **The copy takes three times as long on busy cores** |

Those runs counted every wait. But waking up takes 10 to 20% of the running time even beside idle cores, which made a voter's catching up two to three times slower. So the first 25% are now free, and the rest counts 24 times.
The rest halves whenever the backlog has not shrunk in two seconds. Otherwise live writes could outrun a copy for ever.

## Results

These had three `mixed` liars and 3,000 customers. Cells are the payments' p99 in ms, and in brackets any failed calls. Beside liars, it is liars that are killed or frozen. All but the last column are from before the last changes to the homes, the passes and the rest.

| Case | 2 ms, 5,400 a second | 20 ms, 3,600 a second | 2 ms, at the end |
|---|---|---|---|
| None | 100 | 246 | 90 |
| A server is killed | 101 | | |
| A server is frozen | 114 | 247 | |
| An honest server loses two thirds of its CPU | 142 | 328 | |
| A server is rebuilt | | 268 | |
| A provider leaves and returns | **203** | | |
| The liars restart in turn | | 317 | |
| A server is replaced | | 365 | **276** |
| A group is added | | **750 (26)** | **496** |

So no call failed at the end, but **the p99 still more than doubles** in a replacement, a provider's return and a new group. The 26 were attempts of two homes that met, which all transactions' sharing one home has since addressed. That case was not run again at 20 ms.
On four crowded cores, `bench/gateway-change` failed no call, where it had failed up to 179 payments. A slow server does slow every gateway beside liars, since a quorum then needs it: a get's p99 rose from 25 to 49 ms. With no liars it stayed near 15 ms.

## What lost

| Option | Why |
|---|---|
| Threads of low priority for a copy | A process without privileges can't raise them again for the switch. And the loop takes 69% of the time, the checks only 13% |
| Pacing by the clients' own delay, which lookups carry | It would have to slow the old members, who do a seventh of the work, so that a busy group could hardly rebuild a server |
| Carrying the stayers' cursors across a split too | A new set drops what the old one had staged, which its cursors count as held. Putting their listings off was enough |
| Releasing at a new map the promises of writes that never left | Releases are lost anyway at the members that have yet to enter the epoch |

## What is left

[A later entry](maps-with-the-same-voters.md) goes on from here.

- **Twenty servers on the same eight cores** have a p99 of 110 to 190 ms with no change under way, against 80 for ten. Newcomers that only follow cost about as much. So on one machine the aim is out of reach for a new group, whatever the switch costs.
- **A process that starts** takes about 0.3 s of CPU, a third of it in page faults, before any backlog makes it rest. That is the slowest second of a new group and of a provider's return on one machine.
- **Calls that begin again each take a ballot of their own,** in messages of their own. In columns, at one ballot, they would cost a tenth and could not wait for each other.
- **A split makes a member's acceptors anew,** so even keys that stay have their ballots refused once, and lose their recent headers.
- **An update that lost just before its key moved** can still end as unknown. Close following narrows that to some tens of ms, but the cure is to ask the old owners for headers, which was not built.
- **A copy takes all live writes by listing and lookup,** at about 80 µs each, since a newcomer drops the receipts of batches that it lacks until its listing ends.
- **No test shows that a merge waits only once** for a member that has just fallen silent (`Pass::awaits_old_group`). It needs two lookups in a row, and six schedules with one unfinished put took as long without the rule.

## A provider that is cut off in silence

On 56 machines, 706 calls failed while a provider was cut off, most of them six seconds in. The guess was that giving up a silent connection hurts.

The case `cut-provider` drops the packets of three servers for ten seconds. It showed nothing when the connections timed out, and failed no call. That run's own reports say why the guess was wrong. Every error was a write of a hot key that was refused as held by others, and they came in three bursts, at 2, 6 and 11 s.
The payments' p99 had been about a second even before the cut. Meanwhile two of the seven servers that a quorum then needed were losing half of their CPU to their hosts. So the likely cause is a stall that got the next transactions refused, as above. That was not reproduced.
