# Deleted and expired keys kept their memory

**Found by** the developers, who stated it in the manual of every release up to 0.3.0.

**How it showed.** A deleted or expired key kept a small record, and its entry in each server's index, for ever. An expired value that nobody read stayed on the disks.

**Cause.** A server could not tell a delete from a value, or see a deadline, since both were encrypted. And the record of a delete is what outranks the old value that a liar may replay. [The journal of expiry](../expiry.md) has what was weighed then.

**Fix.** A write shows a rounded discard time, and a horizon stands in for the deletes below it. [Dropping dead keys](../dropping-dead-keys.md) has the design and the costs.

**Tests.** `a_deleted_key_leaves_no_record_even_through_a_rotation` was expected to fail until then. The stage `drops` of `tests/promises` shows it at length, beside three liars.
