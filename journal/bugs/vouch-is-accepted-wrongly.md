# A new server, or an old disk, accepts a vouch

Two independent testers, both models, found these on real processes. Neither lost data by them.

A server counted as new only while the map was switching, so one that was still copying accepted `vouch`. It now refuses, as the manual says. `a_new_server_refuses_to_be_vouched_for` failed before the fix.

0.1.0 drew whole nonces at random, so one in 256 has the mark of a provisional incarnation. A peer that showed it did not convict an older disk, which stayed unproven and could be vouched for.
The mark now has 24 bits, and 0.2.0 still reads it as provisional. A nonce with only the short mark may be either release's. It leaves the disk unproven, and bars a vouch until the disk has merged.
`a_later_incarnation_that_may_have_voted_bars_a_vouch_and_only_a_sure_one_convicts` covers it.

At first such a nonce convicted the disk. A tester then started two servers of 0.2.0 on the wrong directory and upgraded them, and both intact disks waited for `salvage`. The test above failed on that version.
What is given up is small. One in 256 old disks of 0.1.0 is not counted among the lost, as in 0.2.0, and that count is a defence beyond the promised 2f.

The first fix had such a voter take a new incarnation as it started. The tester's script showed that this stops the group if a peer is down at the upgrade, since the merge needs 2f+1 voters.
