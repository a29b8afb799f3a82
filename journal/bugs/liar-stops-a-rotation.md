# One liar stopped every rotation

Independent testers of lying servers and of the operator's tools, both models, found two ways. Either left a thief with the data key.

## The namespace's own decree

When the owner's session for the register said hello, the liar sent it the namespace's genuine decree. `rotate` and `share` then failed on every try,
while `status` said healthy.

A client checked only that a decree has its credential's admission. The register is another namespace with the same admission. So its client moved to a
generation that the register lacks, and honest replicas denied its prepares. `learn_rotation` now compares the namespace too.

## A stray put

A put was cut off, and reached only the liar, which showed it to prepares and to nobody else. One honest server was further away. Every compare-and-swap
of that key then ran until its deadline, and so did its carry.

The prepare took the stray record as its base, and the update wrote nothing on it. That base was not saved, so a get had to confirm it. The get found the
saved value, on which the update would write, so it prepared again. Nothing ever stored the stray record.

After a get that does not confirm, the client now stores the next unsaved base, as it does a chosen proposal. That trusts the record no more than an update
that writes on it does. It costs one more prepare and one store, and only in that case.

Storing at once, with no get, was rejected. Every comparison that races with a put would send the whole value again, and sign another writer's
record where a read would do.

## Tests

`register` and `stray_puts` in the protocol's hostile tests, with the mutants `register-takes-any-decree` and `stray-base-never-stored`.
