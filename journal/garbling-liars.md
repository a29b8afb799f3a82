# Liars that garble, and crowds of puts

## The problem

Independent testers, all models, found three kinds of bug that the lab had missed: [a lost put](bugs/absorbed-put-is-lost.md), [a panic on missing bounds](bugs/reply-without-bounds-kills-a-client.md) and [lists with no limit](bugs/lists-on-the-wire-had-no-limit.md).
Each of the lab's attacks told one lie that its author had thought of. None left out a reply that answers no request, and none reached surveys or audits.

## What was added

- Four attacks omit, replay, pad and mutate every kind of reply. They work on the pieces of its encoding, so they cover a new message with no change. When one ends, the liar closes the sessions that it has garbled.
- The simulator decodes every honest reply, so a limit that is too low fails a seed.
- About one seed in thirteen crowds two keys with puts, half of them with short deadlines.

Writing an attack by hand for each new lie was turned down, since it would again cover only what somebody had thought of.

## What they found

With liars that only garble, 1,000 seeds passed, and 300 with eras. The simulator's own operator trusted a server's number in a report, which is fixed.
The crowds first had commits of up to 120 ms. A liar's new incarnations then kept something staged at every moment, which failed the check for draining. They now have the slowest commits of other runs.

## A test of requests that had no slack

`nearby_slow_liars_are_passed_over_and_cost_few_requests` allows slow liars to add 5% to a client's requests. In 0.4.0 they added 4.7%, 6.6% and 4.7% with three seeds, and the test used the first.
The fix of absorption changed the schedule, and that seed gave 5.6%. Our first guess, that puts now waited longer, was wrong: only 42 of 100,000 requests were lone prepares.

Most of the difference is votes. A client that falls idle leaves a batch's votes with every member unless all have voted, and a slow member never has. It now leaves them only with the voters.
Those include f+1 honest members. A member that accepts the batch later adds its own receipt, and one that never gets it has no use for votes. Raising the test's limit was turned down.

## Sweeps

After all these changes, 2 of the 2,000 seeds from 730000 stalled, and none failed a check of safety. In 730097 a merge never ended. In 731128, with room for one open write and one kept reply, the last audit of the accounts timed out. Neither was traced.
