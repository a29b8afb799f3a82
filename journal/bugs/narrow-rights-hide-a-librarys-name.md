# Under narrow rights, ioredis's pipeline failed unseen

**Found by** an independent tester, a model, in 0.5.0.

**How it showed.** A user with `+@read +@write` sent ten `SET`s during a stall of 4 s. All failed, and `exec()` raised nothing.

**The cause.** `CLIENT SETINFO` got `NOPERM`, which libraries ignore, before the gateway had noted the name. So no library's policy applied.

**The fix.** The name is noted with the other intents, whatever refuses the command. `a_pipeline_waits_out_a_stall_although_its_user_may_not_give_a_name` fails without that. There is no cost.

To drop the names and let every pipeline wait was tried, and [made redis-py run its writes twice](../failed-pipelines.md#the-candidates).

**What is left.** A write that has waited out a stall is still ended by another gateway's overwrite of its key, and so are the writes behind it. ioredis shows that only in each command's reply.

| Option | Why not |
|---|---|
| Make `exec()` raise | ioredis resolves a pipeline whatever happens, even if its connection is lost |
| Go on behind the ended write | Only one clock can show that the overwrite came later. With a fast clock, [a debit followed a refused credit](write-follows-a-refused-one.md#only-one-clock-can-show-which-came-first) |
| Apply it after the overwrite | A caller with `commandTimeout` gives up without closing, and its old value would replace its new one |
| Close with no reply, so that it is sent again | The same, and the rest of a partly answered pipeline is dropped |

`known_issue_another_gateways_overwrite_ends_a_pipeline_that_waits_out_a_stall` shows it.
