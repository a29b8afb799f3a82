# A queue, or a longer route

A client took any delay beyond a member's least for a queue. After a route had grown by over 100 ms, its limits collapsed for a minute or more.

## What it does now

1. Past 50 ms of queueing, the client asks every member for how long it has had work waiting. A replica knows when its event loop last slept, so the answer costs no measurement of single requests. It is an upper bound.
2. If the (f+1)th largest unexplained delay is under 50 ms, the members are busy, and nothing changes. It asks again after a second.
3. Otherwise the delay is in the link, as a queue or as distance. The client holds its batches for a round trip, at most 0.5 s, and asks again with nothing of its own ahead. What is left is distance.
4. If the group's distance has grown, the limits go back to what they were when the queues were last short. If not, the time to the next drain doubles, up to 8 s.

A member's word moves only its own least delay, and a group's figures are the (f+1)th largest. So f liars can neither hide a queue nor invent one.

| Round trip from 12 to 260 ms, bursts of 2,000 gets a second | Done in the first, second and third second |
|---|---|
| The members say that they are busy, which gives the old behaviour | 2,000, 1,863, 451 |
| They say that they are idle | 2,000, 1,863, 2,137 |

## What lost

| Option | Why |
|---|---|
| The members' word as the controller's only signal | A slow link's queue is in no member. The tests of large values on slow links rest on seeing it |
| A queue's length in every reply | The client needs it about once a second, and only under delay |
| A least delay that drifts faster | A queue that many clients share never drains: [crowds](crowds.md#a-route-that-grows-longer) |
| Learning the distance, with the limits left to grow back | They grow by a quarter in a round trip |

A queue that other clients keep up in a shared link passes for distance. The least delay falls again with the first quick reply.

## A member that stalls now and then

Its smoothed delay forgets a stall within a few replies, so it was soon asked for values again. A member now *straggles* while its worst recent queueing, which fades in 2 s, is over three times the middle member's and 20 ms more.
A straggler gives no values. If a quorum needs it, as beside f liars, a large lookup goes to every member and not only to the best 2f+1.
