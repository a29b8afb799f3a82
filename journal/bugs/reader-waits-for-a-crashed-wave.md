# A reader waited for every wave that had crashed

**Found by** an independent tester, a model, before 0.5.0 was released. After all gateways had died amid pipelines, 2,624 of a reader's 3,782 gets were refused.

**Cause.** A get passes an open attempt if the keys that the attempt only read are unchanged. An intent lists 32 at most, and [a wave with more](../unlocked-reads.md) listed none.

**Fix.** Its intents hold a *summary*: a hash of those keys' versions, the lowest watermark of the missing ones, and the attempt's real deadline. The entry already names the keys. A reader gets them all, and passes the attempt if it is still open afterwards, and either the hash is the same or one of its locks is missing.
In the second case the attempt had validated nothing when the get began.

The summary lies in the padding behind the last field, and the intent still names a deadline of zero. So 0.5.0 reads such an intent as before, and waits.

A reader does this only where a writer would abort the attempt, and the gets that wait for one attempt share the check. Live waves would otherwise each cost hundreds of gets.

| Option | Why not |
|---|---|
| Lock the reads again | A fifth of the wallet mix's rate |
| Spread the list over the intents | About 75 bytes for each key that is read, and a wave may have one intent |
| Compare each key's ballot with the wave's | The next wave prepares and locks those keys at once, which changes their ballots but not their versions |
| Refuse commits past the entry's limit | [Turned down before](reader-waits-for-a-half-locked-transaction.md#what-is-left) |

**Tests.** `no_reader_waits_for_a_crashed_wave` was expected to fail. The two behind it in waves.rs guard the rule, and catch the mutants `reader-passes-any-summary` and `summary-outlives-its-deadline`.

On real processes, two gateways were killed five times amid pipelines, 20 ms from the servers, and a reader then got 10,000 keys. Before the fix 1,297 of those gets failed, and after it none.
On an overloaded machine, up to 37 of 20,000 still failed, which was not traced.

**Cost.** An intent of such a wave is 27 to 64 bytes longer, and the wave hashes 46 bytes for each key that it reads. A reader's get of a locked key takes over 60 ms, and a get of each of the wave's keys.

**What is left.** The entry also names the keys of members that have left the attempt, and lacks those that it only got. The hash then differs, and the reader waits as before. So it does if a key that the wave read is locked by another attempt that has premises of its own.
