# Answering before a Redis client gives up

## The problem

Stock clients treat silence as a lost connection, and send the command again. Three of their habits gave wrong answers.

| Habit | What happened |
|---|---|
| go-redis waits 3 s | The gateway's error came at 4 s. When f+1 replicas paused for 3.5 s, each increment in flight was applied twice, with no error |
| redis-py gives up on a frozen gateway, and goes on through another | The first gateway woke, ran the `SET` in its socket, and replaced the newer value |
| ioredis goes on after `SELECT 1` fails | It read and overwrote database 0 |

The tests missed these because they asked whether each operation that the gateway received was linearizable, and each was. A resent
command is a second operation, and an abandoned one never ends. The lab's own Redis client waits 10 s and never resends. The
4 s had been chosen from one client's defaults, and it was counted for each operation, so a command third in its key's line could take 12 s.

## The number

In their sources, Jedis has `DEFAULT_TIMEOUT = 2000`, go-redis a `ReadTimeout` of 3 s, and redis-py 8.2 has 5 s and ten retries. ioredis 6.2
sets no timeout for commands. The default is 1.5 s. The gateway gives up on its own client thread an eighth later, which leaves 0.3 s for the network.
Jedis and go-redis 9 were read and not run, since neither Maven's nor Go's registry could be reached. Debian has no Jedis, and only
version 5 of go-redis, which was run once, below. The test uses redis-py with Jedis's 2 s.

## When the clock starts

A pipeline of 200,000 commands can't be answered in 1.5 s, and should see no error. go-redis, though, has one deadline for a whole pipeline.

| Option | Verdict |
|---|---|
| At arrival, always | A bulk load fails after its first 1.5 s |
| When the operation starts | In an outage each 4,096 commands take another timeout, and the client resends |
| At the last reply, for any command that was held back | Built first. Under overload, 40 short pipelines of writes ran past 2 s with no error, which is when clients resend |
| At arrival for a short pipeline of writes. At the last reply for the others, until a command times out | Chosen |

A first version ended the outage's refusals as soon as the socket was empty. The test's pipeline of 20,000 then took two timeouts, because the
rest of it was still in the sender's buffer. Refusals now last for an eighth of a timeout more, if input had been left unread.

The shorter timeout broke loads that used to work. These are `redis-cli --pipe` loaders of 10,000 `INCR`s of distinct keys, with f = 1 and
the whole cluster on a few cores of a busy machine. Each cell is one run, and gives the errors.

| Loaders, cores | `2c4042e` | 1.5 s, and 16,384 operations in flight at most | And a width that follows latency |
|---|---|---|---|
| 12, 2 | 0 | 23,890 | 0 (twice) |
| 8, 1 | 0 | 50,339 | 0 |
| 40, 6 | 208,193 | 0 | 0 |
| 40, 2 | Not run | Not run | 0 |
| 40 of 3,000 each, 2 | 75,178 | 3,605 and 32,992 | 85,206 |

So a long pipeline has a width, which each operation widens by one if it took under a quarter of the timeout, and narrows otherwise.
This is not flow control: it knows nothing of the library's other callers. The last row is the price of being safe for go-redis, since those
pipelines are short, and so get errors in place of time.

## One timeout for a whole pipeline

Slowing a long pipeline is safe only if its sender times each reply by itself. Two libraries don't, and both then send everything again.
go-redis has 3 s to send a pipeline and 3 s to read it. redis-py's asyncio client has 5 s to send it, which nobody had noticed: only the
blocking client had been read and tested.

Each row is one pipeline of `INCR`s of new keys, with f = 1 on a busy machine. go-redis is version 5, given the three retries and the name
of version 9, whose source has the same two deadlines. redis-py 8.2 has its defaults, and a cluster that is slowed by short pauses.

| Client, commands | Before | After | Valkey 9.1 |
|---|---|---|---|
| redis-py, 25,000 with 1,000-byte keys | 384 applied twice, with no error | Each once | Not run |
| redis-py, 100,000 of those | Every retry timed out | Each once or refused | Not run |
| go-redis, 400,000 | 39,898 applied two to four times | 36,567 once and the rest refused, in 1.8 s | Not run |
| go-redis, 1 million | Not run | 41,927 once and the rest refused | Each once |
| go-redis, 2 million | Not run | Applied up to four times | Applied twice, with no error |

The last row is inherent: no server can answer a pipeline that takes longer than the timeout merely to read.

| Option | Verdict |
|---|---|
| Count every timeout from the pipeline's start | `redis-cli --pipe` would fail after 1.5 s |
| Recognise a pipeline that is sent again | It may come to another gateway, and a job that is run again looks the same |
| Read ahead for every client | It does nothing for go-redis's second deadline, and 16 loaders would make memory scarce |
| Go by the name in `CLIENT SETINFO` | Chosen. Both libraries send it by default |

Two cases are left, and the manual names them. A go-redis that gives no name looks like `redis-cli`. And over 32 MiB of plain `SET`s
from redis-py are slowed and not refused, because its blocking client loads data that way and gives the same name.

## A frozen gateway

A process that was stopped reads old bytes with a new clock.

| Option | Verdict |
|---|---|
| The kernel's receive time, from `TCP_INFO` or `SO_TIMESTAMP` | Exact, but it does not cover Unix sockets |
| Refuse a write if its sender has closed | `printf ... \| nc` closes at once, and must work |
| Refuse it if the sender has closed and the thread was paused | The close can be stuck behind a large value, or not be passed on by a proxy. A sender that gives up just after the pause still resends |
| Count the thread's last pause against each write that it reads just afterwards | Chosen |

Each serving thread notes the time every 50 ms. The cost is that a fresh write in the 100 ms after a long pause gets `NOTAPPLIED`, which is
safe to repeat. Three places needed more than that rule: connections still in the accept queue, a request that is half read, and the library's own
queue, where a timeout used to begin only when the client's thread took the operation.

Two delays stay unseen. A write that a proxy held has the same bytes as a new one, since the protocol carries no time of sending, so no server can refuse one and take the other. And a virtual machine whose clocks all
stood still can't tell from them. It could ask the replicas for the time, but its own clock may be wrong by any amount, so only a change in the difference would show the pause. Each write would need such a reading after it was
parsed and again before it was signed, and the machine could still stop just after that. A system suspend does show in `CLOCK_BOOTTIME`. The library's deadlines would have to follow that clock too, and it was not tried, for want of a machine to suspend.

## Refused commands

Closing the connection after a refused `SELECT` would make ioredis reconnect in a loop, and hide the cause. So the connection stays, and each
command on a key names the cause. After `CLIENT REPLY SKIP` no reply can be matched to its command, so that connection is closed.

## Settling and erasing

A gateway on two cores was killed with 4,000 `INCRBY`s in flight. Each key was then read through another gateway, and those that were absent were
incremented again. With `GET` as the read, four of seven runs applied 2,259 to 3,986 increments twice. With `SETTLE`, none of seven applied any twice.

`UNLINK` was considered as the blind delete. Its reply is a count, and a delete that does not read can't give a true one. So `ERASE` is a new
command. It never joins an update that waits on its key, because only a put's version outranks an unknown write.
