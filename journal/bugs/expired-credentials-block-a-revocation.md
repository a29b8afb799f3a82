# A failed `revoke --expired` used up the room to revoke a thief

**Found by** a tester, a model, with 16,500 expired readers.

**How it showed.** The command failed and said to rotate, and did so again after each rotation. After its first failure, `revoke` of a stolen credential failed too, and left it its sessions.

**The cause.** It gave the servers every revocation first, and then found that one charter can't list them. It also took keys that a rotation had shut out.

**The fix.** It works out the list before it sends anything, and leaves 1,024 places free. If room is short it passes over readers and those whom a finished rotation has shut out, since none of them can sign. If the rest don't fit, it changes nothing.
Revoking as many as fit lost, since it only moves the failure to the thief's revocation.

**The same kind elsewhere.** Two of the tester's leads were real.

- The command trusted the owner's clock alone, so a fast one revoked live credentials for good. The servers' clocks must now agree.
- A run with nothing to revoke began an era, and a restored copy can follow only eight. Such a run now signs nothing.

**What stays.** A namespace whose room 0.5.0 has used up needs one rotation, as does one with 16,384 real revocations. `rotate` shuts the thief out by itself.

**The tests** are in `rotation::expired`, and the two new ones fail with the program of 0.5.0.

**The cost.** In a closed namespace, `revoke --expired` no longer reaches any server. Those credentials have no sessions.
