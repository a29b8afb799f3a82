# What a read must see, and how little replicas can send

## The problem

"Return if 2f+1 match, else write back the highest valid record" is safe but wasteful. It verifies every odd answer, it
can't return from ten answers such as {old x2, current x6, newer x2}, and it needs each replica's whole version and
digest, 56 bytes, which no index of 40 bytes a key can hold.

## The rule

A record can be returned when 2f+1 answers are at or below it, 2f+1 are at or above it, and it is authentic. The two
counts need no valid signatures, since a liar could as well have given a true-looking answer. So at most the one
record returned is verified, and none if f+1 gave it. The probe uses the same idea: only the header that raises the
counter is checked.

Most answers are then a 12-byte fingerprint, straight from the store's index. A liar that wants to pass another value
off under it needs a 96-bit second preimage for that one key, and a ciphertext that decrypts.

## Keeping a hot key's read to two rounds

A fingerprint has no order and no signature, so a disagreement would take three rounds: ask, fetch the record, write
it back. Three ways out were weighed on paper:

| Option | Verdict |
|---|---|
| Second round waits at the laggards until they have the version | The value may be overwritten before it is fetched, and the read chases it |
| The client remembers contended keys and asks for whole records | The first conflict on every key still takes three rounds |
| **Replicas send the whole record for 10 ms after it lands** | Chosen. Disagreement means that somebody got it lately, and that is the one who must show it |

It costs bytes on hot keys, which sharing a round among a client's gets bounds. A replica that lags by more than 10 ms
still causes a third round.
