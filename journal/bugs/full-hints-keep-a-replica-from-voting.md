# One namespace's hints kept a replica from voting in any

The simulator found it, with its bound on hints shrunk. No release had it.

A namespace that waits for a writer should hold up no other. The replica granted that only once 2f+1 peers' listings had ended and counted. A listing can't end while keys that nobody can copy fill its hints.
Nor does it count if the peer has been through another restore of that namespace.

Both cases now leave that namespace merging alone. `a_namespace_whose_hints_are_full_of_undecided_keys_holds_up_no_other` failed before. The second case was seen in one seed, and has no test of its own.
