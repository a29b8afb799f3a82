# Deleted and expired keys keep their memory

**Found by** the developers, who state it in the manual. It stays a limit.

**How it shows.** A deleted or expired key keeps a small record, and its entry in each server's index, for ever. An expired value that nobody reads stays on the disks.

**Why it stays.** A server can't tell a delete from a value, or see a deadline, since both are encrypted. And the record of a delete is what outranks the old value that a liar may replay.
Reclaiming either would be a new feature, with a rule for each slot and an audit that excuses a dropped record. [The journal of expiry](../expiry.md) has what was weighed. No answer is wrong, and quotas count the space.

`quorate list` with a writer's credential replaces expired values by deletes.

## Cost

Nothing changed.
