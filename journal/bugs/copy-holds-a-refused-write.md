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

`known_issue_a_readers_copy_keeps_an_undecided_write_that_loses_afterwards` shows it.

Giving no copy would prevent that, so the bug is open. The plan was to fail only if the undecided write changes the copy. But a read gives one write, and not what the key would hold if that lost.
Even a repeat or a lock, which changes no value, may carry an undecided put. So the copy would have to fail beside any undecided write, a mere clean-up too. That was not tried.

**A second reader, a model, found** that after one batch with no decision the copy checked no later batch, whose writes might plainly have lost. That is open too.
An attempt read the later batches with no wait, and got the keys that no longer showed the copied write. Its test left ten puts undecided, and let an update beat the oldest.
The copy kept the lost put without that change, and in 19 of 20 runs with it, so neither was kept.
The likely cause is that the winning update was undecided for the reader too. A get that ends so counts as having no writer, whichever write it has found, and in the first batch too. It should count as doubt if that is another write.

**The cost.** A copy with undecided writes takes one more get of each, and a reader's takes one timeout more if no writer is connected. Each get's result is 40 bytes larger in memory.

**The tests** begin with `a_copy_gives_up_an_undecided_write`.

The tester's script passed three times after the fix, as did its control.
