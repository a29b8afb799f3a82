# A lifetime counted from an old reading of the clock

Independent testers of the gateway, the library and earlier leads, all models, found it. It needs no fault.

## How it showed

A pipeline of 150 pairs of `MSET` and `EXPIRE key 3` left a key that was gone 0.09 s after its last write. A `PEXPIRE 1000` that was delayed for a second deleted a value
that had been saved meanwhile with the same lifetime. A `GET` that was sent 5 s after a deadline found the key. And `put_expiring` took 5.6 s with a timeout of 3 s.

## The cause

A lifetime became a deadline as soon as the clocks were read. All of a key's waiting commands shared that reading, however many transactions stood between them, and an update
applied its deadline whenever it got its turn. A read that arrived later could ride on a write whose deadline had been judged by that reading.

The same mistake was in `EXEC`, in the origin of `TTL`, and in the library's `expire` and `put_expiring`. Those two also gave the reading and the write a timeout each.

## The fix

A lifetime stays relative until its update's function runs. A reading has the instant at which it was true, and its later time moves on with the steady clock. The earlier time never
does, since one clock alone must not expire a key. So a reading serves only commands that had arrived before it, and none behind a transaction or a settle.

The answer from the replicas may itself be old, as after a pause. `Times::advanced` therefore takes this machine's present time, unless the replicas' is still ahead of that. Then it adds all
the time since the question.

## What was rejected, and what is left

Always adding the time since the question would make every lifetime too long by the way to the replicas, and by a new client's connecting. `PTTL` could then show more than was set.
The price of not doing so: if this machine's clock is slow by some time, and the answer is also delayed by more than that, the lifetime counts from that much earlier. It never counts from before the call began.

`put_expiring` stays a put, whose value is fixed before its first round. Its lifetime counts from then, and so does its version. Running it as an update would make it wait for locks,
and it would no longer outrank an unknown put.

What is left stays a limit. A deadline is inside the ciphertext, so it is fixed before the write is signed and sent, and any time may pass before that is saved. No choice of the moment can end that.
The call's beginning is the bound that holds. `known_issue_a_slow_clock_and_a_slow_answer_shorten_a_lifetime` shows the slow clock.

Always adding the time since the question was later built, as `ADD_ELAPSED` in [limits.patch](../../experiments/transactions/limits.patch). It ran in a gateway 100 ms from the servers, with right clocks, six times for each figure.
A lifetime that an `EXEC` set had lost 145 to 165 ms by its reply, against 210 to 218. But a script's `TIME` was then 50 ms in the future, and `PTTL` 50 ms too short. That adds a wrong answer and removes a quarter of the loss, so it was taken out.

## Tests and cost

crates/quorate-lab/tests/cluster/lifetimes.rs runs on real processes, and crates/quorate-gateway/src/tests/lifetimes.rs in virtual time. The mutant is `lifetime-from-the-reading`.

A command with a lifetime that follows a transaction in its pipeline now takes its own round for the time. These rates are through one gateway at f = 1, in three alternating runs
of 2 s on a busy host, before and after all of the fixes to expiry and transactions. The runs differ far more than the builds do. None of these loads sets a lifetime.

| Load | Before, a second | After |
|---|---|---|
| wallet.toml | 48,790, 75,282, 92,555 | 53,637, 63,261, 95,083 |
| multi-get.toml | 381, 544, 673 | 381, 722, 673 |
| transfer.toml | 927, 1,795, 1,955 | 872, 2,026, 1,935 |
| merchant.toml, with 256 in flight, which overloads both | 35, 71, 82 | 43, 91, 69 |

## A third look

These were weighed on paper for 0.5.1, and none was built.

| Option | Why not |
|---|---|
| Renew the key after a slow write, by the time that it took | Its `PTTL` would rise with no command. The key may also have been found and then found expired, and must not come back |
| Lock the key first, and choose the deadline at the commit | Gets would wait from the moment at which the lifetime begins, which is right. But each `SET ... EX` would take four rounds and a cleanup, and the commit or its reply can be just as slow |
| Learn the clock's offset from earlier answers | If all answers take 30, a clock that is slow by 20 shows the same readings as a right one whose questions take 20 of those 30 |

A caller can't tell a slow write from a slow reply, which shortens a lifetime in Redis too.
