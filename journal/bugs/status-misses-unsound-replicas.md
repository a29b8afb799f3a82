# `status` and `can-stop` miss a replica that can't be relied on

Independent testers of the operator's tools and of a wallet application, all models, found four cases in which `can-stop` said yes beside an unsound member.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A liar is stale on half of a large namespace | Keys were sampled from the first reply of a listing, which has the oldest records. An overwritten record moves to the end | The sampler doubles its position and then bisects, so it finds the feed's end in a logarithmic number of requests, and samples each stretch on the way | `a_stale_liar_is_found_behind_many_keys_that_were_written_once` |
| A liar hides every key during a rotation | No record of the old generation was compared, though such keys were counted as checked | Records are compared until they are void, and void ones are not counted | `a_liar_is_found_before_a_rotation_has_carried_any_key` |
| A member has a backlog from a revoked writer, which no reader can write back | `can-stop` counted `behind` as sound | It no longer does | `a_member_that_is_behind_is_not_relied_on` |
| A quota is lowered while a member catches up | Repair skips those records and reads on, so no feed shows lag | The member reports `behind` while it has skipped records | `neither_writes_nor_identity_writes_nor_repair_take_a_namespace_far_past_its_quota` |

A tester of the fixes, also a model, then found a fifth case, which the wait for revocations after a start had introduced. A restarted member that could not dial its peers refused every write, and passed `status`, which only reads.
It now reports `behind` until it takes writes. `a_restarted_replica_reports_that_it_is_behind_while_it_refuses_writes` shows it.

Listing the whole feed would take too long, and a request for its end would not work with replicas of 0.2.0. Letting repair pass the quota would let a hostile writer fill every disk.
Taking `behind` members off a group's margin was tried and dropped: in its first second a replica is `behind` if two peers are down, and the margin then counted one outage twice.

The cost of these fixes is that they err toward "no". Repair does not pass on old records during a rotation, so an honest member that missed one is `stale` until the key is carried. Nothing tells it from a liar.
A namespace that is past its overdraft on a member keeps that member `behind` until it has room or is evicted. The search for the feed's end has one second, so on a very slow link the sample may stop short of it.
