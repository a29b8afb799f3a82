# Abandoned proposals

Times are from a 32-core machine that was busy with other work, with a load average of 20 to 40, and each is from one run.
The counts of bytes are more reliable than the times.

## The problem

A proposal stayed on a replica until its key was next written. A client that died or gave up between its accept and its store
left one behind, and for a key that is written once, nobody ever came back. At 64 MiB a replica refused every new accept of the
namespace. Two recipes stopped the first release for good:

| Recipe | Jammed after |
|---|---|
| f = 1. Kill a gateway 0.3 s after 200 `SETNX`s of 1 MB were sent to it | Four kills |
| f = 3 on six cores. 40 connections each pipeline 10,000 `INCR`s of new keys | Two rounds. With f = 1, four rounds did not do it |

Every later update ended as "outcome unknown", since it had been promised and had signed its accept.

## Why a million seeds missed it

- A run had about 30 operations with values of a few bytes, and the limit was a constant of 64 MiB. No run reached it, or any other
  bound but that on staged bytes.
- A run used one to six keys, and wrote them again and again. That cleared abandoned proposals as a side effect.
- Nothing looked at what a replica still held at the end, and the last operations used the same keys.
- The one test of the limit checked that it held, and that storing a record made room. It did not ask who would store one.

The bounds are now a value, `Limits`, which three seeds in ten shrink. Clients die on keys that nothing else writes. After the faults, a
run updates a fresh key and waits for every bounded thing to empty.

## Options

| Option | Verdict |
|---|---|
| A larger limit | Only delays the outage |
| Drop a proposal when it is old | It may have been chosen. The mutant `old-proposals-dropped` gives a base two successors |
| Keep proposals on disk only, with an index | Changes the store, the feed and merges, and still leaks |
| The proposer goes on after its deadline | Misses crashes |
| Replicas finish proposals among themselves | They can't sign a record |
| **Replicas offer old proposals to a writer, which finishes them** | Chosen. [The protocol](../crates/quorate-protocol/README.md) has the rules |

The design had been checked in a small model, in which all proposals had one size and a lapse took no time. Building it added these:

- **The oldest proposal of an offer has its own place.** An adopter may find a later and larger proposal than the one offered. Two replicas
  could then fill a member's 1 MiB with different ones, and block each other. This is from reading, not from a run.
- **Adoptions run apart from the client's own updates.** Sharing a key's instance would have been less code. But a liar could then hold up
  any key by offering an instance that one honest replica has forgotten.
- **A useless offer costs its member time**, 2 s for each MiB, and a chosen proposal gives its share back. An honest backlog drains at full speed.
- **A batch that is sent again drops the shares of offers that have lapsed.**

One gap was left. A client may reconnect to one replica before it notices that another has restarted, and so put an outdated offer in that one's share. If
that happens for every honest member at once, and the liars don't help, the jam lasted until a restart or a rotation. It was [later shown, and fixed](bugs/outdated-offers-jam-a-namespace.md).

## What the first version got wrong

The test was the store that the second recipe left, after a reboot of all ten servers. The merges gave each replica the union of its
peers' proposals, 110 MB of notes.

| Build | First update | What was wrong |
|---|---|---|
| As designed, unoptimised | 41 s | All ten members offered much the same proposals, and the writer ran each ten times |
| One adoption for each instance, but for each offer's oldest | 17 s | The replicas wrote 15 GB. See below |
| With the store's fix, optimised | 11 s | No update was let in until the union was under 64 MiB again |
| 1 MiB of new proposals is allowed beside what a start or a merge found | 0.5 s | |

The backlog still takes about 15 s to drain there, and updates take 0.2 s meanwhile. On the first recipe's store, the first update takes 0.05 s
and the backlog is gone in 2 s. On new clusters, eight kills of the first recipe and three rounds of the second left no jam. The gateway had by then
learned to slow its readers, so the second recipe no longer tests adoption.

**Adopters starved a live proposer.** An existing test, with a slow honest member and a liar that refuses every ballot, began to fail. The first guess was
a new pause between accepts. A trace showed that the proposer spent eleven ballots learning to wait for the slow member, forgot that when it was
promised, lost its accept, and began again. That took over 2 s, so four adopters joined in and did the same. A proposer now keeps its patience until it succeeds.
That update takes under 3 s, and under 5 s against four adopters.

## Why other namespaces suffered

With the first release on the jammed store, another namespace's put p99 was 5.5 ms while the jammed one was idle, and 52 ms while 2,000 of its updates were failing. There were
two causes.

1. **Refused proposers never paused.** A full replica still promised, so each failing update prepared, signed and was refused as fast as the network allowed. The cluster's CPU
   time doubled. A new update is now refused at its prepare, which costs no signature, and a refused accept is followed by a pause of up to 0.5 s.
2. **Compaction rewrote the notes without end.** Each segment starts with all notes, and also ends at 2^18 records. With 110 MB of notes and small records, every segment
   looked mostly empty, and compacting it filled the next. That put a 110 MB write in the commit path every second. [Compaction](compaction.md) has the fix.

There is no like-for-like figure for the new build, since the same updates now succeed: 107,500 of them saturated the six cores, and the other namespace's p99 was 72 ms. That
is ordinary overload, which this work does not address. A namespace that stays full, as a hostile one can, still costs one rewrite of its notes for each segment.

## Bounding a merge

A liar with any writer's key could give a merging replica any number of valid proposals. None can be dropped: of the 2f+1 peers that a merge counts, only one
honest one may hold a chosen proposal.

| Option | Verdict |
|---|---|
| Keep only what f+1 peers list | Loses chosen proposals |
| Finish the merge, but refuse that namespace's prepares until its proposals fit | The best isolation. But the mark must be durable, and be inherited by every later merge, and a liar can claim it for any namespace. On paper only |
| A fixed limit for each peer, equal to a namespace's room | An honest peer that has merged holds more, so a tenant alone could stop a rebuild |
| **Stop counting a peer that lists over f+1 members' worth, and charge what several peers list to the one with the most to spare** | Chosen |

A liar gains nothing that silence did not give it. The cost is that what a liar left on an honest replica may later put that one over the limit, if
nobody adopts it. The later merge then waits until its replica is restarted, or the namespace is evicted or rotated. A writer that refills the reserve
after each of many restarts of one server could do the same.

All namespaces share 384 MiB, and the store fails at 1 GiB of notes. With first come, first served, six hoarders would stop everyone. A threshold in proportion to the free room
fails at about thirty, since hoarders give nothing back. So each doubling of what a namespace holds closes a sixteenth of the total to it. The first version counted
merged proposals too. Reading it again showed that one tenant and one reboot would then have filled the total when f = 3.

## What the small bounds found

The first 1,500 seeds had four failures, with two causes.

- **A full replica could not merge from only f+1 peers.** It lists proposals past its room only after f+1 feeds have ended, and it left the peer that it was asking out of that count.
  So in the first release, a jam together with a dead server that the operator had declared left a rebooted replica waiting for ever.
- **A full queue of prepares failed updates after one second**, though they had time left. They now try until their deadline. Reading that code also showed that a crowd on one key
  kept its namespace from updating any other.

A sweep of 30,000 seeds then had seven failures, with three causes.

- **A release overtook its prepare**, which was waiting for a cold record, and the prepare then held its key for a whole turn. A liar's offers made a client send such
  prepares faster than they drained: `Drained` found 941 in line. A release now also cancels a prepare that has been set aside.
- **With a namespace's queue full, rivals on a key had no order.** A dozen adopters each held the turn at some replicas and were refused at the others, for 45 s. Short queues
  now have room beyond the limit. The seed could not be replayed with the fix, since the schedule had changed by then.
- Five were the simulator's own. With no room for superseded proposals a replica forgets at once, and the check did not allow for that.

Seeds caught `adopter-carries` on one build and not within 2,679 on the next, so it has a schedule. Two mutants first escaped their schedules, because the silent liar in them still made honest offers. Those drained the other replicas through its share of the reserve.

## The cluster test's set-up

The test lets 64 writers each send a proposal of 1 MiB to four replicas, through relays that hold back every reply, and waits until two replicas have logged them all.
On a loaded machine that wait failed in two of four runs. The logs of those runs had stopped growing about ten seconds after the burst, with 16 to 64 proposals each, and the
replicas were idle from then on. Each log lacked different proposals, so single sessions had been lost, and not writers or replicas.

A client drops a session whose bytes nobody reads for five seconds (`TCP_USER_TIMEOUT`), dials again, and sends its accept again. Behind the cut the new handshake gets no
answer, so the accept is never sent. The burst of 256 MiB kept about a thousand sockets at a zero window for six seconds even in runs that passed. Eight copies of the test on two
cores, beside eight busy loops, did not fail. Stopping the relays for 6.5 s in mid-burst did: the kernel counted 217 timed-out connections, and the logs lacked 217 of 256 proposals.

The product did what it should, so the set-up changed. The writers now send four at a time, and each first hears from all four replicas. Cutting the replies of only two replicas
would need no session to survive, but the other two would offer the proposals for adoption, and an adopter's prepare could outbid an accept that is still on its way.
