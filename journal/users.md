# A gateway's users

A transaction can't span namespaces, so a wallet's outbox lives beside its balances. The worker that sent webhooks had the gateway's one password, and could set any balance.

## Where rights are checked

| Option | Outcome |
|---|---|
| At the replicas | They see only keyed hashes of names, so no pattern can be checked there |
| A gateway for each service | Each holds the whole credential, and limits nothing |
| On a transaction's keys, just before it runs | Wrong. A `MULTI` with `GET fees/a` has that key, so a script beside it could write the key undeclared. A merged attempt has several users' keys |
| **On each request as it is read, and on each command that a script calls** | Chosen. Nothing after the session knows of users, apart from a script's `Permit` and a listing's filter |

A permit travels with its script, also to a home. Checking the declared keys at the origin looked like enough for a home, but a script can still call a forbidden command, or reach another command's key.
A refused key is never read, so no reply, error or timing depends on what it holds.

A script that fails after a refusal takes the path of one that met a limit, and keeps no write. Valkey keeps the earlier ones, which would leave half of a payment.

## Choices

| Question | Answer, and why |
|---|---|
| A name that the gateway lacks | `-debug` is common in real files and holds by itself. `-flushal` must not pass for that, so the catalog lists the names that Redis has |
| A file with no `default` | Valkey then lets everyone in with all rights. Here that user is off |
| `nopass` | `ACL SAVE` writes it for the default user. It gets the guard of a gateway with no password. A reload can't bring it to a port that lacks the guard, since other users' connections may be open |
| What a writer may learn | Valkey lets it run `SET … IFEQ`, `ZADD … INCR 0` and `SISMEMBER`, which show or test a value and need change nothing. Those need the right to read here. `SADD` and `LREM` tell as much about a member, so the manual says that writing is no secret |
| Limits on guesses | A hash hides its password's length. The limit now goes by the guess's length, since a long guess can match only a long password. Unknown names count too, or the limit would show which exist |
| Rights that change inside `MULTI` | `EXEC` is refused if they differ at all. Checking each queued command again would keep its words |
| A flush by a user with patterns | Refused. Deleting only its keys would make `OK` mean less than it says |

## Checks

`differential_users.py` gives both servers 60 random users with selectors, and compares about 10,000 refusals and all categories. Its first whole run agreed, apart from the differences that the manual lists.
Of 23 variants of a users file as editors save it, 12 read as the clean one does, and 11 that change a word or empty the file are refused. A no-break space was at first called a missing `user`.

## Cost

Two gateways of the dev profile ran at once on three shared cores, with f = 1, `--unordered-pipelines`, and 8 connections of depth 64. One had a password. The other's user had 20 patterns, of which one has a class.

| | Rate of gets | Gateway's CPU for a get | Rate of sets |
|---|---|---|---|
| Each pattern in the file's order, a prefix by `starts_with` | −1.3% to −8.5% | +7% to +12% | −0.6% to +1.8% |
| Prefixes first, and one byte compared before all. The match is the first that is tried | +0.3% to −2.6% | +1.6% to +3.4% | −0.3% to +0.1% |
| The same, and the match is the nineteenth | +1.2% to −2.6% | +1.7% to +3.0% | −0.3% to +0.4% |

Those are the ranges of five runs of gets and three of sets.
A user with all rights pays one atomic load and one increment for each command.
