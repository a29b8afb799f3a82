# A spent overdraft stops some reads, and a full disk stops a merge

The design of [quotas](../quotas.md) admitted both. They stay as limits, and no code was changed for them.

## Reads of keys on which replicas disagree

A read may return a record only once 2f+1 members have it, or a later read could return an older one. So it writes the record back, and a full member must store it.
Writers can make any number of records that only some members hold, since a member can't know what the others have refused. If full members took every write-back, a writer would
put on one liar and read, and no quota would hold. Answering without the write-back would be a wrong answer. So past some bound the read must fail, and the overdraft is that bound.

Writes may use under half of it, so write-backs always have the rest. Only that namespace is affected, and deletes or a larger quota end it.

## Merges beside a hostile writer

A merging member can't tell a saved write from one that reached only the members with room, since any record that a peer shows may be the only honest copy that it hears of. If it voted without
such a record, a saved write could be lost. So it waits until its disk holds what its peers hold, and a writer that skips the probe can make that more than a smaller disk has.

A quota bounds what the writer can put on each honest member. Without one, the threat model already lets a writer fill the disks. Eviction works on a merging member, and ends the wait.

## Cost

None.

## Tests

In [space.rs](../../crates/quorate-member/tests/hostile/space.rs), `neither_writes_nor_identity_writes_nor_repair_take_a_namespace_far_past_its_quota` and
`a_merge_that_lacks_room_does_not_end_until_an_eviction_gives_it_some` assert both behaviours.
