# The time that a script reads

## The problem

Redis runs one script at a time, on one clock. A gateway reads a script's keys, runs it, and saves its writes a round later, and it may merge scripts or run them again. Testers, who were models, showed limiters that admitted too many calls in three ways:
a run [kept an old time](bugs/equal-values-keep-a-scripts-time.md), merged scripts [shared one](bugs/merged-scripts-share-a-time.md), and the time [went back](bugs/time-goes-back-on-a-key.md) between gateways.

## The rule

A run counts only if each key's version was read before the run's time, and is still there at the write. The keys then held those contents at that time. So a run only goes forward.

| A run finds that | It then |
|---|---|
| It was slow, and its keys have equal values under other versions | Runs again. A script with no time still compares values alone |
| The present time names other keys than it holds | Finds the keys for a time one attempt ahead. The next attempt runs at the present if that names them. Otherwise it runs at the chosen time, and waits for that in its keys' turns |
| It has set a deadline that is in doubt | Waits in the turns until the servers have passed that, and keeps its time |
| A key's version has a script's time that is ahead | Waits in the turns until its own clock has passed that |
| A key is alive although `TIME` is past its deadline | Reads the key again. A transaction that writes is spared this, since it judges deadlines again under its locks |
| Its attempt has taken a key for expired ahead of the deadline | Waits for the deadline before it reads `TIME` |

The last two came from reading the code. In both, a limiter whose key expires with its window counts a call against the wrong window.
Their tests are `a_script_finds_no_key_alive_whose_deadline_is_before_its_time` and `a_function_is_shown_the_deadline_of_a_key_that_its_attempt_takes_for_expired`.

`TIME` is thus an instant between the call and its reply, and a read just after that instant can miss the script's write. To make it the write's own instant would take a saved lock before each run, and double a limiter's latency. That was listed as a bug, and is now the definition.

## The stored time

A version that a script wrote after reading `TIME` has eight more bytes. They are a third form of the field that held the annotation, whose first two forms are byte for byte as before. Other writes carry the time along. They used to drop it after two seconds, [which trusted the writer's clock](bugs/fast-writer-drops-a-scripts-time.md).

| Option | Verdict |
|---|---|
| Raise the script's time past the stored one | A thief's value would spread through payments to every account, and could pass a live key's deadline |
| Keep it in the annotation's seven spare bytes | No new format, but two meanings in one field |
| Wait, if it is at most 100 ms ahead | A slow answer from the servers, or a liar that backs a fast clock, can put an honest time further ahead |
| **Wait, if it is under 2 s ahead** | Chosen. A gateway whose clock is further off fails its calls. A thief can delay a script by 2 s for each write, which it could also do by locking the key |

**Wrong guess:** that a gateway 80 ms ahead would make the others wait 80 ms. The servers' clocks already overruled it, and `Times::advanced` then put its own clock back in. With that mended, the stored time is a backstop.

## Crowds

Three gateways, f = 1 and four cores of a machine whose load was about 100, in the dev profile. Cells are calls a second, and in brackets the calls that timed out in four seconds. Each is one run, and runs of one build varied up to fivefold, so read the brackets first.

| Script | Callers | Before | Doubling lead | Measured lead |
|---|---|---|---|---|
| Reads `TIME`, and writes one key | 150 | 5,391, and 3 went back | 6,137 | |
| Counts in a key named by a window of 100 ms | 12 | 233 and 769 | 560 | 424 |
| | 150 | 408 (20) and 1,395 | 670 | 1,608 |
| Writes one busy key, and names another by 20 ms | 12 | 32 (8) and 316 | 5 (20) | 26 |
| | 150 | 222 (206) and 40 (361) | 83 (154) | 225 (96) |
| The same, by the microsecond | 12 | 41 (8) and 107 (5) | 3 (23) | 12 (6) |
| | 150 | 24 (379) and 49 (339) | 9 (416) | 9 (417) |
| Sets a deadline of the present millisecond | 150 | 4,645 | 650 | |
| Is slow, and writes the same value | 150 | 822 | 176 | |

The plan was to double the lead after each miss. That starved crowds, since an attempt waits only 125 ms for a function, and a run whose time was further off blocked the others for that long and then lost its turn.
So the lead is now what the last attempt took, plus as much again up to 62 ms, and an aim that is too far off is chosen anew.

The last three scripts were faster before because they went back in time. An [earlier patch](../experiments/scripts/reuse-runs-by-version.patch) went back too, but compared versions, which any rival's write spoils.

## The keys of the times just ahead

Waiting for an aim feeds itself. An attempt that waits holds the busy key, so its rivals' aims pass, and they choose longer leads. A run that misses now also runs at twelve times between the present and its aim, and takes all of their keys,
unless each time names new ones. The next attempt then runs at the present. A run that only finds keys also withdraws from its attempt.

These are calls a second, for the busy key beside one that is named by 20 ms. Each pair ran at the same time as 0.4.1, which goes back in time, for 2 s on a crowded machine.

| Callers | 0.4.1 | Before | 0.4.1 | After |
|---|---|---|---|---|
| 12 | 524 | 35 | 172 | 141 |
| 150 | 2,417 | 254 (47) | 99 (126) | 480 |

**What is left.** A script that sets a deadline of the present millisecond runs at a quarter of 0.4.1's rate, since each waits a round for the servers' clocks. Its attempt could wait once for all of them, as it does for the values that it takes for expired.
Slow scripts on one key must take turns, as in Redis. A crowd that names keys by the microsecond, beside one busy key, still times out. The cure would be to add a key to an attempt that already holds its turns, which transactions can't do.
