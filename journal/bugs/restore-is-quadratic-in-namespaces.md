# `cluster restore` was quadratic in namespaces

**Found by** a tester, a model, in 0.5.0. A replica took 0.7, 2.7 and 67 CPU-seconds for 750, 1,500 and 6,000 namespaces. With 3,000 on busy cores the command failed, since no server answered in time.

**Cause.** Each namespace's restore made every namespace forget what its peers had said. Three quarters of a replica's time went to making and dropping those empty tables.

**The fix.** Only the restored namespace starts over. The others see their sessions end, as when a peer disconnects, which costs nothing once they have ended. They keep their hints.
A flag that skips the repeats within one turn was the other option. It would have been a third way to end a session.

**Test.** `a_restore_of_every_namespace_costs_each_the_same` counts allocations, and failed without the fix.

**Cost.** A peer that is resting for a lie now finishes that rest, of up to 10 s, where a restore used to end it.
