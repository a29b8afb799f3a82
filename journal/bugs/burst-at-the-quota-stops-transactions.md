# A burst of large writes at the quota stopped transactions

An independent tester who checked records of clients' requests, a model, found this. It needs no fault.

## How it showed

24 gateways set values of 1 MB until the quota refused them. From then on no `MSET` of two values of 500 B succeeded, though it grew no key.

## The cause

The writes that were in flight spent the quarter of the overdraft that writes may use. A commit puts its values into a status record, which was too large for the extra share of small records.

## The fix

Past that quarter, a write may take a sixteenth of what is left of three eighths. So a burst stops while there is room for about 15 more of its own writes, and smaller ones go on.
Records of up to 256 B may use seven sixteenths, so receipts and aborts still have room after that.

## What was rejected

| Idea | Why not |
|---|---|
| Forgive what was drawn in the first seconds | Refused writes are sent again until there is room, and would spend the new share |
| A larger quarter | A larger burst spends it |

## The second fix

A replica couldn't tell a status record from any other. So a transaction was still refused if its values together were as large as one of the burst's, or over about 100 KB.

A client now marks the writes of a batch that it signed while it knew that the namespace was full. It refuses an ordinary write that grows then, so no write of the burst has the mark.
Marked writes may use half of the overdraft, and small ones nine sixteenths. That leaves them at least 2 MiB after any burst. The first fix stays for transactions that were under way.

## Cost

A batch is one byte longer. The overdraft as a whole is as large as before.

## Tests

In [shares.rs](../../crates/quorate-member/tests/hostile/space/shares.rs), `a_burst_of_large_writes_leaves_room_for_a_status_record` failed before the fix.
`a_burst_leaves_room_for_a_status_record_as_large_as_its_writes` fails without the second, which is the mutant `essential-writes-have-no-share`.
