# A burst of large gets times out

An independent tester of recorded loads, a model, noticed it. Release 0.2.0 has it too, and it is still open.

## How it showed

200 connections each sent a `GET` of 1 MB at once, with no fault. Up to 29% got `NOTAPPLIED`, though one pipeline of the same gets takes a second. No answer is wrong.

## The cause

A connection's window paces its own pipeline, but each connection may always start one operation. So all 200 start, and each value waits behind the others. A get takes a value that is late for one that a member withholds, and asks more members.
The tester's load fetched 3.1 to 3.4 copies of each value in a burst of 200, and 1.1 to 1.8 in one of 8. In virtual time, 40 gets on a link that carries their values in a second fetch 93 copies, and take 2.4 s.

A trace of that run shows three places that ask again:

- The lookup gives up the values that did not fit in the first replies, before the second value of any member has come. It asks one other member for all of them.
- Each of those gets then times out, though its value only waits behind others, and asks a third.
- A replica serves a session 8 MiB in a turn, and refuses the rest. A get that has been refused asks everyone.

## Why it is open

A get would have to keep waiting for a member that is delivering this client's earlier values. A liar can do that too, so it needs [a bound of its own](large-values-jam-a-slow-link.md).

A small fix was tried. A get waited a second for a member that was serving other reads while f+1 were, and asked only one more member after a refusal. That made the test worse, with 110 copies in 2.8 s. The lookup still gave up early, and
the refusals came at moments when no reply was arriving, so those gets still asked everyone. All three places need one measure of a busy link, or the client needs a window on the bytes of its gets. Either is a new mechanism on the path of every read, and no answer is wrong.

`known_issue_a_burst_of_large_gets_fetches_several_copies_of_each` shows it.

## Cost

Nothing changed.
