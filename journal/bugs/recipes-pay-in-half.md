# The manual's payments created money, or took the payee's

**Found by** an independent tester, a model, who ran the pages of 0.4.0 as printed.

**How it showed.** With a payer's balance of `1000.0`, which is what redis-py sends for `10.00 * 100`, the wallet's recipe credited the payee and then failed. The page says to call again, and each call credited the payee again.
The README's transfer took any amount, so -500 moved money from the payee. Both answered `paid` to an order's name that returned with another amount or payee.

**Cause.** A script keeps the writes before its own error, as in Redis. The recipes checked with `tonumber`, which takes more forms than `DECRBY`, and did not check the payee's balance or the histories' kinds at all.

**Fix.** Both check every number, and the wallet's also both histories, before the first write. An order's record holds its terms. The wallet's recipe also quotes names, as its own page advised.

| Option | Why, or why not |
|---|---|
| Undo a script's writes at its own error | Programs that were written for Redis may rely on them |
| `INCRBY` both balances by 0 first | It is a write, so a declined payment would create the payee. Nor does it catch an overflow |
| **Match the text of each number** | Chosen. Fifteen digits are exact in Lua, and their sum can't overflow |

**Elsewhere.** The examples in Rust write nothing if their function fails. The README's could wrap the payee's balance, and now checks the sum. Ledgerline already refused a reused name.

**Tests.** `tests/redis-clients/recipes.py` runs both pages' code. Six of its eight tests fail on the old pages.

**Cost.** Three more calls in the wallet's script, on keys that it has read already. An order's record grows by the payee's name.
