# A burst of large gets times out

An independent tester of recorded loads, a model, noticed it. Release 0.2.0 has it too, and it is still open.

## How it showed

200 connections each sent a `GET` of 1 MB at once, with no fault. Up to 29% got `NOTAPPLIED`, though one pipeline of the same gets takes a second. No answer is wrong.

## The cause

A connection's window paces its own pipeline, but each connection may always start one operation. So all 200 start, and each value waits behind the others. A get takes a value that is late for one that a member withholds, and asks more members.
The tester's load fetched 3.1 to 3.4 copies of each value in a burst of 200, and 1.1 to 1.8 in one of 8. In virtual time, 40 gets on a link that carries their values in a second fetch 93 copies, and take 2.4 s.

## Why it is open

A get would have to keep waiting for a member that is delivering this client's earlier values. A liar can do that too, so it needs [a bound of its own](bug-large-values-jam-a-slow-link.md), and a sweep of the simulator. It was traced too late for that, and no fix was tried.

`known_issue_a_burst_of_large_gets_fetches_several_copies_of_each` shows it.

## Cost

Nothing changed.
