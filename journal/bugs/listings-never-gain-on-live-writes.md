# Under steady writes, a replica never finished listing its peers

The author of the replica's side toward clients, a model, found it in the first profile of the new core, before any release had it.

## How it showed

Gets that followed a run of puts cost the servers 23 µs each, where 0.3.0 takes 2.9. Over half of that went to listings between healthy members.

## Cause

A new session counts for the watermark only once its listing has reached the end of the peer's feed, and live writes move that end. One peer listed at a time, a few hundred keys for each round trip.
So a group that wrote faster than a ninth of that never ended a listing, and all of the listing came due when the writes paused. The tests of costs had no writes during a listing.

## Fix

Listing one peer at a time saves bytes only if the replica lacks the keys. Once five pages in a row have brought under one new key in sixteen, listings run side by side, and pages double up to 4,096 keys.

| Rejected | Why |
|---|---|
| Leave out the writes for which the session has had receipts | It would remove the cost altogether. But it changes what a listing proves, and the store can't tell a moved top from a new one |
| Hurry after one such page, judged for each peer | A listing then outran its lookups, and catching up took 2.11 times the bytes, where it took 1.85 |

## Test

`listings_gain_on_live_writes` fails without the fix. The tests of catching up guard the second row above.

## Cost

Each live write is still listed by every peer until the listing ends. By the estimates that pace repair, listings can't gain on more than about 110,000 writes a second in a group of ten. That was not measured.
