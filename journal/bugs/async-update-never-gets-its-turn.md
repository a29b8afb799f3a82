# An async update never got its turn on a busy key

An independent tester, a model, found it in 0.4.0.

## How it showed

Beside four clients that updated a key, `update_async` with an instant function was saved once, while each rival was saved about 2,000 times.

## The cause

The function runs in its caller's task, so it never has an answer when it is first asked. That was taken for "write nothing", and the call gave up its turn. By its next turn the value had changed.

## The fix

The call now keeps its turn for up to 100 ms, as the manual says.

That alone would have exposed a second fault. Each function of a shared write had its own hold, which began anew whenever a later function was waited for. Twenty functions with no answer held a key past any timeout. They now share one hold.

## Tests and cost

`a_get_takes_one_round_and_a_write_two_even_with_a_deadline` now covers `update_async`, which took three rounds. `functions_that_have_no_answer_share_one_hold` timed out before.
Rivals wait up to 100 ms for a slow function, each time that it has the turn.

The testers' scripts, which run real processes, each failed on 0.4.0. With the fix each passed three times, and so did its control.
