# A burst of large gets times out

An independent tester of recorded loads, a model, noticed it. Releases 0.2.0 to 0.4.0 have it.

## How it showed

200 connections each sent a `GET` of 1 MB at once, with no fault. Up to 29% got `NOTAPPLIED`, though one pipeline of the same gets takes a second. No answer is wrong.

## The cause

A connection's window paces its own pipeline, but each connection may always start one operation. So all 200 start, and each value waits behind the others. A get takes a value that is late for one that a member withholds, and asks more members.
The tester's load fetched 3.1 to 3.4 copies of each value in a burst of 200, and 1.1 to 1.8 in one of 8. In virtual time, 40 gets on a link that carries their values in a second fetch 93 copies, and take 2.4 s.

A trace of that run shows three places that ask again:

- The lookup gives up the values that did not fit in the first replies, before the second value of any member has come. It asks one other member for all of them.
- Each of those gets then times out, though its value only waits behind others, and asks a third.
- A replica serves a session 8 MiB in a turn, and refuses the rest. A get that has been refused asks everyone.

## The fix

The first place is the root, so a key now stays in its lookup. That waits for a member which is still sending, for as long as f+1 members keep giving large values that prove true, and half as long again.
A value that such a member refuses is asked for in the next lookup, so a replica's 8 MiB a turn paces the burst.

A liar can send for ever too. So a get waits only while it has over a third of its time left, and the member is then charged the whole delay. A client that takes its values from f members or fewer, at its own provider, goes by those alone.

An earlier try had each single get wait a second for a member that was serving other reads. That made the test worse, with 110 copies in 2.8 s, since the lookup still gave up early.
A window on the bytes of gets was turned down, since a client knows no sizes before its first burst.

## The tests

`a_burst_of_large_gets_fetches_about_one_copy_of_each` and `a_liar_that_trickles_amid_large_values_fails_no_get`, with the mutants `queued-values-are-late` and `trickled-values-awaited`.

## Cost

These figures are from an earlier build of this fix, which had other changes too. 200 connections got 400 values of 1 MB through one gateway for two seconds, twice, on four cores.

| | Gets a second | Failed | The servers' CPU ms for each |
|---|---|---|---|
| Before | 418, 406 | 74, 87 | 2.7, 2.6 |
| After | 492, 505 | 0, 0 | 1.3, 1.3 |

With a compiler on the same cores, the gateway could carry only about 200 a second, which is overload. Then 216 and 219 failed before, and 57 and 9 after.
