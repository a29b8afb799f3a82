# One liar had every restore point skipped

**Found by** a tester, a model, with a mock of one faulty server among four.

**How it showed.** The mock added 250 old values of 1 MB to each of its lists, with false fingerprints, and one honest server was 40 ms away. At 100 small writes a second, `backup --follow` added no point in 30 s.

**The cause.** A round went on with the first 2f+1 lists while at most 256 rows were disputed, whatever their size. The liar's list was among those, so each round read 250 MB again.

**The fix.** A get of a disputed id that changes nothing is charged, by its bytes, to the members whose lists differed from it. A round waits for 2f+1 lists without those who caused over 256 KiB in one round, for about as long as the gets would take.
If that wait is in vain, they are forgotten, since the missing member may be the liar. The charges go on to the next point at half their size. They confirm nothing, so no answer rests on them.

| Option | Verdict |
|---|---|
| Weigh the table's rows by their bytes, as the tester proposed | A liar that lists other old values in each round is never in the table |
| Remember the wasted time, and wait that long in each round | A liar lies once and then falls silent, and every round waits in full |
| Get a disputed id without its value first | The best bound, but a get that falls back to a round of its own always fetches the value, and each real change would cost a hold another round trip |
| **Charge the members** | Chosen. A liar that is silent costs nothing, and one that speaks is waited out |

**Tests.** `a_near_liar_does_not_have_large_values_read_in_every_round`, and `tests/known-issues/fixed/a_liar_makes_a_backup_skip_its_restore_points.py`.

**The cost.** After an honest member has lagged on large values, the rounds of a few points wait for the slowest honest list.

**What is left.** A liar is charged only after the fact, so it can make two rounds long whenever it has been forgotten. With 250 MB that is once in ten points, and costs that point one of its three holds at most.

**Its kind elsewhere.** Invented ids and omitted ones are charged in the same way, and so are an export's rounds. A scan reads each id once.
