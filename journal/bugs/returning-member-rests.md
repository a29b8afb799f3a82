# A member that was catching up rested twenty times as long as it worked

**Found by** a developer, a model, with `bench/hour-away`.

**How it showed.** On eight shared cores, a member that had missed 500,000 writes took 32 s to catch up. Release 0.4.1 took 11 s.

**The cause.** The rest that [a new group's copy needs](../switching-under-load.md) applied to any backlog. With ten servers on eight cores a thread waits about as long as it runs, even while cores are idle.

**The fix.** Only a newcomer's first copy rests. [The figures](../pace-of-repair.md#resting-for-other-processes) show that this costs a provider's return little.

**Test.** `a_member_catches_up_as_fast_if_its_thread_waits_for_cores`.
