# One key, two lives: listing a server again, copying it, and racing directories

All three faults were in 2c4042e. None was found earlier because the simulator's operator always drew fresh keys, only liars had
twins, and there was one operator.

## A removed key that is listed again

A server's id is for life, but the replica knew itself by its key. Given a map with a new id for that key, it kept its
`merged` slots and its incarnation, which named the old id. Clients did not count it, as no incarnation of the new id existed.
Listings did, since they compared two missing numbers as equal. `apply` saw a voter that had merged, and settled. After the next reboot it
signed an incarnation for the new id and counted everywhere, without the writes that were saved while it was out.

| Option | Verdict |
|---|---|
| Sign the incarnation again for the new id | Worse: clients would count the stale disk at once |
| List removed keys in the map | Changes a released format, and grows for ever |
| The replica retires, and erases its key | Safe, but an upgrade would destroy a member of any cluster that is in this state |
| **The operator's command refuses a key that is in any archived map** | Chosen. It can't see epochs that a restored directory skipped |
| **A replica whose id changed counts as a lost disk with nothing merged** | Chosen too, for those gaps and for clusters already in this state |

The rule is in `State::new`, which both start-up and a new map pass through. The schedule `newcomer-listed-again` fails the
`Durable` check without it. Listings now use the clients' rule that an incarnation must be known.

## Vouching for a copy

A merge fences 2f+1 other members, so at most f-1 honest ones have not heard of the new incarnation, and the old copy can't make a
quorum with them and f liars. A vouch fences only 2f, which leaves exactly enough. Asking 2f+1 would make `vouch` useless, since it exists
for the case in which f others are silent. The fault is inherent, so `vouch` now demands `--only-copy`, and the manual moves a server by
replacing it.

## Two running copies

Each took the other's incarnation as proof of its own old disk, and superseded it, for ever. One must exit, but a later
incarnation is no proof of a living copy: a liar can keep ones that the server forgot, and show them one at a time.

| Option | Verdict |
|---|---|
| Exit after several rival incarnations | A liar with several forgotten ones could stop an honest server |
| An incarnation names the nonce of the rival that it answers | Sound, but needs a new signed format or half of the nonce. The original may be the one to exit, and it is marked lost first |
| Dial the map's address before listening | Misses an original that starts second |
| **Dial the map's address at each new incarnation, and exit if the key is proved there but the call did not arrive here** | Chosen |

The proof is a TLS handshake with the server's own key, which no liar can make. The copy that the map does not lead to is always the one
that exits. It holds back its dials to peers until the first call ends, or for a second, so the original never hears of it. Without that, cloning
a whole cluster for a test would mark every original as lost. The check is in the server and not in the state machine, since it decides no answer.

## Two directories

The directory that lost a race held a map that no server had, so `status` took every honest server for one that invents maps.
Worse, `apply` counted those servers as confirming that its map was the newest. A server with an unknown digest is now asked for its map.
If the operator signed it, the cause is named, and the server is not blamed. `apply` stops once more than f of a group show a rival,
so a liar that kept a losing map can't block it.
