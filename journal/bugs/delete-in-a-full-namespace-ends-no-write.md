# In a full namespace, a committed delete ended no unknown write

**Found by** an independent tester, a model.

**How it showed.** A put of a new key reached one server, and ended as unknown. The namespace became full, and a transaction deleted that key and committed. Later a get returned the put's value.

**The cause.** To save a tombstone, an attempt in a full namespace left a key with no record unlocked, even if a member had deleted it. Only a change with an annotation was saved. So no write outranked the put.

**The fix** removes that exception: a key stays unlocked only if no member has written it. Such a delete is saved if its transaction frees as much as it leaves, and is otherwise refused, as the manual already said.
A gateway's forced write of an unsettled key passes through the same test. Saving every such delete from the overdraft was rejected, since deletes of absent keys would use that up.

**Tests.** `a_delete_of_a_key_with_no_record_is_saved_or_refused` failed before, and has the mutant `absent-key-is-deleted-unsaved`. The tester's script failed on the last build. With the fix it passed twice.
In a third run, and in its control, the puts reached every server before they could be held back, so `SREM` met a string and the script reported that. Those two runs show nothing.

**The cost.** In a full namespace, a library's transaction that deletes an absent key and frees under about 512 B is now refused.
