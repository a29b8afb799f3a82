# Clients took an honest replica for a liar after a change of map

About one simulator seed in a hundred failed the `Unframed` check during the switch of cores. No release had the bug.

A replica announced its standing in a new map before it had updated its list of mates. So the standing carried the incarnation
of a server that had just left. A client has no key to check that with, and called it forged.

A standing now names only servers of its own map, which costs nothing. The mutant is `standing-names-a-removed-mate`.
