# Gateways that forward trust each other

The journal of [routing](routing.md) admitted it.

## What is left of it

Writes are [no longer forwarded](bug-peer-link-outlives-its-credential.md), and a request no longer carries a deadline, so no two gateways compare clocks. An agent whose clock is wrong fails the read of a key with a deadline, and the origin then reads it. With an agent's clock an hour ahead, and then
an hour behind, forwarded reads of a live and of an expired key were right on real processes.

An origin still believes what its agent says that it read.

## Why it is a limit

The threat model is about servers, which hold no credential. An agent proves the origin's own credential, so it is a client of the namespace, as trusted as the origin. With a writer's credential it could store the false value anyway.
With a reader's it could not, but it must also take a listed peer's address, and can mislead only gateways with that same credential.

To check an answer, the origin would need 2f+1 fresh signatures for each read. Replicas sign no reads, and that would cost more than forwarding saves. Forwarding is off unless `--peers` is given, and the manual and the threat model state the trust.

## Cost

Nothing changed.
