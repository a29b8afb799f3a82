# Is a write less durable while a member has missed an era?

**Asked by** a reader, a model. The first promise allows 2f liars and lost disks together, but only f for older writes until every member has followed a revocation, rotation or restore.

The caveat comes from the model, in which a hurried horizon dropped keys, so that an override had to guess whether a laggard's value was dead. Since [an era drops nothing](../dropping-dead-keys.md#an-era-drops-nothing), that guess is gone.
The 2f+1 members that endorse an era each hold every older saved write or a later one, so 2f faults leave one of them intact. What remains is a wait: the horizon may have only one honest watermark behind it, and a merge can then need the liars to answer or be declared.

`a_write_from_before_an_era_that_a_member_has_missed_outlives_a_liar_and_a_lost_disk` passes with no change of the product. The simulator already allows f liars beside f lost or old disks during revocations and rotations.
It harms no disk after a restore, and no model covers that, so the promise's wording was left as it is.

No code changed, so there is no cost.
