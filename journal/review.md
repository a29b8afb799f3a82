# Reading the code against its promises

The simulator checks answers. It does not measure memory or CPU, its liars answer only when asked, and it has one
namespace and an honest operator. So the code was read, by a model that wrote none of it, for what that leaves out, and
against the documentation of the libraries that it uses. Every fix below has a test that failed first. Most are in
`crates/quorate-protocol/tests/hostile`. The costs of the attacks were reasoned from the code, not measured.

## Faults found and fixed

| Who | What it could do | Fix |
|---|---|---|
| The operator | Admit a second owner, and sign a rotation with its own data key. Clients would encrypt all later writes under it | A client takes a decree only under its own admission |
| A liar | Keep a key from ever being fetched. Followers left a key to the peer last asked for it, and a liar that answered promptly and listed the key again was always that peer. That stalled every merge | A follower also counts its own wait |
| A liar | Feed a rebuilding replica every proposal ever made. With no records yet, all looked live, and went to memory and into each checkpoint | Past 64 MiB, records are pulled first |
| A liar | Replay old proposals in background repair, and push out those that clients still pursue | Only a merge takes proposals |
| A liar | Send 8 MiB of absent testimonies, each a byte on the wire and about 200 in memory | The decoder takes 64 |
| A liar | Send forged maps, credentials, rotations and standings unasked, or real incarnations, at a signature check each | An allowance for each session. A standing past it is postponed, which is only a delay |
| A liar | Have honest replicas send every session a standing with every reply, by offering incarnations outside the rate limit on fences | Only fences are announced at once |
| A liar, a reader | Ask for 128 pages, fetches or audits in a turn. A liar could also open any number of sessions | 4 in a turn; 4 sessions a peer |
| Any writer | Pick ids that all collide in a replica's hash tables. Foldhash's `FixedState` multiplies by a public constant whatever its seed, and its documentation warns of this | aHash, with all four keys from the secret seed |
| Any writer | Leave proposals unstored without limit, or queue prepares from sessions that it then closes | Limits for each namespace |
| Any writer | Push another namespace's proposals out of memory, so that its updates end as unknown | That memory is kept by namespace |
| A stranger | Fill the connection table, by sending one frame on each | Any caller that has not shown who it is can be displaced |
| A stranger | Offer forged maps without end | The first ends the session |
| Nobody | Listing read only n of a standing's incarnations, though a change makes more | It reads 2n |
| Nobody | The gateway escaped label values that `prometheus-client` escapes | Once |

Refusing a proposal for lack of room looks like being outbid, item by item. Refusing the batch would have refused the
records in it too, and storing those is what makes room.

A rate limit in the network layer was considered for the floods, since delay is always safe. It fails: liars' fences
make honest replicas send standings, so the limit would have throttled honest sessions.

## Checked, with no fault found

| Area | What was checked |
|---|---|
| Signatures | Each statement has a length-prefixed domain and the cluster, so none can be taken for another or for a TLS handshake. The cache of checked roots covers the signer and the signature |
| Merkle trees | Leaves and nodes have different domains. Paths are bounded, and spare side bits refused |
| Sealing | Nonces are random. The associated data has the cluster, key and version. The name inside is compared on reading |
| TLS | Version 1.3 only, no resumption, ALPN required. Both sides' handshake signatures are verified, and the replica's key is pinned. rustls updates traffic keys itself |
| fsync | Files are synced before a rename and directories after. A failed sync poisons the writer. The marker is written between the sync and the first read |
| age | Streams are finished, and read to their end. Parts are bound by the manifest's hashes |
| Redis | Integers, inline commands, `SET` options, `HELLO`, `AUTH`, `RESET` and RESP3 types, against Redis's behaviour as known; no server was run. Errors can't hold a line break |
| Namespaces | A client names keys by id alone. Write-backs and offered facts are held to the session's namespace |
| Arithmetic | Counters, steps and ballots from peers use checked or saturating operations |

## Left as limits

These are in [the threat model](../docs/threat-model.md).

- There are no quotas on disk, index memory, sessions or an owner's credentials.
- A liar that works with a writer can give a merging replica unbounded proposals. Dropping them could lose a chosen one.
- Sizes are not padded, so deletes can usually be told from puts.
- The map is public, since a retired server learns of its retirement with no credential.
- A testimony names a stamp with no writer's signature. Adding one would not stop a liar from claiming a new incarnation.
- Repair recognises fingerprints across keys, which allows a multi-target search of about 2^67 hashes.
- `rand::rng()` is not reseeded after a fork.
