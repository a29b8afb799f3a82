# A map in which one provider had over f members was signed with only a warning

**Found by** a tester of defaults, a model.

`cluster create` printed its warning after it had signed, and `apply` and `sign` did the same. That provider alone can then stall its group, or roll its keys back.

## Fix

All three refuse, and name `--trust-providers`.

To refuse every such map would make a cluster that has one already ask for the flag at each step, also to replace a dead server. So the rule counts, for each group, the members past their providers' f, and refuses a map that raises the count.
It does not compare by provider, since renaming one would then look like a new risk. The later steps of a change keep its target, and `abandon` returns to a layout that was signed before, so neither is refused.

## Tests and cost

`no_map_gives_a_provider_more_of_a_group_than_f_or_than_it_had_unless_the_operator_insists` and `a_change_that_gives_one_provider_more_than_f_members_is_applied_only_on_request` failed before the fix.
A trial cluster at one provider now needs the flag.
