# A merge under load did not end beside f liars that change their attacks

A model that [ran the black-box checks](../checks-after-the-switch.md) found this with `tests/promises/run transactions unknown-outcomes`. No release had it.
With f = 3 and three `mixed` liars, one honest member was rebooted under load, and did not vote 90 s later. A liar may always refuse to help, but these help for over half of each 21 s, and the old core passed.

## The cause

A line each second, with the state of every session, showed this.

1. One attack makes up incarnations. The liar's own replica then takes its disk for lost, and does not vote until it has merged twice. Under load that took most of the liar's cycle.
2. When an honest member rebooted at such a time, only six voted. The other four then had to merge from all ten.
3. A peer that had lied was asked nothing for 10 s. Each liar lies in that way twice in a cycle, so all ten were in session for only about 2 s of each 21.
4. Each of those short sessions listed from the start again, and lookups that could have no quorum went on all the while. Every failure doubled the time for which the next lookup waited for a silent liar.

The liars' merges were slow for a further reason. A merge keeps no final top in memory, and the store knows only an upper bound on a ballot. So a chosen write of a key that had lately been written
could not be shown to be higher, and took a lookup at nine peers. One member had 14,000 such hints against each peer.

## The fix

| Change | Test in `tests/register/passes` |
|---|---|
| A replica that is merging asks a liar again after 250 ms | `sessions::a_merge_soon_asks_a_liar_again` |
| A listing keeps its cursor and its hints when a session ends | `distance::a_merge_ends_though_no_session_lasts_for_a_whole_listing` |
| Where the bound does not tell, a replica reads its own top's ballot | `sessions::a_merge_takes_live_writes_of_a_busy_key_with_no_lookup` |
| No lookup begins unless a quorum of voters, or everyone, is in session | `sessions::a_lost_disk_does_not_blame_a_namespace_for_a_lack_of_voters` |

A liar can now cost a merging replica four forged replies a second, where it was one in ten seconds. [Pipelined sessions](../pipelined-sessions.md) has the other costs.

The first diagnosis, by reading, was only the listing that starts again. It assumed that the liars voted.
