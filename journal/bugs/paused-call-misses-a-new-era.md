# A put that was backing off missed a new era

The author of the eras' commands, a model, found it when a test of rotation failed once on a busy machine. It was never released.

## How it showed

Two clients' puts both waited out their 60 s during a rotation, though every server was healthy.

## Cause

A replica refuses the old era's ballots at once, and sends the certificate when that is on disk. On a slow disk a call is preempted often enough to pause between ballots. A new era or map made each call drop its timers and prepare again.
But a paused call's proposer had already asked for its ballot, so it did not ask again, and the pause that would have given it one was gone.

That is inferred for the first failure, which twelve more runs did not repeat. A directed test shows the same hang.

## Fix and test

A restart asks for the ballot again if the call was paused. `a_put_that_is_backing_off_when_it_hears_of_an_era_goes_on` timed out before the fix. It costs nothing.
