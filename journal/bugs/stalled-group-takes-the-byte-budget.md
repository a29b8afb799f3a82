# A stalled group took a client's whole byte budget

The manual admitted it, and an independent tester of the known issues, a model, showed it on 0.2.0. While 300 connections wrote 1 MiB values to a stalled group, a gateway refused most commands for a
healthy one.

A client shared its limit on operations among the groups, but kept one count of bytes. It now counts bytes for each group too, and refuses a group that holds over eight times what is free. Each operation
remembers which group it was charged to, so a new map can't unbalance the counts.

`a_stalled_group_leaves_bytes_for_the_others` shows it on real replicas, and fails as overloaded without the share. With several groups, one of them can now use only about nine tenths of `max_bytes_in_flight`.

Its other cost is a count for each group. It was timed only in [the sum of these fixes](../cost-of-the-stall-fixes.md).
