# On busy cores, a burst of puts of one key could save nothing

**Found by** an independent tester, a model. Three of nine bursts of 5,000 puts failed up to 1,921 of them, where 0.4.0 failed none.

**Wrong guesses.** The [fix of absorption](absorbed-put-is-lost.md) seemed to cost the clients CPU. With 2,500 of them both builds took 1.6 to 1.9 s, and their profiles were alike.
The lapse of a turn with thousands of waiters seemed the next cause. But a trace of one replica through three failed bursts never showed over 408 waiters.

**The cause.** That trace showed a lapse every 250 to 700 ms. A turn grows with its waiters, and a lapse sends them all away. A crowd that is short of CPU returns slowly, so each next turn was short, and lapsed before its writer had run.
Since that fix a crowd needs two turns where it needed one, so it is more exposed.

**The fix.** After a lapse that sent away over 64 waiters, the turns of the next three seconds get the whole second that a crowd can add. So no turn is longer than it could be before.
Raising that second to three lost: it does nothing for a queue that a lapse has emptied, and two of three bursts still failed.

**Test.** `a_crowd_that_a_lapse_has_sent_away_lengthens_turns_for_a_while`, with the mutant `lapse-forgets-its-crowd`. It fails with the rule turned off.

**What is not shown.** No run of real processes has confirmed the fix. The clients of one burst need about 12 s of CPU within a timeout of 3 s, and the runs had four cores of an overloaded machine.

| Build | Puts that failed, of 5,000 | Load of the 32 cores |
|---|---|---|
| 0.4.0 | 0, 13, 0 | About 70 |
| Before | 0, 4,368, 22 | About 70 |
| Before | 5,000, 5,000, 4,984 | Over 140 |
| After | 5,000, 5,000, 4,968 | Over 140 |

In the last two rows the machine had also run out of memory. Later bursts, at loads of 100 to 300, saved almost nothing on either build, or did not end in the time that they were given.

**The cost.** A writer that falls silent within three seconds of such a lapse holds the key for a second longer.
