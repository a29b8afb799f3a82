# A forwarding gateway believed a peer that could not write

**Found by** the author of [routing](../routing.md), a model, who first listed it as a limit. An origin believes what its agent says that it read. A thief of a reader's credential who took a listed peer's address could so invent values, which that credential could never have stored.
So could the thief of a writer's credential after its revocation, for as long as the origin was not given a new one.

## Cause

A link proved that the peer has the gateway's own credential, and nobody asked what that credential was still good for.

## Fix

Links rest on a lease. Each probe read that succeeds with a writer's credential renews it for five seconds from that read's start, and one that fails ends it. Both ends check the lease before they take any message.
So a peer can make a gateway believe only what it could have stored itself a few seconds before. The lease also runs out if a thief cuts the gateway off from the servers, or the gateway is paused.

| Rejected | Why |
|---|---|
| Check each answer | That needs 2f+1 fresh signatures for each read, which costs more than forwarding saves |
| End a link when the servers say "revoked" | Whoever can stand in for a peer can also keep that message away |
| Refuse to start with `--peers` and a reader's credential | Such a gateway is right if it reads for itself, so it logs why it does |

## Cost

One lock and one reading of the clock for each turn of a link. Gateways with a reader's credential no longer forward.

## Tests

`an_origin_believes_no_agent_that_has_only_a_readers_credential` was an expected failure. `an_origin_believes_no_agent_once_its_probe_fails_or_is_overdue` has a scripted agent too. `a_link_ends_when_its_credential_is_revoked` runs real processes, and fails on 0.3.0.
