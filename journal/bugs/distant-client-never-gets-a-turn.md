# A distant client never got a turn beside a near one

An independent tester of transactions, a model, found it. It needs no fault, and 0.2.0 has it.

## How it showed

One connection to a gateway beside the servers wrote a key 40 times a second. A gateway 35 ms away saved at most 1 of 9 `INCR`s of that key, where it saved all 53 with the near writer on another key.

## Cause

A ballot is its client's clock when it is sent, so the distant one was 35 ms old when it arrived. The near client had been promised a later one by then. The next ballot passed that promise, and was just as old when it arrived.
A line orders only the prepares that join it, and these never did.

## Fix

Once f+1 members have outbid two prepares in a row, the next ballot passes their promise by the group's least round trip, and an eighth more. That margin doubles up to three times. A client keeps the lead that it has needed,
so its later ballots arrive on time at once. It is only a choice of ballot, so it is safe beside any release.

| Rejected on paper | Why |
|---|---|
| Always lead by a round trip | The near client would learn that lead, and they would drive each other's ballots ever further from the clocks |
| A replica holds the line for a client that it has outbid | Under contention most of those never come back, since they have a quorum elsewhere. Each would cost the key a turn |

## Test

`a_distant_client_gets_turns_beside_a_near_one_and_their_ballots_stay_near_the_clock` runs in virtual time, and failed before the fix. The tester's script passed three times, with 39 to 45 `INCR`s saved and none lost.

## Cost

The near writer now waits for the distant one's turns. In those runs it made 418 to 453 writes, against 580.
