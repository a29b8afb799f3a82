# Writes were refused on the old warning of a member that nobody asked

**Found by** the simulator, in seed 90000558. A write was refused as over its quota 0.8 s after that had been lifted. It was not applied, so no answer was wrong.

**The cause.** A client refuses a growing write once f+1 members have warned of a shortage. A member takes its warning back when it is next sent a prepare, and the client waits two graces for that.
But a busy client asks only its best 2f+1 members. With f liars among those, one honest member's old warning stood until a lookup went to everyone, which one in 16 does.

**The fix.** While f+1 members warn, prepares go to all. Liars alone can't bring that about, so only a namespace that is short of room, or just was, pays for the wider lookups.

**The test** is `a_member_that_has_warned_of_a_shortage_is_asked_before_a_write_is_refused`, which failed before.
