# A deciding write waited behind a call that needed it

**Found by** the simulator, in seed 10254185 and in `--eras` seed 154 of earlier builds, with room for one open write. On real servers it takes 500,000.

**The cause.** Two members were full with one key's write, and two with another's. Only *urgent* prepares may use the room that is kept for deciding such keys. The only writer had an ordinary update of each key running, which two members refused.
A client runs one call of a key at a time, so the urgent writes that the members' offers asked for waited behind those updates until their deadlines.

**The fix** is priority inheritance. A call is urgent while such a write waits behind it, from its next prepare or reminder on. Any chosen write decides its key, so the call uses that room for what it is kept for. It still takes offers from f+1 members.

**A trap.** The flag also told a call of gets from one of writes. Setting it alone would have answered the updates as if they were gets. That is now read from the entries.

**The test** is `an_update_that_holds_up_an_offered_key_may_use_the_room_for_deciding_it`, which failed before. **The cost** is none without offers.
