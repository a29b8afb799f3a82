# Two of the manual's payment recipes were wrong

**Found by** an independent tester of the clients, a model, who ran the recipes as they were written.

## How it showed

- The wallet page said to `WATCH` the entry and the payer's account. With that page's layout, payers paid one shop 80 and the shop got 13, with no fault.
- The README's Python transfer raised "Alice has too little" for an order that it had paid, in up to 36 of 956 orders whose connections were lost just after `EXEC`.

## Cause

The gateway behaved as Redis does in both.

The first advice fits only a balance that is a bare number, which `INCRBY` changes. On the wallet page an account also names its latest entry, so the payee's is read and written back.

The second function read the order and then the balance, and raised its error with no `EXEC` to validate them. The earlier try, which was still waiting in the gateway, committed between the two reads.

## Fix

The wallet page says to watch every key that the transaction reads. The README's function reads the balance first. If that is too low and the order is absent afterwards, the earlier try has not paid, and its own `WATCH` keeps it from paying later.

## Cost

None in the product. Payments that watch a busy payee are not merged, and the page says so.

## Tests

`test_the_readmes_transfer_declines_no_order_that_it_has_paid` lets the earlier try commit between the reads of the README's own function. It failed on the old text.
The wallet page's advice is prose, and has no test. The tester's script lost no payment with the payee watched.
