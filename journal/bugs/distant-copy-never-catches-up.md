# A distant newcomer's copy did not catch up with steady writes

A model that [ran the black-box checks](../checks-after-the-switch.md) found this with a tester's script. It needed no liar and no fault, and no release had it.

Four servers had round trips of 60 ms between them, and a gateway made 8,000 `INCR`s a second on 160,000 keys. `cluster apply` then added a second group, which was still copying 100 s later.

## The cause

Temporary counters showed what one newcomer asked its four peers in 20 s. A session had one request in flight, so it could make 16 a second.

| Request | How many | Keys in each |
|---|---|---|
| A repeated lookup | 690 | 4 |
| Receipts | 224 | |
| A fetch | 172 | 30 |
| A first lookup | 72 | 250 |
| A page of a listing | 17 | 267 |

A few keys of each lookup had been written again since they were listed. Their hints could be dismissed only once the peers' minimum ballots had passed, ten seconds later. Each such handful was retried at its own times,
in a lookup of its own, and lookups went ahead of listings. So the copy moved 240 keys a second, beside 4,000 writes.

## The fix

Retries fall on round times, so they share their lookups. A listing has its own turns, and a session has up to 16 requests in flight. [Pipelined sessions](../pipelined-sessions.md) has the design and its costs.
The script now ends all four of its changes, and the moving keys paused for 1.2 to 1.9 s on an overloaded machine.

`distance::a_distant_copy_catches_up_with_steady_writes`, in `tests/register/passes`, failed before the fix. `sessions::keys_that_are_retried_share_their_lookups` covers the retries.

## Wrong guesses

Four changes were tried before anything was measured, and none helped: larger fetches, larger pages, every other request for the listing, and listings that do not wait for lookups.
A reading of the code then blamed the listing for chasing the log's end, and proposed fetching missed batches meanwhile. The listing had never come near that end. The counters took one build and one run.
