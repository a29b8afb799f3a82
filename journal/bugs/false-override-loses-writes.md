# A wrong override, a restored memory or too many bad disks can lose writes

**Found by** the authors of recovery and of [the independent check](../independent-check.md), all models. Each part stays a limit, which [the promises](../../docs/promises.md) and [the overrides](../../docs/recovery.md#overrides) state.

| Part | Why no fix is possible |
|---|---|
| A wrong override | An override exists only where the replicas can't tell two histories apart, and one of them has a write on the servers that they would do without. If they could check it, they would not need it. What can be checked is: each override names one wait, a lost disk refuses `vouch`, and `declare` takes at most f servers. The alternative is a group that stays stopped for ever |
| A server that is restored with its memory | Its disk, marker and sessions are those of a server that was only paused, so it behaves as one. Its peers could tell only if every vote first reached a quorum of them, and f liars would still back it. It has signed two different answers, so it is one of the f liars |
| Liars, lost disks and old disks that together pass 2f | A saved write is on 2f+1 servers. If all of those lie or have forgotten it, no copy is left to find, and no trace that it existed. Lost disks are evident, so with more than f of them the group waits. An old disk after a reboot is not, and to wait after every reboot would make each power cut need the operator's key |

The threat model allows f liars and any number of crashes and restarts. None of these is a crash or a restart.

## Cost

Nothing changed.
