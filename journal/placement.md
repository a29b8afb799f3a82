# Placement and changes

The figures come from a debug build on one 32-core machine whose load average was 50 to 95. They
show what fails and what does not, and are no guide to latency. Each run had f = 3, one group, 100,000 keys and the
wallet mix at 3,000 operations a second (`quorate-lab bench --rate 3000`), with a change begun two seconds in.

## One list instead of verbs

The operator must replace servers, add and drain groups and change addresses, and resume any of those after a crash.
Commands such as `add-group` would each need their own record of intent, and their own rules for a change already under
way.

Instead the next map is a pure function of the current map and the list of servers wanted (`placement::revise`).
Resuming is applying the same list again, and swapping a dead newcomer is applying an edited one. The only state is the
directory of signed maps. A map is written there before it is offered, which is what rules out two maps for one epoch.

Signing on a machine with no network then cost little: `apply` writes the draft and exits, and the other machine checks
that the draft is one of the steps that follow its last map. Signing all three maps in one trip was rejected on paper,
because the online machine could then release Settled before the new owners had merged.

## A slot table instead of hashing

Consistent or rendezvous hashing would need no table, but they balance only on average. The map lists 4,096 slots
anyway, so each group gets an exact share, the odd slots go to the groups that are already fullest, and only the surplus
moves. A property test checks that adding or draining a group moves one group's share and no more.

Servers are sorted by provider and dealt round the groups, which is as even as possible when the groups are empty. With
vacancies in several groups it is not, so newcomers are then traded in pairs while that evens the shares. That finds a
local optimum only. The preview shows the result, and warns of any provider with more than f members of a group.

## Copy first

| Adding a group, no liars | Took | Failed operations, of 36,000 |
|---|---|---|
| Copy, then switch | 10.5 s | 0 |
| Switch at once (`--skip-copy`) | 9.4 s | 4,102 |

Neither gave a wrong answer. Skipping stays as an option, because a group that is short of 2f+1 can never finish copying.

## When to switch

Waiting for every future owner lets one liar block a change. Leaving up to f behind is wrong too: replacing one server
has a single future owner, so the change would always switch before it had copied anything. The rule is that f may be
left behind once f+1 others are ready, since one of those is honest and shows how long a copy takes. So a lone newcomer
that lies does block the switch. It would block Settled in any case, and is cheaper to swap while copying.

The first version asked only whether a server had copied. But a new group can copy while one of its members is dead, and
can't vote until all have answered, so the switch would have handed keys to a group that could not serve them. Being
ready now includes voting. This was found by reading the merge rules, not by a test.

Swaps while switching are limited to f a group in each map. A write saved since the switch has f+1 honest copies, and
dropping more members could drop them all.

## What went wrong under silent liars

With three silent liars, one of six runs that added a group failed 1,016 reads on their 5 s deadline. In the other five,
the reads' p99.9 was 0.7 to 2.3 s. The change itself was not at fault. A client ranked only the replicas that had its
epoch, so just after each new map its best 2f+1 included the silent liars, whose recorded latency of a second set how long
reads waited before asking others. Replicas that are one map behind now count toward that estimate. Four runs after that
had no failure, and a p99.9 of 0.08 to 0.54 s.

One of the earlier runs also ended two compare-and-swaps as "outcome unknown", because the replicas no longer knew which
proposal had been chosen. A new owner does not inherit proposals on superseded bases, which is the likely cause: it can happen to a contended
update that is in flight at the switch.

## Ports for clusters on one machine

Tests start many clusters at once, and a port looks free while its server is starting or stopped. Random bases were
replaced by a counter that one user's clusters share. No collision was seen: the change came from working out that
twelve clusters of eight ports overlap in about one run of twenty.
