# A merge took any number of credentials

[The journal](../credential-bounds.md#writers-credentials) had admitted it. It is fixed, at the price of a merge that can wait.

## How it showed

A merge took every writer's credential that it was shown, since any may be the only proof of a saved record. An owner can sign as many as it likes. They are notes, and at 1 GiB of notes every commit of
every namespace fails. The journal said that it took a liar too. It did not: a merging replica took them from any client's session as well.

## Fix

- A session that offers a credential gets no more room during a merge than at any other time.
- All namespaces together may have 262,144 credentials beyond the 32,768 each that repair takes. That is about 100 MB of notes.
- Past that, a peer that shows another is treated as on a full disk: its pass is no merge, and it is asked again. So no saved record is passed over.

| Rejected | Why |
|---|---|
| Pass over the records of further writers | A namespace of 0.1.0, or one whose writers each reach few groups, may have that many without any fault, and would lose them in silence |
| A budget for each peer | A liar can force one merge after another, so the total would still have no bound |
| Keep a further credential only with a record that it has signed | The owner can sign records too |

## What is left

An owner and a liar can use up that room on two replicas with different credentials. One of those then can't merge from the other until the operator evicts the namespace or its owner rotates. `status` gives each group's
median of a namespace's writers, so it may not show which namespace it is. Commits go on meanwhile, so the eviction can be saved.

## Tests

They are in crates/quorate-member/tests/hostile/credentials/merges.rs. The mutants `merge-takes-every-credential` and `client-fills-a-merge` are the old code.

## Cost

Nothing on the data path changed.
