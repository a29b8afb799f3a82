# A restored operator's directory forks the map through another group

An independent tester of the operator's tools, a model, changed one group while another was down, and then ran `apply` in a restored directory while the first group was paused. It signed a rival map, and keys were unreadable with every server up.

`apply` took 2f+1 locks of any one group as proof that its map was the newest. But a map can take effect in one group before another has heard of it.

A command's first signature now needs 2f+1 voters of every group. A majority of groups was rejected: it need not have received the newer map, and two layouts have different majorities.
The cost is that while any group lacks a quorum, a change needs `--assume-newest`, as it always did in a cluster of one group.

`a_restored_directory_signs_nothing_on_the_word_of_a_group_that_missed_a_map` failed before the fix.
