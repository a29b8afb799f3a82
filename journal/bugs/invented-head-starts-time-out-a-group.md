# Head starts that liars had invented timed out their group

**Found by** a tester, a model, with mocks of three faulty servers among ten.

**How it showed.** The mocks reported 128 head starts in each of 200 namespaces to one honest server, and answered no client. That server used a whole core, and 35 of 36 transactions timed out.

**The cause.** At each tick of each namespace, `follow_head_starts` searched every member's list for every head start that any one peer had shown. Nobody signs those, and neither the pace nor a ration covered the work.

**The fix.** A tick first asks whether f+1 peers are ahead of the replica anywhere, which liars alone never are. If they are, it groups the head starts by their slots in one pass, and works only on those in which f+1 are ahead. It takes exactly the head starts that it took before.

**An option that lost.** The tester proposed to take only slots for which f+1 peers show a head start. But a peer that has joined its sets otherwise shows the same horizon in its stance, and may be the second witness that a merge needs. A test now keeps that case.

**Its kind elsewhere.** I read every use of a peer's head starts.

| Where | What a liar could add | Now |
|---|---|---|
| `has_horizon_of`, for each head start in each tick and for each key of a lookup | Three sorts and three sets of slots | One comparison, if the whole set has passed it |
| The endorser's `joined_horizons` | A copy of each head start in each tick | No copy |
| Reading a report | A quadratic join of 128 head starts, for 20 µs of rest. Also 48 certificates that were sifted, and then dropped before they counted as signatures | The peer rests for 0.1 ms for each head start, and each certificate beyond three |

**Tests.** `invented_head_starts_add_no_work_to_a_tick` counted 22,872 allocations against 1,431 before the fix. `a_peer_rests_for_each_head_start_that_it_sends` failed too.

**The cost.** A session with true head starts is slower by 0.1 ms for each, whenever they change.

**What is left.** A replica keeps up to 80 KB of each liar's head starts for each namespace. All namespaces that are due still tick in one turn.

**On the real programs.** No transaction failed in four runs of the tester's script. The server that the mocks aimed at still used 72% of a core, against 68% with no head starts and 9% for its mates, in a debug build on busy cores.
That is the work of the mocks' endless pages of true reports. [Their ration](liars-ask-and-tell-without-end.md) now bounds it.
