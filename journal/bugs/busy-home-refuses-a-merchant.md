# A busy home refuses most of a merchant's payments

**Found by** the lead engineer, a model, on separate machines. Alone, one merchant took 1,200 payments a second. Beside a full load it took 80 to 580.

**Cause.** A client admits fewer transactions when its attempts are slow, down to about a hundred payments. Here other traffic had slowed them. A hot key takes one attempt at a time, so the smaller attempts were no faster, and only fewer.
That was reproduced in memory, and is inferred for the real run from its errors.

**Fix, in part.** An attempt that has a quarter of all places, and ends its writes within 375 ms, no longer counts as slow. This was not run on separate machines again.

| A round, in ms | 60 | 80 | 100 | 130 | 160 |
|---|---|---|---|---|---|
| Served of 1,200 a second, before | 1,200 | 225 | 185 | 123 | 41 |
| After, and beside 120 other transfers a second | 1,200 | 1,053 | 654 | 379 | 109 |

`a_merchants_payments_go_on_when_other_traffic_slows_the_rounds` tests the second column.

**What is left.** A merged attempt has at most 1,024 keys, or 255 payments, and a payment must wait for one attempt and finish in the next within 1.5 s. Larger attempts and a home with no callers of its own have not been tried.
