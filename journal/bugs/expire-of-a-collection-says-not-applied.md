# `expire` of a collection writes, and says "not applied"

**Found by** the whole test suite, and by the author of collections. It was never released.

**Cause.** Two changes crossed. One made the library's `expire` write even if nothing changes, and took the plain update's way to convert the result. The other made that conversion refuse a collection, which is right only for calls that then write nothing.

**Fix.** `expire` converts its result as `update_content` does.

**Test.** `a_call_on_strings_neither_shows_nor_changes_a_collection` failed without the fix. The fix costs nothing.
