# The upgrade from `log-1` condemned stores for damage that did no harm

Independent testers of disk faults and of upgrades, both models, found two routes. Every server upgrades at about the same time, so either could
leave two members `lost`, and the group waiting for `salvage`.

| Route | Cause |
|---|---|
| A bit had flipped in an overwritten record, which 0.1.0 never read | The conversion counted every bad block that the old summary listed, before it knew which records were current |
| The conversion of a store that 0.1.0 had salvaged was killed | Only the old summary said that a bad block no longer counted, and it was cut off before the new one was durable |

The open now collects the bad records that an old summary lists. Once the index is loaded, it raises the damage flag only if one of them has no later record.
A segment with bad blocks gets no new summary. It keeps the old one, and compaction moves its records first.

Entering such a record as unreadable, to be mended from a peer, was rejected. The old summary has only half of its fingerprint, and mending needs all of it.

The cost is that each start reads such a segment whole until it has been moved. A bad current record still makes the replica merge.

The tests are `faults::old_damage` in the store's tests.
