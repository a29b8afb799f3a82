# A gateway checked any number of password guesses

The manual admitted it, and a review of the manual by a model listed it.

## How it showed

A connection could pipeline `AUTH`s, and each was checked at once.

## The fix

An address gets ten wrong passwords, and then one a second, over all its connections and both ways to log in. Past that the reply is the same for the right password, or it would still answer the guess.

A limit lets a guesser shut out whoever shares its address, since the gateway can't tell them apart before it checks. Two rules keep that small. A wrong password that is repeated costs nothing, so a program with an old one harms no neighbour.
And a password of 32 bytes or more has no limit, which is what a gateway behind a proxy needs.

| Rejected | Why |
|---|---|
| Delay the reply to a wrong password, or close the connection | A guesser takes silence for the answer, and opens another |
| One limit for the whole gateway, or a fixed table of hashed addresses | Anyone who can reach the port could shut everyone out |
| Refuse to start with a short password | It would stop gateways that run today |

## Tests

`an_address_gets_ten_guesses_and_then_one_a_second` fails without the limit. The gateway's other tests `logins` and `guesses` pin who is not shut out.

## Cost

A login takes one lock, and commands take none. The table holds 65,536 addresses, and is emptied when it is full, so a guesser with more of them is not limited.
