# A replica that reboots during a copy does not vote until the copy ends

## Found

The journal had admitted it, and an independent tester, a model, measured it. While a group copied half a million keys, a rebooted member voted after 14 s. With no change under way it took 1.1 s.

## Cause

Its merge had to reach the end of its peers' feeds, and fetch all that they had copied meanwhile. It copied no faster than they did.

## Fix

While the map is copying, a merge to vote again leaves out the slots that the group is gaining. The replica votes on none of them before the switch, which has its own merge from the old owners.
Its bookmarks stay before the first entry that it left out, and it goes back once it votes.

Moving the bookmarks on was rejected. A peer may hold an unsaved record of such a key, and later vote for a lower write without storing it. A later merge must then find that record.

## Test and cost

`a_rebooted_member_votes_before_it_fetches_what_its_peers_have_copied` failed before the fix. The replica lists that part of its peers' feeds twice.

The simulator's check `Repaired` took this for a cursor that had passed a saved record, in seed 148. It now excuses the gained slots, but only at the ends of pages that a replica was given during such a merge.
Every later cursor is checked for all slots, so a replica that did not go back would still fail it.
