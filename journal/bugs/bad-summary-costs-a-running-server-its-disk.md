# A bad summary cost a running server its disk

**Found by** an independent tester, a model.

**How it showed.** One bit flipped in a sealed segment's summary on each of two running servers. A listing read both, both servers counted as lost, and the group waited for a salvage. The same bits cost nothing in stopped servers.

**The cause.** Any bad checksum outside a record raised the damage flag when it was found in service. The next open rebuilt the summary from the frames, but the flag stayed up.

**The fix.** Wrong or missing bytes of a summary are `Damaged::Derived`. That reopens the store and raises no flag, so the open alone judges what is lost, as at any start. It covers every reader of a summary: listings, the scrub, compaction, drops and open tops.
The other derived data was already safe. A bad id list is passed over, a trailer is read only at a start, and a bad bitmap is saved anew.

The store kept only the first damage that it met, and raised the flag only for that. A harmless report could then hide a loss, so each loss now raises it.

| Option | Why not |
|---|---|
| Never raise the flag in service | An open takes a newest segment that was cut for a torn write, and reads no sealed records |
| Rebuild the summary in service | It would be a second copy of the open's rules for bad frames |

**The cost.** The server pauses for as long as a restart takes, and a second more if it had only just started.

**Tests.** `a_summary_that_goes_bad_in_service_costs_nothing` failed before. `a_bad_summary_hides_no_later_loss` has the mutant `first-damage-hides-a-loss`.
`the_scrub_finds_a_bad_summary_and_the_next_open_honours_it` now spoils several records under its bad summary. With one, the frame's parity gives the summary back, and only that record is fetched.
