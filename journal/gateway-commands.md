# Transactions and expiry in the gateway

The library has all the logic of both. What the gateway had to decide is how they keep a connection's order, in which each key's commands
form a lane with one operation in flight. None of the options below was measured against another; the choices were made on paper.

## A transaction in a pipeline

| Option | Verdict |
|---|---|
| Wait for all earlier commands, and hold all later ones | A client that shares one connection, as node-redis does, would run one transaction at a time and stall its reads behind each |
| Give the transaction a step in each of its keys' lanes, and start it when it is first in all | Chosen. Steps are numbered in order of arrival, so two can't wait for each other |

`WATCH` is such a call too, so `WATCH`, `MULTI` and `EXEC` may come in one packet. Transactions of one connection on one key take turns.
Merging those is left to do.

## MGET

The library decides from the gets' marks whether they may show half of a transaction, and then reads again. By then a later `SET` in the same
pipeline could have run, and the `MGET` would show a write that followed it. So each `MGET` of several keys is followed by a call that holds
its lanes, and usually ends at once with no operation. Handing the whole command to the library would have been simpler, but its gets would
then escape the gateway's bounds on memory. The price is that pipelined `MGET`s which share a key no longer share a read.

## Time

A command with a lifetime first reads the clocks, once for all that wait in its lane, and its action is rewritten with an absolute deadline.
So actions stay pure functions of a key's content. The same function serves a lone update, a transaction and a forwarded command.

## Where it differs from Valkey

The differential test sends both about 41,000 random commands, with deadlines, watches and transactions. It found one difference: a deadline
beyond 584,000 years is cut to that, since deadlines are microseconds in 64 bits. The test leaves out two known ones. A write that changes
nothing is not saved, so it does not disturb a watch. And `SELECT`, `CLIENT` and the like spoil a transaction.
