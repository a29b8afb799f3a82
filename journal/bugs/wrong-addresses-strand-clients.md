# Mistyped addresses stranded clients after they had been corrected

**Found by** an independent tester of the operator's tools, a model, in 0.5.0.

**How it showed.** A search and replace gave every server a wrong host. `apply` signed that, and clients learned and cached it. After the correction a gateway stayed down, and so did a new client whose `map_file` was right.

**Cause.** `apply` was content with a quorum at the old addresses. A client dialled only the addresses of its newest map, so nobody could show it the next.

## The fix

- `apply` waits while a changed address is silent in a group that would have fewer than 2f+1 servers answering. That also catches two swapped addresses, and mistakes that are made one at a time. `--assume-newest` passes over it.
- That can't catch an address which only the operator's machine reaches. So when a dial fails and at most f servers are connected, a client asks for a newer map where it last reached each server, and at the addresses in `map_file`. It does so on another thread, with a second between tries, and only where the address differs. Its calls don't give up meanwhile, or a command would exit before it had mended its cache.

| Option that lost, on paper | Why |
|---|---|
| The dialler keeps a server's old address as its last resort | A server that was moved by copying its disk may have left a stale twin there, whose votes would then count. A map proves itself |
| Caching a map only once its addresses have answered | It does not help a running client, and a short-lived one would never cache |

**Tests.** `changes::addresses_that_would_cost_a_group_its_quorum_are_not_signed`, and the client's `clients_that_have_learned_wrong_addresses_learn_the_map_that_corrects_them`.

**Cost.** One more round of status requests when an address changes. To sign the addresses of more than f members before they move takes `--assume-newest`.

**What is left.** `status` and `audit` have no client thread, so they go on with a wrong cached map until another command or a gateway has replaced it. A `known_issue_` test in `old_maps` shows that.
