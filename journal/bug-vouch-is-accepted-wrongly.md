# A new server, or an old disk, accepts a vouch

Two independent testers, both models, found these on real processes. Neither lost data by them.

A server counted as new only while the map was switching, so one that was still copying accepted `vouch`. It now refuses, as the manual says. `a_new_server_refuses_to_be_vouched_for` failed before the fix.

0.1.0 drew whole nonces at random, so one in 256 has the mark of a provisional incarnation. A peer that showed it did not convict an older disk, which stayed unproven and could be vouched for.
A voter that starts with such a nonce now takes a new incarnation, which costs that server one merge. `a_voter_replaces_an_incarnation_that_reads_as_provisional` failed before the fix.
