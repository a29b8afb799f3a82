# Servers see more than sizes and timing

The manual admitted it, and an independent reader of the promises, a model, set it against the brief's "only sizes and access timing leak". It stays a limit. No name or value leaks, and
[the threat model](../../docs/threat-model.md#what-a-server-sees) lists what does.

| A server sees | Why it must |
|---|---|
| An id that lasts as long as the name | A replica compares a write with its record of the same key, and 2f+1 of them sign for one key. Hiding which key is touched takes oblivious RAM, whose every read is a write of many records, and whose clients share state |
| The credential | It must refuse a reader's writes, a revoked writer's and another namespace's. A group signature would hide which writer signed, but its check costs far more than Ed25519's, which is already the main cost of a write |
| The kind of request | A get changes nothing, a put has two rounds and an update three. To look alike, every get would have to be a synced write, at five gets to a write in the brief's load |
| The version | The brief has replicas sign each write's timestamp, and they must order two of them. An update's version must directly follow its base, which is what keeps it atomic, and so it counts |

The first three are the pattern of access, which we take the brief's "access timing" to mean. The version tells a stolen disk what a running server knows anyway, since it sees every write. A key's size class is what the brief calls its size.

## Test and cost

No code changed.
