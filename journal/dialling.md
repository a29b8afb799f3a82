# Dialling a name

## The problem

A round of dialling looked the name up, and then tried its addresses one after another. An address that dropped packets took the whole 5 s
timeout, which is also an operation's. And with no answer from DNS there was no address to try, so clients lost each replica that
restarted, though it came back where it had been.

The tests used `localhost` and refused ports, where both a lookup and a failure are instant. The endpoint now takes a resolver, so its
tests can make one fail or hang.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout for each address | Any value is too short for a busy distant server, or too long for a caller |
| Use the last good address once a lookup has failed | A resolver that is down usually hangs for 10 s or more before it fails |
| **Start on known addresses at once, look the name up meanwhile, and add an attempt every 250 ms** | Chosen. It is Happy Eyeballs (RFC 8305), and mends both faults with one mechanism |

The race is won by the TLS handshake and not by the TCP connection, so an address that accepts and then says nothing loses too. That
handshake also makes a stale address safe: only the key in the map can finish it.

The last good address goes first only while the name still lists it. Otherwise a client would stay with an old address for as long as
that happened to work.

A process that starts while DNS is down has no last good address. Keeping addresses on disk would mend that, but a map that lists IP
addresses does so already.
