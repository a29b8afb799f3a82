# One "forgotten" and f silent members hold an update until its deadline

## Found

The simulator found it, and [the work on hot keys](../hot-keys.md#a-pursuit-that-one-replica-has-forgotten) ended it for an instance that has a successor. A model wrote out what is left as the schedule
`overtaken-pursuit-without-a-quorum`.

A client signs a proposal, and a put overtakes its base. One honest replica restarts, and another member is silent. The client must learn whether its proposal was chosen. Two members show no proposal,
and the one that restarted says "forgotten". The update waits for its deadline and ends as unknown. That client's later updates of the key wait for as long.

## Why it stays

**The outcome can't be known.** The client sees the same three answers if the silent member is honest and slow, and one of the two others lies. In that run the liar, the slow member and the one that restarted may
have chosen the proposal, and another client may have read it. To run the update again would apply it twice. If it was not chosen, to report success would be false.

**Giving up early is no better.** The same answers also come if a liar says "forgotten" and an honest member is slow. That member's answer settles the matter. A client that gave up sooner would let one liar
make an update unknown although three honest members answer before its deadline.

**The later updates can't pass for free.** Each takes a higher ballot on the key, which outbids the pursuit. That must then begin again, and wait for the slow member once more. So a steady flow of later updates would
make the first one unknown in the run where it could have been settled. A client also applies a key's updates in the order in which they came. Letting them pass was weighed on paper, and not built.

Keeping superseded proposals on disk would spare a restart from forgetting. It would cost a write for each update, and a lost disk or a wait of 10 s would still forget.

## Test

A put is [an update now](../no-blind-puts.md), so the instance has a successor that replicas can name. `an_overtaken_update_and_those_behind_it_do_not_wait_for_its_deadline` shows that. Only a put of an earlier release that surfaces late still causes the wait. The schedule checks how far the wait reaches. Another client's update of the key, and the waiting client's get of it and update of another key, all succeed meanwhile. The update ends as unknown at its deadline, and the one behind
it then succeeds.

## Cost

Nothing changed.
