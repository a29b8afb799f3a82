# The lab's liars on ballots

## The problem

The liars chose their attacks for each request, and found them again by the reply's request id. Verdicts and votes now have no such id, and a key's top is shown in six kinds of message where there were three.

## Choices

- **Attacks are drawn for each request and for each reply.** The other option was a table by key and by batch root, which would hash every batch under every attack.
- **A lie about a key is one function,** which `attack/tops.rs` applies to reads, promises, columns, deferred values, and passes' lookups and fetches. Forgers used to lie only to clients, and now reach peers too.
- **A withheld reply to a pass goes out when the attack stops.** A follower has one request at a time, so `mixed` would otherwise be silent to its peers for most of the time. `stonewall-merges` still drops its replies for good. That showed at once that the new follower never asked again for a fence or for facts, so it has deadlines now.
- **Every name stays,** since scripts use them. Those that say "proposal" now mean a write that is not final.

Six attacks are new: `false-finals`, `hoarded-accepts`, `false-tails`, `false-watermarks`, `false-bounds` and `hiding`.
On its first run, `hiding` left saved writes undecided for good: one member was down, the liars gave no receipts, and the writer had gone before anyone asked for its votes. An idle client now leaves its votes with the replicas.

These liars wrap a real replica and see only their own sessions. Those of `tests/register/group` see everything that anyone has signed, so they can also assemble real certificates and flatter a follower with its own tops.
