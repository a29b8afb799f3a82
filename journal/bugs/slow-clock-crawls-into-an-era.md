# A writer with a slow clock crawled into a new era

The simulator found it with `--eras`, as a rotation that never ended. No release had it.

A new era's counters [begin where the last one's had got to](erased-era-outranks-later-writes.md), but a replica applies that minimum only as far as a signed ceiling allows. It showed a preempted writer just that much.
So each round gained two seconds, and a writer that was 15 hours slow needed 27,000 rounds.

The replica now shows the whole minimum, which the writer believes from f+1 members. `a_writer_with_a_slow_clock_learns_at_once_where_an_eras_counters_begin` failed before.

Another seed failed the check `Ballots`. One honest member was already in the next era, and its tail counted as backing a liar's counter in the old one. The writer then signed a ceiling that was an hour too high.
Only tails of one era now back a counter. `a_tail_in_a_later_era_backs_no_liars_counter` failed before.

## A replica with a fast clock

A third seed showed the reverse. One replica's clock and the last era's ceiling were both hours ahead, so it alone refused every ballot of the new era. With f members dead, no write ended. A writer can't believe one member that far, or a liar could use up the ballots.

A replica now stops carrying the counter once f+1 peers admit a ballot of that era which it refuses. If more than f are that far ahead, writers believe them. The price is that liars and one slow clock can end this protection early.
`a_member_with_a_fast_clock_comes_to_admit_the_ballots_that_its_peers_do` shows it.
