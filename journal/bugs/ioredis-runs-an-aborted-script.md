# ioredis ran the script of an aborted transaction on its own

An independent tester of 0.5.0, a model, found it. It came from [an earlier fix](exec-pays-in-half-without-its-script.md).

## How it showed

`multi().debit(...).incrby(...).exec()` got `EXECABORT`, and balances of 90 and 10 became 80 and 10.

## Cause

The gateway had dropped the script, and answered its `EVALSHA` with `NOSCRIPT` in place of `QUEUED`. ioredis catches any error of such a command that has that word anywhere in it, and sends the source on the bare connection.

## Fix

No queued command's own reply has the word. The command is `QUEUED`, and the `EXEC` answers `NOSCRIPT` and runs nothing, so redis-py still raises its `NoScriptError`.
A caller that may be phpredis still gets `UNSUPPORTED` at once, since that hides the errors of `EXEC`, but the text has lost the word: an old ioredis gives no name either.

That alone is safe, and leaves ioredis stuck. It sends a source once on each connection, so each later transaction would name the lost digest. Two cures were weighed:

| Cure | Verdict |
|---|---|
| Close the connection | It fails a shared connection's other callers, and the manual's settings turn reconnection off |
| Keep the scripts that a connection has sent, for its transactions | Chosen. Outside `MULTI` a flushed script still gets `NOSCRIPT`, as in Redis |

A connection keeps its last 128, up to 1 MiB, and all together keep 16 MiB. Charging them to the connection's allowance would have starved it when memory is scarce. Past those bounds the transaction is refused whole, until the script is called outside one.

## Tests

`an_unknown_script_fails_its_whole_transaction` now also checks the queued command's reply, and failed before. tests/redis-clients/ioredis.test.js has the payment. The mutant is `transaction-runs-without-its-script`.
