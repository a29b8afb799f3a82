# Deletes of absent keys kept a namespace full

**Found by** an independent tester, a model, in 0.4.0. It needs no fault.

**How it showed.** At a quota of 4 MiB, callers sent `DEL`s of 100 absent keys each. The namespace grew to 16 MiB, transactions failed, and it stayed full after every key was deleted.

**Cause.** A transaction leaves a tombstone on each key that it locks, and its own writes may use the overdraft. In a full namespace it left only 32 absent keys unlocked, and none that the gateway had annotated. It locked the others.

**Fix.** A transaction that writes, and would have to lock an absent key of a full group, is refused as not applied, as a single delete of that key is. The exception is one whose deletes free as much as its tombstones take. Transactions that share an attempt take turns if they pass the 32 only together.

| Rejected | Why |
|---|---|
| Refuse them all | `DEL large absent` is a way out of a full namespace |
| Leave every absent key unlocked | Each intent lists those keys, and an annotation needs a record |

**Cost.** In a full namespace, a `DEL` of small values and absent keys together is now refused.

**Test.** `deletes_of_many_absent_keys_leave_no_records` failed before.
The tester's script failed on 0.4.0, and then passed three times, and with its control.
