# A stream downloaded old values without end, on one member's word

**Found by** a tester, a model, with a mock of one faulty server among four.

**How it showed.** The mock added 500 old values of 1 MB to each list, with false fingerprints. The honest servers sent 7 to 9 GB in 15 s for 75 small changes, and the median lag rose from 0.05 s to 0.4 s.

**The cause.** Each review read 512 keys that only one member had listed, whatever their size, and however often that member had been wrong.

**The fix.** A member owes the bytes of each such read that brings no change, with a long list's pages. Each review forgives 1 MiB, and nothing more is read on the word of a member that owes that much. The debt is checked just before each get.
What f+1 members owe does not count, since an honest one is among them. So the cursor, which needs f+1, never waits for a debt.

My first version also checked the debt as a review chose the keys. Two honest members then took turns at being barred, and read 1,192 MiB in 100 reviews where they now read over 10,000. It also let a liar in debt block a key that one honest member had listed too, so the member that owes least now pays.

A value counts sixteen times if it was not the one listed. Honest members list such tops too, of writes that were never chosen, and catching up needs 2f+1 members. So that weight applies only once the stream has caught up.

**Options that lost,** on paper.

- Checking by fingerprint, as the tester proposed, gives no ballot. The stream must know whether the key's write is below its cursor, so it would still read each old value once, and again after it had forgotten that among 800,000 others.
- Charging only false tops lets a liar list the true tops of the whole namespace.

**Tests.** `a_liar_alone_costs_a_bounded_number_of_bytes`, and three beside it for what must not be held back. The tracker's model now has values of up to 1 MiB.

**The cost.** If catching up needs one honest member that lists many unchanged values which no other lists, those are read at 5 MiB a second.

**What is left.** Sizes are known only afterwards, so the first gets can be as many as the stream's window allows, up to 512. After that a liar keeps 320 KiB a second with false tops, or 5 MiB with true ones that the stream does not remember.
