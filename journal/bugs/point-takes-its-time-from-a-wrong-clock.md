# A restore point took its time from a wrong clock

**Found by** a tester, a model, before 0.5.0 was released.

**How it showed.** A backup ran on a machine whose clock was an hour slow. `restore --at`, with a time before a bad write, exited with 0 and restored that write.
After one run with a fast clock, the later points were dated a microsecond apart, an hour ahead, although the clock was right again.

**The cause.** A step's time was the machine's own, and at least its predecessor's. The servers' clocks were consulted only for keys with deadlines.

**The fix.** A step fails at once, before any hold, unless the two times agree within two seconds. It takes the later of them. A backup that follows says so and waits.
The step with which `--base` begins reads no clock.

Dating a point by the servers alone would keep such a machine's backups going. That lost, since a single key with a deadline stops them anyway.

**The test** is `no_point_takes_its_time_from_a_wrong_clock` in `crates/quorate/tests/bulk/points.rs`.
