# A server with no copy did not start once it was marked as restored

**Found by** an independent tester, a model, who followed the manual. No release had it.

**How it showed.** The procedure marks every server of the group. One whose disk was lost then refused to start, since its directory was "neither empty nor a store".

**Cause and fix.** The mark is a file in the store's directory, and the store did not know its name. It now ignores that file, at no cost. `a_marked_server_that_has_no_copy_starts_and_merges` failed without that.
