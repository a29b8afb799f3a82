# A process's unknown put replaced its own later write

An independent tester who followed up untried leads, a model, found it in the `Loader`. Another showed it in [the gateway](unknown-set-outlives-settle.md).

## How it showed

Past 4,096 puts, a `Loader` put `first`, which ended as unknown, and then saved `last`. Up to half of the keys went back to `first`. A clock that was ahead had once
written them, so both puts took the saved counter plus one, and a random tag decided.

## The cause

The table of puts in doubt belonged to one client, and a long load uses up to five. So does any program that opens a second client, as for a renewed credential.

## The fix

[Puts are updates now](../no-blind-puts.md), and the table is gone. The tests are in crates/quorate-lab/tests/cluster/unknown_writes.rs and crates/quorate-client/tests/library/unknown.rs.

## The first fix, in 0.3.0

All of a process's clients of one namespace list their puts in doubt in one table. A client adopts a listed put before it writes that key, with the rotation that
the put's client knew, and the old rules then apply. A client that ends leaves its puts to the others. While the table is empty, this costs an operation one atomic load.

Giving every put to every client at once was rejected. Each would have sent all of them again, during the very overload that makes puts unknown.
At first an adopter sent the put again at once. On a link that reset at each large record, that kept failing the very write for which it had adopted the put, so it now waits 5 s.
Choosing the loader's client by key would have mended only the loader, and not against its caller's client.

## What blind puts could not fix

A library client that was cut off still sends its unknown put when it returns, over what other processes' updates saved meanwhile. These ways to stop it were weighed.

| Option | Why not |
|---|---|
| Read first, and drop the put if the key has changed | A liar or a delayed packet may hold the signed put. It could then land after this client's own next update, which today is ordered after it |
| Keep it, but send it only before this client's next update of the key | It replaces the same writes, only later. And the table never empties, so new puts are refused for good |
| Outrank it with a put of the current value | That put is not atomic with its read, and replaces concurrent updates |
| Have a settle jump to a higher counter | A put that is saved in between vanishes under the old value |
| Have replicas refuse puts under a durable fence | That is ballots for puts, and so an update |

The client already drops the put in the one case where that is sound, which is once a higher record is saved. A signed put that nobody may refuse can take effect whenever it
arrives. A key that must be settled from another process has to be written by updates, as the gateway now does.

For the same reason, two puts that both find a counter ahead of their clocks are ordered by their tags, and an unknown one can outrank another process's later delete.
A clock in the tag would order them, but the tag's random bits are all that keeps the Paxos instances of two concurrent puts apart.
