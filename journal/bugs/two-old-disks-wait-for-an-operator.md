# Two old disks beside two intact ones waited for an operator

A script of an independent tester, a model, showed it when its control began to fail. It was never released.

## How it showed

Two of four members came back on old copies of their files. They merged, and then stayed `restored`, so the group served nobody. In 0.4.0 they caught up by themselves, as the fifth promise requires.

## Cause

[The guard of restored groups](erased-era-outranks-later-writes.md) let an unmarked copy serve only beside 2f+1 peers that were no copies. But the promises allow 2f old disks. The same count held a moved server beside one dead peer.

## Fix

An unmarked copy that has merged needs f+1 witnesses. One of them is honest, so the group was not restored as a whole. No higher count will do, since 2f old disks leave only f+1 others. A witness is a peer of which both of these hold.

- **It has not shown itself as a copy or as lost since this server started.** So a marked peer is none. Nor is one that had no copy and was rebuilt from the others, or one that `cluster restore` has released since.
- **This server has listed its facts while it voted, under the same map, and has their eras on disk.** A restart forgets who was a copy. A released peer can then be a witness, but it hands over all that the operator's release would have checked.

A marked server still waits for the operator, whatever its peers say. A member that is declared faulty no longer counts by its silence.

| Rejected | Why |
|---|---|
| Only lower the count | A released peer and a liar would release a copy that lacks the restore's era. A rebuilt peer and a liar would release a restored group |
| A server says for ever that it was once a copy | After every server had been moved, none could be a witness |

## Tests and cost

Four tests in `tests/hostile/restores.rs` cover the count, the dead peer, the rebuilt peer and the released peers. `copies.toml` has four mutants for them. No test covers the wait for the eras to reach the disk, and the simulator makes no unmarked copy that shows.

The guard against a forgotten mark is weaker. 2f unmarked copies now serve beside one intact member and f liars, which they can't tell from f+1 intact members. A copy that restarted after a peer was rebuilt took that peer for intact, so [the first condition was replaced](restarted-copy-forgets-lost-peers.md).
