# The lab's liars on ballots

## The problem

The liars chose their attacks for each request, and found them again by the reply's request id. Verdicts and votes now have no such id, and a key's top is shown in six kinds of message where there were three.

## Choices

- **Attacks are drawn for each request and for each reply.** The other option was a table by key and by batch root, which would hash every batch under every attack.
- **A lie about a key is one function,** which `attack/tops.rs` applies to reads, promises, columns, deferred values, and passes' lookups and fetches. Forgers used to lie only to clients, and now reach peers too.
- **A withheld reply to a pass goes out when the attack stops.** A follower has one request at a time, so `mixed` would otherwise fall silent to its peers at its first `silent` turn, and test nothing more there.
- **Every name stays,** since scripts use them. Those that say "proposal" now mean a write that is not final.

Six attacks are new: `false-finals`, `hoarded-accepts`, `false-tails`, `false-watermarks`, `false-bounds` and `hiding`.

These liars wrap a real replica and see only their own sessions. Those of `tests/register/group` see everything that anyone has signed, so they can also assemble real certificates and flatter a follower with its own tops.
