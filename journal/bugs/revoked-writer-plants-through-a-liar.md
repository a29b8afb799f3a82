# A revoked writer can plant values through a liar

[The journal](../revoked-write-backs.md) had admitted it. Eras have ended it.

## Why it stayed in 0.3.0

A saved write may have only f+1 honest holders, and a read or a merge may hear from just one of them. So a record must count on one member's word and its signature. An honest member that shows what the writer saved before its revocation, and a liar that
shows what the writer signed afterwards, send the same thing.

| Option | Why not |
|---|---|
| Tell the two apart by the version | The writer chooses it, and can go just above any key's record |
| Demand f+1 holders of a revoked writer's record | A saved one would be lost in the next merge beside a liar, and reads would go back |
| Store each record's certificate with it | Only the writer sees the certificate, so every write would need another round before it is saved. Records that were read and written back have none |
| Have the owner list what the writer had signed | That is a pass over every key that fixes their values, which is what a rotation is |

The brief promises that a read returns only what a writer signed, and that holds. [The manual](../../docs/keys.md#when-a-credential-is-stolen) gives `revoke` and `rotate` as one procedure.

## Cost

No code changed.

## The fix by eras

The watermark is the list that the last row asks for, and replicas keep it anyway. `revoke` begins an [era](../eras.md) in which the signer is void, and returns once that is complete.
`a_revoked_writer_plants_nothing_through_a_replica_that_was_cut_off` shows the write appear when only the sessions are ended, and not after `revoke`. The command now takes seconds, and needs a quorum of every group.
