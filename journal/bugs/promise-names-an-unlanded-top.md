# A repeated prepare was shown a top that had not landed

**Found by** reading the code. No release has it, and no test or seed had shown it.

**Cause.** A column of promises takes a recent key's fingerprint from the acceptor's cell, and spares the store's index. A new promise waits until the key's top has landed, so the cell was taken to be what the store shows.
But a turn outlasts the copy of a lower write, and a prepare that is sent again is answered at once. If the key's older top had left the table, the answer then named the copy before the disk had it. It named it as a copy, so it counted for no quorum.

**Fix.** The cell is used only once its top has landed.

**Test.** `a_promise_names_only_a_top_that_the_store_is_sure_to_show`, and the mutant `promise-names-an-unlanded-top`.
