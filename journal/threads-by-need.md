# A gateway's threads, by need

## The problem

A gateway started a thread for each 256 connections. [At full size](where-the-time-goes.md) six of them shared four cores with the one client thread that all of them wait for. They used 0.6 of a core, and waited for 1.3.
And that client thread never got help. A home's was full of payments, so its own callers' gets waited for seconds.

## One rule for both kinds

`Balance` looks at each thread's CPU time. One that is 85% busy twice in a row gives half of its work to a thread that is under 40%, or to a new one. The last is folded once it and another are under 60% together, eight times in a row.
Each kind may take half of the cores. CPU time is the signal, and not the time that work waits, since a thread that only waits for a core gains nothing from another.

**Connections** move between two turns. The task is spawned on the other runtime, and its socket registers there at its next use. A coin decides which half goes, since a count of connections says nothing of which are busy.
The age of input [decides whether a write was given up](given-up-writes.md), and each thread's heartbeat bounds that only for its own sockets. So a connection keeps its old thread's bound until the new one has polled its socket.

**Keys** are split in twelve shares for reads and twelve for writes. A *helper* is one more client, which is opened when it is first needed and has its sessions before it gets a share. Reads go first, since they may run anywhere.
Transactions and scripts that may write stay with the first client, which merges those of a hot key. So a busy home first sheds everything else.

A write that moves may meet an earlier one of its key on the old client. The two are then rivals for a moment, as on two gateways. No promise rests on one client: a connection has one operation in flight for a key, and cutoffs are checked in the record.

## Options

| Option | Verdict |
|---|---|
| Tokio's work stealing | It wakes an idle thread whenever two tasks are ready, so turns are never full |
| Choose a connection's thread as it is accepted | Pools connect before the load comes |
| Open all clients at the start. They dial only when used | One that idles for months may know no server that is left. A helper that has been opened reads a key every ten seconds for that reason |
| Replace the whole set of clients | Links to other gateways take that for a new credential, and end |
| Spread transactions too | Two clients that share a payer take turns like two gateways. It needs homes within a process: route by the hottest key, and mark a key as hot when siblings meet at it. Not built, so one core still limits a gateway's payments |
| [The autoscaler of 0.1.0](gateway-batches.md#the-thread-autoscaler) | It searched every client for a put in doubt before each write. Clients now share their doubts, and a route is one hash and one load |

## Measurements

The machine was never quiet enough for a thread to get 85% of a core, so no gain in throughput has been measured. The mechanism was run with a lower threshold instead.

| Threshold | Load | Result |
|---|---|---|
| 41% | redis-benchmark: 200,000 `INCR`s on 200 connections, and 3,000,000 pipelined `GET`s | Connections moved about twenty times among three threads, and a helper took every share and gave them back. The counters' sum was exact |
| 6% | The wallet's mix and payments beside a liar, ordered and not | Shares moved under load, and no answer was wrong |

The first run also showed that ordered `GET`s stayed on the first client, since their waves are transactions. One that only reads now goes where a get would.

A client tells its CPU time ten times a second. Looks of 250 ms would have seen a full thread as 80% and 120% in turn, and never twice as full, so clients are looked at every 500 ms.
