# One ring of commands, and one merger

## The problem

In 0.4.1 and the first ordered pipelines, a command had a slot for its reply, a request that waited for its wave, a shape, and a step for each of its keys. Those were four queues. A call had a step in each lane, and an entry in a tree.
Commands were merged in four places: waves on an ordered connection, merges of transactions on an unordered one, the riders of an `MGET`'s second read, and riders on one key. Each had its own rules for deadlines, failures and the window.
The rules had drifted: only merges knew that a call in a standing queue needs more time, and only waves learned their size from the window.

## The design

A command is one *step* in one ring. It counts the steps that it follows, and lists those that follow it. **An ordered connection is one lane,** and an unordered one has a lane for each key. A step that comes while all others have ended is not even hashed.

A *wave* takes the steps that wait for nothing but its members. In one lane that is all that waits, and among lanes it is the old merge. So one function serves both modes. What remains of the ordered mode is `Sequence`: the halt, the doubt and the lull.

| Deleted | In its place |
|---|---|
| The queue of waves, with its own deadlines, numbers and places in the gateway's line | The ring |
| Merges of transactions, and their own part of the window | Waves |
| The gets of an `MGET`, its second read, that one's riders, and the check that they agree | One call. Up to 16 keys are a transaction that only reads, and take one pass if they are idle. `MGET`s with a common key share a wave |
| A step for each key of a call | A count |
| A reading of the clocks before a command is carried | The transaction reads them beside its first round |

Of 447 scripted tests, 442 passed at the first run. The other five counted operations that no longer exist, or showed that waves never learned the sizes of values which they don't return. A call now tells its connection the largest value that it has read.
One test of real processes then showed that a wave of `ERASE k` and a script on `k` ran as an update, which waits for running transactions. Such a wave is now always a transaction.

## What it gained

By itself, no CPU that could be measured. Side by side, the thread that serves connections took 15.6 µs for an unpipelined call before and 16.1 after, and 2.0 and 2.1 for a pipelined get. The guess had been that fewer queues mean fewer misses of the cache.
But most misses were [elsewhere](cost-of-a-command.md).

It removed only 300 lines. With the hubs, the threads and the homes' new parts, the gateway has grown from 16,100 lines to 17,200, without its tests.

It gained in behaviour, since each rule now holds in both modes. A shared ordered connection whose transactions take 800 ms fails under half of its payments, like an unordered one. A short ordered pipeline on a slow cluster ends within one timeout.

## What must wait for the engine

The engine keeps a key's updates in order, and likewise its transactions, but not the two together. With one queue for each key, these could go:

| Mechanism | Lines | Why it stays |
|---|---|---|
| The gateway's line, and waiting in it | 250 | A `SET` would overtake a running transaction, and its cutoff would refuse that |
| Carrying | 220 | It only spares turns in that line |
| Splitting an update that a full namespace has refused | 110 | The engine fails merged updates together |
| The window's limit on load | 100 | The engine refuses only after a second, when a command has too little time left |

The scripted tests still run on a fake store. It orders updates and transactions as the client does, and would have to go with the line.

## Imports

A circle of imports ran through 31 of the gateway's modules. Most of it came from constants and types that lay in the module which first used them, such as `Failure` in the store and two messages in the lanes. The rest was the table of commands, which pointed into the session, and scripts,
which were both a part of a transaction and what runs it. No circle is left among the top-level modules. Files within `lanes`, `runs` and `forward` still import each other.
