# A flood of handshakes from thousands of networks displaces honest callers

**Found by** the author of [the replica's sharing of connections](../sharing-connections.md), a model. It stays a limit, which [the threat model](../../docs/threat-model.md#limits) states.

## Why

Until its handshake ends, a caller is known only by its address. A flood with one connection from each of 4,096 networks looks exactly like 4,096 honest callers, and a replica with finite memory must drop some. It drops the oldest, so the flood must
bring that many within an honest handshake's round trips. Open sessions are never displaced by strangers, and no answer changes. To a new caller the replica is cut off, which the threat model allows the network to do.

| Considered | Why not |
|---|---|
| More places for strangers | It raises the rate that is needed, and the flood then takes the link or the CPU for signatures |
| Prefer addresses from which a credential has connected | It helps a caller that returns to a replica which has not restarted, and no other. A firewall does the same for all, and before the kernel has paid for the connection |
| A secret in the first packet | Every server would hold it, and so would each liar |

## Cost

Nothing changed.
