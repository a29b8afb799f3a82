# A writer with a slow clock crawled into a new era

The simulator found it with `--eras`, as a rotation that never ended. No release had it.

A new era's counters [begin where the last one's had got to](erased-era-outranks-later-writes.md), but a replica applies that minimum only as far as a signed ceiling allows. It showed a preempted writer just that much.
So each round gained two seconds, and a writer that was 15 hours slow needed 27,000 rounds.

The replica now shows the whole minimum, which the writer believes from f+1 members. `a_writer_with_a_slow_clock_learns_at_once_where_an_eras_counters_begin` failed before.

Another seed failed the check `Ballots`. One honest member was already in the next era, and its tail counted as backing a liar's counter in the old one. The writer then signed a ceiling that was an hour too high.
Only tails of one era now back a counter. `a_tail_in_a_later_era_backs_no_liars_counter` failed before.
