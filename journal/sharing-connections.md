# Sharing a replica's connections

## The problem

A replica at its limit dropped the oldest caller that it did not trust, and never anybody else. That failed in three ways.

- The event loop guessed at trust from the requests that went by: any `Hello` that carried a credential. It relied on the
  state machine to close a session whose credential was bad. But the machine checks only a session's first `Hello`, so a
  stranger sent one with no credential and then one with junk, and was trusted.
- A real reader could open every session that fitted. The operator could then not connect, and `namespace revoke` reached no server.
- rustls keeps up to 64 KiB of an unfinished handshake message, and no limit counted that.

The tests missed these because each used one attacker who played by the rules of its role: a stranger that stayed silent, or a
trusted session that was alone. The endpoint's tests also called `trust` themselves, so nothing tested the guess.

## Who decides

The state machine now emits `Admit` once it has checked a credential or found the key in its map. The driver no longer reads requests.

## Who gives way

| Option | Verdict |
|---|---|
| A fixed limit for each credential | An owner issues more credentials, and a fleet that shares one credential would hit it on an idle replica |
| A fixed limit for each namespace | Too low for a cluster with one tenant, or too high for one with many |
| **The largest namespace, and within it the largest credential** | Chosen. It needs no setting, and does nothing until the limit is reached |

Among equals, the newest session goes. A dropped client dials again at once, so dropping the oldest would have every client
displace the next for as long as there were too many.

Nobody is known before the handshake, so an eighth of the places is kept for strangers. They are ranked in the same way, by network and
address, but among equals the oldest goes, since a handshake needs time to finish. A flood from one network then displaces only
itself. A flood from thousands of networks can still displace an honest handshake, if it brings 4,096 connections within that
handshake's round trips.

Ranking does nothing for a caller on the flood's own host. On two cores, the test in which a reader keeps dialling a replica with 96 places
locked `status` out in two runs of three. A handshake takes several turns of the loop, each turn accepts eight callers, and there were twelve places
for strangers. Leaving new callers in the kernel's backlog while the victim is young mends that. Done always, it would let a flood from
a few hundred networks slow accepting to a crawl, since the victim is the oldest only of its own network. So the replica waits only for a host
that has half of the strangers, and for 200 ms. With the default limit the backlog still moves by at least 10,000 callers a second.

## The same fault elsewhere

Going through every queue and table of the endpoint and of the replica's sessions found these.

| What | Fault | Now |
|---|---|---|
| Buffer memory | The largest connection was dropped, so many small sessions could push out another namespace's gateway, or a peer | The same ranking, by bytes. It is built only when the limit is passed, since keeping it current would cost every reply. An eighth is freed at once, so that is rare |
| Turns | Sessions took turns, so a namespace's share was its number of sessions | Namespaces take turns. In the test, one session beside another namespace's eight gets half |
| A turn's budget | Only whole requests counted, so unfinished frames were free | 4 KiB counts as a request |
| Closed sessions | They kept their trust while they lingered for 2 s, which let a peer hold more than its four | They count as strangers |
| A server that connected before a map named it | It stayed a stranger, outside the limit of four | It is admitted when the map arrives |
| Revocations and rotations | Each made a pass over every session of every namespace | They use an index |
| The writers that a session has been shown | It grew as sessions times writers | 256 for a client |
| The metrics port | 64 idle connections held up `/livez` for 5 s at a time | The oldest gives way |

## Unfinished handshakes

Growth of one replica's peak resident memory, for 4,000 connections that each send part of a hello, one run each:

| Bytes sent | Before | After |
|---|---|---|
| 60,000 | 262 MiB | Under 1 MiB, since each is dropped at 4 KiB |
| 4,000 | 28 MiB, not counted | 28 MiB, counted as 12 KiB each |

The effect of these changes on throughput was not measured. They add a hash lookup for each connection that a turn serves, and nothing
for each request.
