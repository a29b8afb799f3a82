# Verdicts on the weakened promises and the warnings

A model that read release 0.4.0 and its history listed 22 promises that had been weakened (A), and 21 warnings that stood in for a fix (W). Models judged each again for 0.4.1.
*Stays* means that the caveat is still in the manual. Where a row links no fix, its verdict comes from reading alone. *Open* means that a fix seems possible, and [the list of bugs](bugs.md) has it.

## Promises

| | What was weakened | Verdict |
|---|---|---|
| A1 | Losses after a wrong override, restored memory or one group's restore | Stays. Each has two histories that no server can tell apart. A restored group no longer serves before its operator's step, unless it can't know that it is a copy |
| A2 | Double writes by retrying libraries, and held writes | Stays. A resend has the bytes of a new command |
| A3 | A halved bound for durability around a new era | Stays as worded. For revocations and rotations it is only a wait, which was not shown for restores: [durability-beside-a-missed-era](bugs/durability-beside-a-missed-era.md) |
| A4 | A reader may wait for a writer | Narrower, and open: [restart-forgets-what-is-final](bugs/restart-forgets-what-is-final.md). A reader's backup now waits too, where it kept an undecided write |
| A5 | A corrupted status record tore transactions | Fixed. Its keys give an error again |
| A6 | Deleted keys can come back | Stays, but the commands ask first: [salvage-revives-keys-unasked](bugs/salvage-revives-keys-unasked.md) |
| A7 | No rolling upgrades | Stays. Speaking two wires would be code that only keeps old programs running |
| A8 | Servers see discard times, parents and lists' lengths | Stays. They need the first to drop keys, and the second to decide writes. Hiding the third takes oblivious reads |
| A9 | `resolve` expires | Stays. Otherwise each aborted transaction takes space for ever |
| A10 | Honest servers can be convicted | Stays, and the promise now says so. Such a server has really signed both statements |
| A11 | Merges that stall for good | Most are fixed, and some are open: [stalled-seeds](stalled-seeds.md) |
| A12 | Overload | A writer now leaves disk to other namespaces: [one-tenant-stops-the-others](bugs/one-tenant-stops-the-others.md). Begun writes can still end as unknown |
| A13 | Three exceptions to recovery | The forced merge is narrower: [forced-merge-is-stonewalled](bugs/forced-merge-is-stonewalled.md). Bad sectors under one key, and a liar with an owner, are open |
| A14 | Exceptions on full disks | Narrower: [full-disks-of-0.4.1](full-disks-of-0.4.1.md). That for 0.2.0's disks is gone |
| A15 | A reader can hold writes | It no longer affects other namespaces. In its own it is open |
| A16 | A revocation can be blocked | Stays. Sessions end at once. Voiding signatures needs a horizon, which could erase a declared server's last copies |
| A17 | Frameworks need other settings | Stays, as A2 and W2 do |
| A18 | A put can wait, or get another's certificate | Stays. Blind puts [lost writes](no-blind-puts.md) |
| A19 | Stale figures | Open. They must be measured again after the last fixes |
| A20 | Two waits past the gateway's timeout | Stays. An earlier error would make phpredis repeat a committed `EXEC`, and Jedis and ioredis drop a write |
| A21 | A fresh cursor can be refused | Fixed for a stream that runs, and open for a short one: [live-stream-is-refused-at-a-move](bugs/live-stream-is-refused-at-a-move.md) |
| A22 | Handshake floods, slow clients, shortened lifetimes, the cap on transactions | Open. Nothing new was tried |

## Warnings

| | The warning | Verdict |
|---|---|---|
| W1 | Turn retries off | Stays. A library's name does not show its settings |
| W2 | One connection for each `WATCH` | Stays. After a reconnection the gateway sees a valid `MULTI` |
| W3 | Keep clients from a restored group | Enforced by the mark, except on snapshots that don't show that they are copies: [restarted-copy-forgets-lost-peers](bugs/restarted-copy-forgets-lost-peers.md) |
| W4 | Install the current map in a restore | Enforced, with the same exception |
| W5 | Repeat orders and revocations after a restore | Quotas and evictions that any server has are repeated. The owner can revoke before the group serves, but nothing can make it: [restore-forgets-orders-and-admits-a-thief](bugs/restore-forgets-orders-and-admits-a-thief.md) |
| W6 | Expired writers can plant writes | Narrower, and open: [expired-writer-plants-through-a-liar](bugs/expired-writer-plants-through-a-liar.md) |
| W7 | Check each reply | Stays. The library drops the error, and a closed connection would make ioredis resend |
| W8 | No quota by default | One namespace beside others now has a share. Several together can still fill a disk |
| W9 | Keep a gateway running | Stays. Only a writer's signature can decide a write, and servers must not have one |
| W10 | Never store a list's head | Enforced |
| W11 | Never format twice, or copy a server | The first is enforced where the key's directory keeps a record: [second-format-serves-an-empty-store](bugs/second-format-serves-an-empty-store.md). A copy with its memory can't be detected |
| W12 | Wait before ending another gateway's write | Stays. A shorter wait needs agreed clocks |
| W13 | Check a backup's signer and time | Enforced for a revoked signer and another namespace. Nothing shows that a newer backup exists: [restore-takes-the-wrong-backup](bugs/restore-takes-the-wrong-backup.md) |
| W14 | Don't clone a client, or let it dump core | Nonces are fixed: [cloned-client-repeats-nonces](bugs/cloned-client-repeats-nonces.md). Ballots stay, and a library must not change its host's limits |
| W15 | Read the preview, and stop servers from one place | Stays. An old list is a safe change, and two stops cost only time |
| W16 | Empty old copies before a salvage | Enforced, unless it is signed offline |
| W17 | Read changes from a file | Fixed for pipes: [cursor-passes-lines-in-a-pipe](bugs/cursor-passes-lines-in-a-pipe.md). An expiry may still get no line |
| W18 | Keep writers out of a restore or an import's source | Both now fail if it is ignored: [copies-pass-over-concurrent-writes](bugs/copies-pass-over-concurrent-writes.md) |
| W19 | Commands on different keys run concurrently | Stays. Ordering them costs 2 to 50 times: [order-across-keys](order-across-keys.md) |
| W20 | Firewalls for metrics, the map and proxies | Stays. Neither has a name or a value, and a proxy under the gateway's user is that user to the kernel |
| W21 | Deleted secrets linger | Stays. A liar can keep every ciphertext, and an old backup is a file that Quorate no longer has |
