# The default gateway served every local user

**Found by** an independent tester of the defaults, a model. With no options, a user who could not read the credential read and wrote the whole namespace through 127.0.0.1:6380. Only a note in the manual guarded this.

## Cause

Loopback was taken for a private address. It is shared by every user of the machine.

## Fix

Without a password, a TCP gateway serves only its own user. For each connection it asks sock_diag(7) for the socket at the other end, by its exact addresses, and compares the owner.
At its start it tries this on a connection of its own, and stops if the kernel can't tell.

A socket that its owner has closed reads as root's, so a stranger could send a write to root's gateway and close at once. The answer therefore counts only if the socket still has an inode.
The price is that a caller which closes fully before it is accepted is refused too. It could never have read a reply. A half-close is fine.

| Rejected | Why |
|---|---|
| A Unix socket by default | Every program that follows the manual would break, and some libraries have no such socket |
| A generated password | The same |
| `/proc/net/tcp` | It walks the kernel's whole table for each connection |
| Letting root in too | Port forwarders run as root, for anybody |

## Cost

One request to the kernel for each connection, and none for a command. A connection with one `PING` took 146 to 158 µs, beside 123 to 152 µs on a gateway with a password, which makes no such request. Those are three alternating runs of 3,000 from Python, on a debug build and a busy machine.

## Tests

`another_user_is_served_only_with_a_password` runs real processes, needs root, and fails on 0.3.0. `only_an_open_connection_of_its_own_user_passes` covers closed sockets and listeners.
