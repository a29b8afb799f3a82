# Judging replicas by what they do

## The problem

`status` repeated each replica's own report, and `/readyz` only said whether it voted. So all of these looked well:

- A liar that answered `Status` and no read. With one more server dead at f = 1, every call failed while `status` exited with 0.
- A disk on which `fdatasync` never returned. The histogram of commits records only those that end.
- A replica that had restarted on an address which its name did not give yet. A rolling restart that waited for `/readyz` took the group down.

The tests missed them because they made faults by killing processes and emptying directories, and a replica reports those truthfully.

## Reads

| Option | Verdict |
|---|---|
| Run ordinary gets | A quorum hides the members that it did not need, and those are the question |
| Read a key that is absent | Finds silence and forgery, but not a replica that has forgotten or hides everything. `cluster status` does this, since the operator can read no tenant's keys |
| A new request for samples | A liar would only need to answer that one honestly |
| **List, then read listed keys from every member and check the signatures** | Chosen. The requests are those that clients send |

The keys come from every member's listing in turn, so liars choose less than a third of them. One key is read at a time. Thirty-two values of
1 MiB from ten servers at once would time out on a slow link, and be blamed on the servers.

A member that shows an older record may be honest, since a write goes to only some members and repair brings it to the rest. The bar is therefore the
record that f+1 members reach, which one liar can't raise, and the member gets 2 s to catch up. One that does not is called stale, and not
a liar. A write-back would tell the two apart, but would make `status` write records.

A careful liar can still recognise the pattern, or serve reads and withhold its votes. Only a real write would show the second, and
`status` must not write a tenant's keys.

## The disk

A replica reports the age of its commit in flight. That is not enough for `can-stop`, since an idle replica with a blocked disk has no commit in
flight. So a client can ask for an empty commit, and then watches the replica's count of commits. The request has no reply, so nothing
queues up behind a blocked disk. It starts at most ten commits a second.

## Readiness

A replica is ready once f+1 members have dialled it, since f could be liars who know its real address. Having it dial its own
name would test its own resolver, which need not agree with anybody else's. Readiness still says nothing about the other members, so a rolling
restart should wait for `can-stop`.
