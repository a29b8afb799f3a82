# A transaction committed after its `WATCH` was refused

An independent tester of the gateway, a model, found it.

A `WATCH` of over 16,384 keys, with a word over 1 MiB, or after `SELECT 1` got an error. If its caller went on, `EXEC` committed unchecked, and put 75 over a saved 1,100.

Only a `WATCH` that had reached the session's transaction made `EXEC` fail, and the parser forgot the name of a request that it refused. It now keeps that name, even if it comes
after the refusal, and each of these refusals spoils the next transaction.

Spoiling it after any oversize request was rejected: on a pooled connection, that would fail the transaction of whoever came next.

`a_refused_watch_aborts_the_next_transaction` failed before the fix, which costs nothing.
