# One namespace's stalled merge held up a whole rebuild

The simulator found it, in seed 383 with `--eras`. 0.4.0 has it.

After a change of the map, only one member of four had a head start in another tenant's namespace. A member that had lost its disk could not check that, and so could not count that peer there.
It had merged every other namespace, and never voted in any.

A namespace with a trouble of its own holds up no other. But the test for that took any peer in session for one that would come to count, unless f+1 had horizons that the replica lacked. It ignored head starts.

A peer whose listing has ended and can't count is now missing from that namespace, whatever the reason. The replica then votes in the others, and `status` shows it as `merging`.
`a_namespace_in_which_a_needed_peer_cannot_count_holds_up_no_other` failed before. This does not end the stalled merge itself, which needs the horizon.

The cost is that a liar has one more way to make a merging replica vote without a namespace, which it could already keep it from merging.
