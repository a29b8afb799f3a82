# EXEC committed a debit whose credit passed a limit

An independent tester of transactions, a model, found it. `MULTI`, `DECRBY payer`, `INCRBY` of a key of 1,025 bytes and `EXEC` saved the debit alone. So did an `APPEND` past 1 MiB.

The gateway followed Redis, where a command that fails at run time does not undo the others. But these commands succeed in Redis, so a program that is right there lost money.

Now a limit that only Quorate has fails the whole transaction. A long key is refused when it is queued, and an `APPEND` that overflows leaves every key as it was. Errors that Redis gives too still fail alone.

A third such limit was hidden. A deadline over 584,000 years away was cut in silence, as the journal had admitted. It is now refused from the year 500,000 on, and spoils a transaction too.
Storing it would need a wider field in the envelope, which 0.2.0 can't read.

The tests are `a_command_that_passes_a_limit_of_quorates_own_fails_its_whole_transaction` and `a_deadline_that_no_record_can_hold_is_refused`. Queueing checks each key's length once more, and nothing else costs.
