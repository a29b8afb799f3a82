# `rotate` failed as "catching up" on a healthy cluster

**Found by** the test `of_two_rotations_at_once_at_most_one_succeeds`, which failed once on a busy machine and then passed 100 times.

## How it showed

The loser of two racing rotations exited with "group 1 has no quorum", where it should say that another copy had changed the key. Nothing was lost.

## Cause

A replica refuses a namespace's requests while it saves a decree. The client's operations ask again. The owner's question about revocations was asked once, and took that refusal as final. Release 0.2.0 has the same code.

The first guess was a slow sync that outlasted a get's patience of one second. A test that refused gets for three seconds passed on the unchanged code, and the failed run's files showed that it had taken only a second in all.

## Fix

`Admin::ask_quorums` asks again, until its timeout, while it lacks a quorum and some member is catching up.

## Test

`the_owner_waits_for_replicas_that_are_saving_a_decree` has each replica refuse the first such question. Without the fix it fails with the same error.

## Cost

If a group is really catching up, that question now waits for its 30 s before the command fails.
