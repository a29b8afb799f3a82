# A call in doubt held its key until its deadline

**Found by** the simulator, in seeds 403061, 5023001, 6000829 and 6002043 of 0.4.0. In a healthy group, a call ran for 45 s and then blamed servers that had all answered.

Each call had been preempted, and the headers that led to its write were gone. It may then end as unknown, once 2f+1 members have answered a read. It sent that read together with a request for the headers.
Those seeds leave a session room for one reply, so members answered the request and declined the read. Each retry threw away the answers so far, and sent the same pair again. A real session whose replies are backed up can do the same.

A retry now keeps the answers, and repeats only the read. Once that has its quorum, the next retry asks for the headers alone, in case those were declined. The call ends at the retry after that.
The cost is that a call whose first read went unanswered takes one more retry to end as unknown.

The test is `a_call_whose_trail_is_gone_ends_though_members_decline_a_read_beside_another_request`, which failed before.
The earlier guess for 403061 was its minimum ballot, which lagged by only 30 ms. That merely made the call prepare again between its tries.
