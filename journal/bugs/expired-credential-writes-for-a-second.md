# An expired credential writes for a second, and a restricted replica drops a revocation

Two independent testers, both models, found these on real processes.

Replicas checked an open session's expiry only in their sweep, once a second, so puts that were sent up to 0.7 s late were saved. Each request now checks it, which costs one comparison.
`an_open_session_writes_nothing_once_its_credential_has_expired` failed before the fix.

A restricted namespace keeps only the revocations of its decree's members, but a peer listed revocations before the decree. One replica dropped a member's revocation, and went back for it
only after 30 s. A peer now sends the decree first, as it does before records. `a_peer_is_sent_the_charter_before_a_revocation` failed before the fix. It checks the order of the messages.
