# A switch listed the whole store while its keys were out of service

**Found by** a developer, a model, in a trace of `bench/failures`.

**How it showed.** When a group was added, the keys that moved had no server for 780 ms. The store had only 90,000 keys, and the time grew with it.

**The cause.** A newcomer goes on from the cursors of its first copy. A cursor names its issuer, and each set of slots drew its own. A switch splits the old group's set in two, so every cursor was void, and each newcomer listed ten whole stores. Replacing a server splits no set, and so never showed it.
The old members also listed the slots that they had given away from each other, at no pace, although they look none of those keys up.

**The fix.** All sets of one process share an issuer, since their cursors are places in one feed. Each numbers its receipts from a base of its own. A voter lists nothing of a group that has switched. The keys were then out of service for 145 ms.

**Tests.** `a_newcomer_lists_only_what_is_new_after_a_switch_has_split_the_old_groups_slots` and `members_do_not_list_for_each_other_the_keys_that_they_have_given_away`. The second passed without the fix once voters put off their listings after a switch, so it now runs ten seconds longer.
`a_newcomer_hears_of_a_write_whose_receipt_it_missed_just_before_a_split` covers the bases. With none, an empty replay stands for the listing, and the newcomer never hears of that write.
