# A settled put returned in a shared write

A model that was writing a test for the client's author found it, before the new core was released.

## How it showed

One client puts a key twice, and the puts share one write, which has the later value. The write is slow, and the later put ends as unknown. Another client settles the key, after which that put must never take effect.
The first put still had time, so its client prepared again and sent the shared write under a higher ballot. The settled value came back.

That takes a client which can't yet tell that its write has lost. In the test an undecided write follows the settle, and no member has the settle's votes.

## The cause and the fix

The client did refuse to send a blind write again once the put that gave it its value had ended. But it sends any write again if its parent is unchanged, since nobody can then have settled the key. A put does not read its parent,
and any two unread parents compared as equal. Now only a parent that was read counts as unchanged. The first put then ends as unknown too, which is the only cost.

## The test

`late::a_put_that_was_given_up_and_settled_does_not_return_with_an_earlier_one` in `tests/hostile` failed before the fix. Its first two versions passed, even with the rule removed.
In one the client learned at once that it had lost. In the other its messages were dropped and not delayed, so it waited until its deadline. Only the escaping mutant showed that they tested nothing.
