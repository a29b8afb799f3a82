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
| No decision within the timeout, which only a reader can meet | The rounds go on. If no writer comes within the command's patience, it makes no copy |

The first idea was to copy only decided writes, which is one word. But a hold splits the writes under way between the members, and keeps them undecided for as long as it lasts. With a member down, hardly any round could have ended under load.
The gets begin before the hold ends, since a trail has only four ancestors.

**The first fix kept the write in the last case,** so that a copy needed no writer. But a reader can't tell a saved write that a liar hides from one that will lose, so it must give no copy.
Failing only if the undecided write changes the copy is not possible. A read gives one write, and even a repeat or a lock may carry an undecided put.

**A second reader, a model, found** two more faults of that exception. After one batch with no decision the copy checked no later batch, and a get with no decision kept the copied write even if it had found another.
An attempt to mend those alone kept a lost put in 19 of 20 runs. Removing the exception removed both.

**A third fault** was that the copy remembered only the latest 131,072 undecided writes. Earlier ones now go to its temporary file, and are followed too.

**The cost.** A copy with undecided writes takes one more get of each, and a reader's fails after 35 s if no writer is connected. So it does after an upgrade with a member down, until a writer has repeated the keys that another member had missed. Each get's result is 40 bytes larger in memory.

**The tests** begin with `a_copy_gives_up_an_undecided_write` or `a_readers_copy`. `a_readers_copy_fails_while_no_writer_decides_an_unfinished_put` failed before. It replaces a test that required a copy in just that case.
`a_copy_follows_more_undecided_writes_than_fit_in_its_memory` fails under the mutant `copy-forgets-spilled-writes`.

The tester's script failed on 0.4.0, and passed three times after each fix, as did its control.
