# One lying server made `cluster restore` blame the honest copies

An independent tester, a model, found it in 0.4.0 with a mock server.

## How it showed

All four members were put back on copies of one moment. The liar claimed the highest horizon. The command refused, and said that the three honest copies were outdated.

## The cause

It compared each watermark with the highest horizon that any one member claimed.

## The fix

A copy is called outdated only under a horizon that f+1 members show. If a higher one from fewer members passes a watermark, the command names those members, and says that they may be lying.

It still refused then, until [a later fix](liars-horizon-stops-a-restore.md). Ignoring such a claim was turned down: one honest copy may be much later than the rest, and deleted keys would return with no question asked.
Demanding a certificate was turned down for the same reason, since an honest member that took its horizon from f+1 peers has none.
A liar gains nothing by the refusal, which it could also cause by staying silent. Either way the command now names it.

## Test and cost

`one_members_horizon_makes_no_copy_outdated` failed before. It costs nothing.

The tester's script failed on 0.4.0, and then passed three times, as did its control. Its wait for the copies to vote had to go, since a restored member no longer votes before this command.
