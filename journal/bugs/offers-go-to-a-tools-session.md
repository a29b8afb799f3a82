# Offers went to a session that ignores them

CI found it, in a test of rotation. It was never released.

`namespace rotate` gave up after a minute, since a key still waited for a writer, though the command itself was connected as one.

A replica sends half of its offers to the writer that it heard last. That was nearly always the session on which the command polls for its era's completion, and that session ignores offers. Each miss doubled the pause before the next.
In a directed test it got 12 of 18 offers.

A session that has listed, surveyed or audited now gets none. `undecided_keys_are_offered_to_no_session_that_only_surveys` failed before the fix, which costs nothing.
