# A hot key's update could be applied twice

**Found by** a second reader, a model, in the code. No release had it, and two recorded loads that aimed at it did not show it.

**How it would show.** A home merged two increments of a key that was still absent. Both origins consented, and the write reached a minority before it was preempted. One of the two then timed out, and the other was applied twice.

**The cause.** A write that is in doubt is shut out by an identity write, which for an absent key is a placeholder. That took the path of new writes, and waited for consent, since the entries still said that they had written.
The entry that had timed out counted as a refusal. So the home began again as if nothing had been signed, and could then build on its own first write. An origin could also have been asked about the placeholder, which resolves as applied.

**The fix.** Only a write with an effect waits for consent, and that is made only while no other is in doubt. An assertion says so.

**Tests.** `a_preempted_write_of_an_absent_key_is_shut_out_without_consent`, and the mutant `placeholder-waits-for-consent`. Without the fix the test fails at that assertion. It does not stage the second increment. The simulator has no writes with consent.

**A tester's try.** Six gateways made keys hot while they were absent. The origins were frozen while the home waited for their consent, and the servers restarted meanwhile. One origin then froze again, or died.
With the fix taken out, the home met the assertion in the first round. With it, all 120 counters agreed with their 600 replies, in 20 rounds, of which 8 were at f = 3 beside three liars.
