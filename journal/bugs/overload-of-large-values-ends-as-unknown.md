# Past capacity, writes of large values ended as unknown

An independent tester of overload, a model, found it in 0.2.0. With replicas 250 ms away, 400 connections each set 200 KB in a loop. None was saved, and about half ended as unknown.
[An earlier fix](unknown-set-outlives-settle.md) let no write begin while 16 MiB were under way, and this load still saved none.

## Causes and fixes

| Cause | Fix |
|---|---|
| A link that needs longer than the timeout for 16 MiB saved nothing | The limit follows what batches lately carried in a quarter of the timeout. It starts at 2 MiB, and stays between 256 KiB and 16 MiB |
| Only a key's first update was admitted, and a busy key kept its place for ever | If values are large, the key waits again after each instance |
| An update that has yet to run has no size | It counts as the usual size of the group's proposals |
| Nothing was refused while the limit had a byte free | Writes count as held back unless they fit |
| A write began, or was signed, with too little time left | A large one that has waited is refused as not applied, when it is admitted and again after its prepare |
| Stores waited behind accepts that would never finish | A large store goes first |

Writes that wait in their keys' lines hold bytes and send none. So a limit that is full while little is on its way doubles each second.

## What was tried

- Shrinking the limit on the number of writes when votes were slow did nothing. It is adjusted only when a batch is answered before it expires, and behind megabytes none is.
- Counting a store's full weight overestimated the link about threefold, since members that accepted a value are not sent it again.
- A target of an eighth of the timeout, or a fifth or sixth, left even fewer unknown. But a delay that no byte causes, such as a slow disk's, then took the limit to its floor. With a gateway's
  timeout and 250 ms of such delay, a fifth saved 114 puts where a quarter saved 708.

## Tests and cost

`an_overload_of_large_values_is_refused_unsigned` runs puts, overwrites and updates in virtual time. On its slower link, the old code saved 35, 0 and 0 of them in 12 s, and the new saves 144, 516 and 328.
`unknown_puts_are_bounded_and_finished_in_the_background` now makes its 16 unknown puts in turn, since most would be refused unsigned if they were sent together.

Within capacity it cost nothing that three alternating runs of 2 s could show. These are operations a second of `quorate-lab bench`, with f = 1 on 32 cores:

| Load | Before | After |
|---|---|---|
| Wallet mix | 181,398, 172,208, 155,702 | 186,794, 168,110, 186,559 |
| Swaps | 76,486, 75,360, 66,360 | 72,284, 68,296, 75,996 |
| Puts of 200 KB, 64 at once | 700, 726, 704 | 715, 682, 695 |
| The same through a gateway | 396, 432, 403 | 384, 396, 408 |

If batches take over a quarter of the timeout for another reason, large writes run one or two at a time. A first burst of updates of unknown size is admitted whole, and some of it can end as unknown.
So can writes that are under way when the servers suddenly slow down.
The tester's script passed three times on a machine with twice as many busy threads as cores. It saved 2,568 to 2,974 writes, and 8, 118 and 331 were still unknown.
