# Others' pushes kept a full namespace from trimming

**Found by** an independent tester, a model. Release 0.4.0 has it too, and it needs no fault.

**How it showed.** While 20 callers added to a list and a hash in a full namespace, 39 of another connection's 50 `LTRIM`s and `HDEL`s were refused for lack of room.

**The cause.** Commands that wait for one key make one update, and the client judged the growth of their sum.

**The fix** is that those which were refused together start again singly.

| Where commands are merged | Verdict |
|---|---|
| The library's combiner | Had the bug. Each member now becomes an update of its own. They still share a write |
| A gateway's batch of one connection's commands on a key | Had it too, also for strings and for reads behind a refused write. Each step now gets its own operation |
| The client's updates, and an attempt's members | Each is judged alone |
| A gateway's merged or carrying transactions | They already start again in smaller groups |
| A replica's batch | Each write has its own verdict |

Refusing just the commands that had lengthened the value would save the rounds. But only the client knows the size classes and the room that is left, so an `INCR` from 9 to 10 would fail for its neighbour's sake.

**A wrong guess.** The first test of a pipeline trimmed away what it had pushed. The sum then shrank the list, and the push was rightly saved.

**Tests.** `a_refused_command_fails_none_that_waited_with_it` and `a_refused_command_fails_no_other_of_its_pipeline` failed before. The tester's script failed on the last build. With the fix it passed three times, and its control once.

**The cost** falls on full namespaces alone. A refused group's members each decode the value, and a pipeline's refused writes of one key take a round each.
