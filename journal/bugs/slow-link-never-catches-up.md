# A replica behind a slow link never catches up

## Found

An independent tester of replicas, a model, rebooted a replica that had missed 6 MB, behind links of 0.7 MB/s. In 60 s it was sent over 110 MB and stored nothing. One slow link also kept a rebuilt replica from voting, though it had every record.

## Cause

A follower waited twice the last round trip, and at least a second. After a timeout it meant to wait twice as long, but it began its pass again with small requests, whose quick answers set the wait back.
So a reply that took over a second was dropped every time. The same timer served pages, fetches, facts, recalls and mending.

## Fix

- The wait starts anew whenever part of a reply arrives, so a transfer that is moving is never repeated.
- The doubled wait lasts until a pass ends. That covers a request that is slow to leave, and a proxy that holds a whole reply.
- A follower's claim on the keys that it fetches lasts as long as its page. It used to end after 10 s, so every peer was asked for the keys of a slower fetch.

| Rejected | Why |
|---|---|
| No timeout while the session lasts | A merge may need a peer that dropped one request |
| A wait for each kind of request | A listing's small first page would reset the wait for its large second one |
| Never asking a second peer while the first sends bytes | A liar could drip them. Each other follower still asks once, and its own slow answer then makes it patient |

## Tests and cost

`small_replies_do_not_undo_the_patience_that_a_large_one_needs` failed before the fix. `a_reply_that_is_arriving_is_not_asked_for_again` covers the first rule.
A liar that drips bytes holds its own follower, as it could by silence.
