# A gateway that thawed replaced confirmed values with given-up writes

**Found by** a model that tested 0.4.1. It froze a gateway for 3 s, sent it 50 `SET`s and closed their connections, and then settled and set each key through another gateway.
Beside 200 pipelines of `PING`s, the thawed gateway put the old value over 43 of the 50 confirmed ones.

## Cause

The heartbeat remembered a pause for two beats, or 100 ms, and a connection asked for it when its turn came. A busy thread reached most connections later than that.
Reading showed four more ways in which the same input counted as newer than it was:

- A pause was a length, and was counted back from the turn. A turn that came 80 ms after the thaw put the pause's beginning 80 ms too late.
- The runtime often runs the heartbeat ahead of the tasks that queue. So a thread that was only busy could keep a write waiting for long, with no gap between beats.
- A pause that began within a connection's turn was missed for what that turn went on to read.
- A connection that needed several turns for its input, or was being accepted, knew of the pause only during those 100 ms.

## Fix

Nothing remembers a pause any more. Each connection has a waker that notes the time of the beat before the last. The runtime has polled its sockets since then, so the input is no older.
That time stays with the connection until its turn, and until it has taken what had piled up. A wait of over 250 ms is a pause, whatever caused it. Beats come every 25 ms, so that no shorter wait counts than before.

| Option | Why not |
|---|---|
| Keep the pause until each connection has found its socket empty | Every idle connection would have to be woken, and the runtime reports a socket as empty until it has polled it. It also misses a busy thread |
| The kernel's receive timestamps | Unix stream sockets have none, and TCP gives the newest of the segments that it has merged |
| Count all input as old until the socket is empty | A bulk loader's socket never is, so one hiccup would refuse the rest of its load |

With no pause, the time that a new connection spends behind others in the listener's queue is not counted. That queue holds 4,096.

## Cost

Two uncontended locks for each wake-up of a connection, and one system call for each new connection. Neither was measured.

## Tests

`a_gateway_that_thaws_beside_busy_connections_replaces_no_confirmed_value` uses real processes, and failed on 0.4.1's code. `a_write_is_as_old_as_its_pause_however_late_its_connection_is_served` adds short pauses, a busy thread and long input on a virtual clock.
The mutants are `late-turn-forgets-a-pause` and `second-turn-forgets-a-pause`. No test stops a thread within a turn on purpose.
