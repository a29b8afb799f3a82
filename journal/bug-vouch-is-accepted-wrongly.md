# A new server, or an old disk, accepts a vouch

Two independent testers, both models, found these on real processes. Neither lost data by them.

A server counted as new only while the map was switching, so one that was still copying accepted `vouch`. It now refuses, as the manual says. `a_new_server_refuses_to_be_vouched_for` failed before the fix.

0.1.0 drew whole nonces at random, so one in 256 has the mark of a provisional incarnation. A peer that showed it did not convict an older disk, which stayed unproven and could be vouched for.
The mark now has 24 bits, and 0.2.0 still reads it as provisional. A provisional incarnation of 0.2.0 now convicts a disk, which costs a second merge, or `salvage` if more than f were started on the wrong directory.
`a_later_incarnation_with_a_random_nonce_convicts_an_old_disk` failed before the fix.

The first fix had such a voter take a new incarnation as it started. The tester's script showed that this stops the group if a peer is down at the upgrade, since the merge needs 2f+1 voters.
