# The comparison with Valkey failed on a busy machine

A full run of the checks showed it once. A `TYPE` near the end of a long pipeline got `NOTAPPLIED`.

The test gave no name, and some of its commands are in lower case. The gateway takes such a caller for an old go-redis, and answers each of its pipelines within one timeout, as the manual says. So the test
asked 160 dependent commands to end in 1.3 s, which it had never meant to check. [Renewals](../../docs/expiry.md) had just become slower.

With a round trip of 12 ms, 25 of 30 such pipelines had an error, both before that change and after it. With a name, none of 22 did. The test now gives one. It compares the same commands and replies, and no code of the product changed.
So it cost nothing.
