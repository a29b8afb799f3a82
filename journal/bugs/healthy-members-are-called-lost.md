# A merge called healthy members lost

A model that timed changes of the map found it, in the state of a newcomer that was copying a healthy group under load. In a rebuild or a switch, it makes `status` ask for a salvage. 0.4.0 has it.

A key's top had changed between its lookup and its fetch. Each holder then gave its new top, so the old one looked like a top that nobody could copy. A guard for that case failed if any member had already shown the new one.

A lookup now names nobody as lost if a member gives another write than it showed. The key is looked up again, which costs nothing more than before.

The test is `members_that_have_replaced_a_top_are_not_called_lost`, which failed before the fix. Two earlier forms of it, with a later write, passed without the fix.
In a group of four the old top is then not current, and so is never fetched. The test now has an unchosen top give way to a lower one.
