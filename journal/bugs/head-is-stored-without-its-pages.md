# `set_content` took the head of a long list

**Found by** a model that read the manual, which only warned of it. I reproduced it.

**The cause.** Only `put_content` refused a head. `set_content`, `update_content`, `transact_declared` and `transact_annotated` stored any. The anchor does not name such a key, or the head is an old one, so a sweep may free its pages.

**The fix.** One function, `check_head`, serves all five. A caller may store only a head that the same key holds at that instant, as it does to change a deadline. `transact_declared` may still move one between its keys, since it updates the anchor.
Taking a foreign head as a `COPY` lost: nothing says that its pages still exist.

**The test** is `no_call_stores_a_head_whose_pages_nothing_keeps`, which failed before. **The cost** is one more copy of the contents in each run of the library's declared transactions.
