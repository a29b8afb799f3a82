# A backup held a write that was later refused

**Found by** an independent tester, a model, after another had suspected it.

**How it showed.** A `SETNX` had reached one server, and another was paused. A backup and an export took its value. A rival then created the key, and the `SETNX` answered 0.

**The cause.** A copy takes undecided writes, so that it needs no writer. The manual excused that for writes whose outcome is unknown. But an undecided write's caller may be alive, and learn that it lost.

**The fix** is `cut/undecided.rs`. The copy remembers which of its writes were undecided, and gets those keys as its hold ends.

| That get finds | Then |
|---|---|
| The write, a repeat of it or a descendant | It has taken effect, and stays |
| An older write | That replaces it, and the rounds go on |
| Anything else | The rounds go on |
| No decision within the timeout, which only a reader can meet | It stays, as after a crash |

The first idea was to copy only decided writes, which is one word. But a hold splits the writes under way between the members, and keeps them undecided for as long as it lasts. With a member down, hardly any round could have ended under load.
The gets begin before the hold ends, since a trail has only four ancestors.

**What is left** is the last row. A reader can't tell a saved write that a liar hides from one that will lose, so it must keep the write or give no copy. A copy that needs no writer is promised, and tested.
So a caller that is cut off for longer than the command's timeout, while no other writer is connected, can still be refused a write that the copy has.

**The cost.** A copy with undecided writes takes one more get of each, and a reader's takes one timeout more if no writer is connected. Each get's result is 40 bytes larger in memory.

**The tests** begin with `a_copy_gives_up_an_undecided_write`.

The tester's script passed three times after the fix, as did its control.
