# A liar could ask for facts, and give reports, without end

**Found by** developers, both models. One measured the reports, and another found the facts by reading.

**How it showed.** Three liars' endless pages of true reports took 70% of one member's core. A peer that asked for all facts again and again got every page, at up to 16 of 1 MiB in each turn, for requests of a few bytes.

**The cause.** The rations counted only the keys of repair. A page of reports was followed by a short rest, and requests for facts were bounded for each turn but not over time.

**The fix.** Reports and receipts count against the ration that a follower keeps for each peer. Once that is spent, a page that says that there is more brings the next no sooner than the ration allows, and no later than usual.
Facts have a ration of the same kind. It is a separate one, or a member that had just been rebuilt would wait for revocations behind its own repair.

| Option | Why not |
|---|---|
| A longer rest for each report | With thousands of busy namespaces, an honest peer's pages would never reach their end, and listings begin only there |
| Count a report as five keys, which is nearer to its cost | The same, once the ration is spent |

**Tests.** `endless_pages_of_true_reports_end_with_their_peers_ration` and `a_peer_that_lists_the_facts_without_end_gets_only_its_ration`. Without the fix they counted 320,256 reports and 43,000 facts, where 120,000 and 20,000 are allowed.

**The cost.** Honest peers reach neither ration in any test. A liar's reports fall from about 45,000 a second to 10,000 and the rate of live writes, after about half a minute. That was not measured on real processes.
