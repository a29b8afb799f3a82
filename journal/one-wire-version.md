# One wire version

## The problem

Release 0.3.0 spoke versions 3 and 4 of the wire, so that a cluster of 0.2.0 could be upgraded one server at a time. That cost about 390 lines, and forbade any change to a message.
It also kept four bugs open, because safe behaviour had to be switched off while an old program might be there:

| Bug | What the old program forced |
|---|---|
| [A forgotten decree undoes a rotation](bugs/forgotten-decree-undoes-a-rotation.md) | Generations were counted by one, so a restore could repeat a data key |
| [A key appears after its rotation](bugs/key-appears-after-its-rotation.md) | The rotation had no sweep |
| [An expired key comes back](bugs/expired-key-comes-back.md) | Old clients renewed without a lock |
| [A paused crowd blocks a key](bugs/paused-crowd-blocks-a-key.md) | Old clients kept their places without answering |

Old servers also made no reservation of a map, and no hold for a backup.

## Options

| Option | Result |
|---|---|
| Speak the last two versions | Every fix to the protocol waits for one release, and the replica needs both write paths |
| Speak one (chosen) | The upgrade restarts everything. The handshake names the mismatch, so an old program fails before it sends a request |

## What stayed, and what was found

Stored data is not the wire, so its decoders stay: the extension's first byte, the false member in the register, one-byte counts in scan positions, and ceilings that name no generation.

- **Old ceilings.** The plan was to turn each into a local floor. But a replica proves a floor by showing its signed ceiling, so that a liar can't invent one. An old ceiling therefore still counts until
  the namespace's first rotation, where it means the same as a new one. After that it is only a floor for a replica that starts with it. Nothing is promised under it again, since the floor is the ceiling itself.
- **Full decrees.** A rotation that kept 4,096 credentials had no entry left for its extension, and so ran as it did beside 0.2.0, with the first two bugs. The extension now has an entry of its own.
- **The ping** was a status request with a reserved id. A backup's request for a hold used the same id, so the transport took its answer for a pong. The ping is now a message of its own.
- Three tests of the line used old clients as rivals that never lose their places. Their rivals now answer notices.

A rotation that an earlier release completed without a sweep stays as it is until the next one. The upgrade guide says to make that.

Since 0.5.0, releases that share the one version can run side by side. See [rolling upgrades](rolling-upgrades.md).
