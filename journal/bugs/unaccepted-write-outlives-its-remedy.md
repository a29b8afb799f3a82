# A new connection's given-up write replaced an answered `SETTLE`

An independent tester of 0.5.0, a model, found it. 0.4.1 has it too.

## How it showed

The gateway stalled for 120 ms. A caller connected, sent `SET`, gave up, closed, and sent `SETTLE`, `ERASE` or `SET` on a pooled connection. The old `SET` landed after the answer. Four threads, or a restart in place, did it with no stall.

## Cause

Before a gateway dates a command, it asks the kernel which connections have closed. It could ask only about those whose tasks had had a turn. A wait of over 250 ms made up for that, so the rule rested on timing.

## Options

| Option | Why not |
|---|---|
| Date a closed newcomer from the accepting task's last heartbeat | That is up to 50 ms early, so `echo SET k 1 \| nc` and then `echo SET k 2 \| nc` would refuse the second |
| Watch the listener, and date closed newcomers from the first command that found it non-empty | It is safe, but in a crowd of half-closing callers nearly every pair is in doubt, and one of each is refused |
| Give those the unused microseconds before that command | One that connected after the command would then count as earlier, and could be undone by it |

These were argued, and not built.

## Fix

The listener is in the same epoll set as the connections. Whoever is about to date a command, and finds it readable, accepts what waits into a *lobby* and so learns of those closes too. The accepting task takes connections from there.
A command that finds the listener empty makes no more system calls than before.

The lobby has room for 32, since its descriptors are under no other limit. Past that the second option applies. It also applies across a restart in place, where the new run takes over the old one's name and time. Under a new name, the old run's cutoffs would bind only writes that had waited a quarter of the timeout.

A gateway can't order two closes that it learns of together, if one is a newcomer's. It counts the newcomer's as the later. That matters only if the remedy's own connection has half-closed too.

## Tests

Two tests in crates/quorate/tests/commands/gateway/new_connections.rs failed before, and a third checks that half-closing callers are not refused. The mutants are `unaccepted-close-missed` and `unseen-close-counts-as-late`. The second escaped those tests, whose outcome depends on which task runs first, so order/door.rs has a direct one.
