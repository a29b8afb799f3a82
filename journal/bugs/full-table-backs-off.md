# A full table stayed full of chosen writes for up to 16 s

**Found by** a search of the simulator's runs with tiny tables for slow calls. One update waited 24 s.

**Cause.** A replica whose table is full looks up its open writes, since it may have missed their receipts. The pauses between a key's lookups double up to 16 s. A key that had waited long for a writer therefore stayed open for as long again after its write was chosen.

**Fix.** While the table is full, the pauses end at 2 s, as they do in a merge.

**Test.** `a_table_that_has_long_been_full_soon_learns_that_a_write_was_chosen`, with the mutant `full-table-backs-off`. Its first form tried one moment, which happened to be just before a lookup, and passed without the fix.

**Cost.** A full namespace repeats its lookups up to eight times as often, within repair's fixed share of the replica.
