# Refused writes of one key held up a connection's reads

**Found by** an independent tester, a model. No release has it.

**How it showed.** In a full namespace 20 ms away, 500 pipelined `INCR`s of a new key and a `GET` of another took 10.8 s.

**The cause.** Steps that are refused together [start again singly](refusal-fails-merged-commands.md), a round each, and replies come in order.

**The fix.** When such a step is refused by itself, so are the identical steps right behind it. They had arrived before it began, and would find the key as it did. They take two rounds in all, and the tester's pipeline 0.05 s.

Writes that differ were fixed later. A refusal shows a size that the key can't have. The steps behind it go together again, and their batch undoes and refuses each that would grow the key as far.
`refused_writes_that_differ_share_their_rounds_and_get_the_replies_that_they_would_alone` took 101 rounds before. Each such step costs a copy of its value.

Writes that keep getting smaller were [fixed last](shrinking-refused-writes-take-a-round-each.md).

**What is left.** Writes that succeed ahead of the first refused one take a round each.

| Option, judged by reading | Why it lost |
|---|---|
| Refuse the whole batch, as before | A push then fails the trim or delete that would make room, which is worse than a delay |
| Halve a refused batch | If every write is refused, it doubles the rounds |
| Refuse the same command if its arguments are no shorter | An `HSET` of a present field would fail for one of a new field |
| Have the client judge each step's growth within one update | It is the whole fix, but changes how a batch is applied and forwarded. The size that was refused serves as well |

**A wrong guess** was that identical commands have equal actions. Each command on a collection has a random seed of its own.

**Tests.** `the_repeats_of_a_refused_write_are_refused_with_it` failed before. `a_refused_write_is_tried_again_behind_one_that_may_have_made_room` keeps the rule narrow. The tester's script failed on the last build. With the fix it passed three times, and its control once.

**The cost** is a comparison for each refused step.
