# A clock that jumped during a step pruned good points, and misdated all later ones

**Found by** an independent tester, a model, with the backup's clock 30 days ahead for five seconds.

**How it showed.** `--keep 7d` pruned three of four points that were under a minute old. Later points were dated 30 days ahead, even after a restart, so `restore --at` the present gave an old state.

**Cause.** [The earlier fix](point-takes-its-time-from-a-wrong-clock.md) checked the clock before a step's first round, but the step took the later of that and an unchecked reading at its last round. No step's time could be below the last one's.

**Fix.** A step's time is the last reading that the servers agreed with, plus the steady clock's time since. A step that begins a backup read the wall clock unchecked too, and now asks the servers.

Backups of 0.5.0 may have such points already:

- A new step gets the right time although the last one's is in the future, and pruning passes over the misdated ones.
- `--at` finds a misdated point by its exact time. It refuses a time that falls into a jump to the future, since the points after that may be earlier than it.

Refusing such a directory was simpler, but would have stopped a backup service at its upgrade.

**What is left.** Nothing shows when a misdated point was made. Once right points follow them, a time in their stretch gives the last point before the jump, and the command prints that point's time.

**The same kind.** The other wall clocks in the bulk commands are the time in a checkpoint, which nothing reads, the count of expired lines in a message, and a resumed import and `import --from`, which both ask the servers.

**Wrong guess.** That a client reads the servers' time with `Request::Clock`. It comes with the answer to a lookup, so the test of misdated points first hung.

**Tests.** `bulk/clocks.rs`, with the mutants `point-by-a-clock-that-jumps` and `points-stay-misdated`.
