# A full table waited for the minimum ballot

The simulator found it, with room for one open write and for no receipts. No release had it.

A write whose receipts a replica had missed stayed open until the minimum ballot passed it, which takes ten seconds or more. If such writes filled the table, the replica refused all others meanwhile. A transaction on four keys missed a deadline of 45 s.

A replica whose table is full now looks its open writes up a second later. `a_full_table_looks_up_the_writes_whose_receipts_it_has_missed` shows it. A table with room costs nothing more.
