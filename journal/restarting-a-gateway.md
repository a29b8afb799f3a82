# Restarting a gateway

A graceful restart failed 360 to 900 of the gateway's own callers' calls in `bench/failures`. The aim was none for callers that reconnect.

## What was lost

| Loss | How many | Cause |
|---|---|---|
| The dial was refused | All of the benchmark's | Nobody listened from the signal until the next process did. The stop lingered 250 ms for idle callers that never close |
| A command crossed the close | None in the benchmark | The gateway closed every connection at once, also amid a greeting, a `WATCH` or a `MULTI` |

The manual tells callers to turn retries off, so a refused dial is a failed call. The generator was not to blame. It now dials when it next has a call, as a pool does, and not 100 ms after a close. That changed no count.

## The design

- **SIGUSR2 restarts in place.** The process finishes its commands, and runs its program anew with the listening socket as standard input. Dials wait in the kernel. The new run is told since when, so a command that has waited there counts as old, as after a pause.
- **Each connection closes when its peer is least likely to send.** For a pool that looks before it sends, that is just behind a reply. Otherwise it is after 100 ms of silence, since pools use the connection that they used last. The kernel is asked for unread bytes first: a reply often hands the core to its reader, whose next command is then there before the gateway runs again.

| At 500 calls a second on each of three gateways | Its callers' failed calls | Their p99 for gets |
|---|---|---|
| SIGTERM, then a new process | 199 and 272 | |
| SIGUSR2 | 0 and 0 | 408 and 270 ms |

`test_a_restart_in_place_loses_and_doubles_no_call` restarts a gateway five times under redis-py with no retries, and under ioredis.

## A wrong guess

Closing behind a reply was meant for every library. But ioredis sends its next command on reading the reply, before it reads the close, so for it that is the worst moment. A caller that never rests has no good one. Its command is not run, and ioredis sends it again unless that is turned off.

## What lost

| Option | Why |
|---|---|
| Refusing the commands that come after the signal | Some libraries hide a pipeline's errors, or take one for the end of a scan. A close makes them raise |
| An error for an idle connection before it closes | A caller would take it for the reply to its next command |
| A second process on the same port | Connections that wait in the first one's queue are reset |
| systemd's socket activation | It needs systemd, and can't tell how long a connection has waited |
| Handing over the open connections too | Not built. It alone would spare ioredis without retries, and Jedis. But logins, names and scripts would need a format that outlasts releases, and a TLS session can't be handed over |

## The last reply and the close travel together

On a busy machine that test failed 8 of 20 runs, always under redis-py, with a broken pipe, a reset or a close. The reply and the close were two system calls, and the first wakes the caller, which may take the gateway's core. The pool then looks before the close and sends after it.
In 40 more runs whose callers went on after such an error, six calls crossed, and every count was exact. For a while the test allowed that.

Now a draining gateway corks a TCP socket for each turn, so the last reply and the FIN are one segment. The test is strict again, with redis-py over TCP, and checks each of ioredis's replies too.

| Both at once, on two crowded cores | Runs that failed, of 20 |
|---|---|
| No cork | 6 |
| Cork | 0 |

Three crossings remained. A Unix socket can't send a reply and its close at once. A library may send without looking. And a pool may take a connection just as its 100 ms of silence end. Only handing over the open connections would end those.

## A byte behind the last reply

redis-py's asyncio pool asks its own buffer, and not the kernel, whether a connection has closed. The event loop learns of a close one turn after the reply that came with it, and the caller has sent its next command by then.

| Option | Verdict |
|---|---|
| Close redis-py's connections only after a silence | A caller that never rests is then cut at 250 ms, at the same bad moment |
| A whole error behind the reply | A caller that keeps its connection would take it for the answer to its next command |
| A lone `-` in the same write as the reply | Chosen for redis-py from 8.2, whose pools drop a connection that has stray bytes. From [older releases](bugs/restart-fails-the-asyncio-pool.md) it hides the close. Whoever reads on finds the close in the middle of a line |

That needs no cork, so it also ends the crossing on a Unix socket. Other libraries get no such byte, since none was tried with it.

## Whom a restart waits for

New callers wait until the old run's last connection has ended, and their writes are refused after 1.3 s. So [one caller that was behind with its replies](bugs/unread-reply-holds-up-a-restart.md) failed all the others.

| Option | Verdict |
|---|---|
| Cut every connection after half a second | It loses the outcomes of writes that 0.5.0 delivered, such as a popped job. redis-py would also send that pipeline again |
| Cut only a peer that has taken nothing for that long | Built first. A tester's reader took 200 ms over each reply, and still failed all writes |
| The same, but cut a pipeline of reads however it advances | Built next. It [cut a steady reader of popped jobs](bugs/unread-reply-holds-up-a-restart.md) |
| Cut only a pipeline of reads | Chosen. A read can be sent again |
| Hand the unsent bytes and their sockets to the next run | Not built. The commands that wait for room would have to be refused at once, or run with no bound on memory. A release that does not know of them would keep the sockets open for ever |

## What is left

| Case | Why | Test |
|---|---|---|
| A command of ioredis or Jedis crosses the close | No moment is safe for a caller that never looks. To hand its connection over, the next run would need its login, its scripts and its place in the order of closes, and a TLS session can't be handed over | `a_command_that_crosses_a_restarts_close_fails.py` |
| A pipeline that is still arriving after 250 ms loses its connection, and has run in part | To wait for it would refuse the others' writes. A tester showed it with 100,000 commands, and the reference now states it | None |
| A command that takes most of its timeout holds up the restart | To give it up would leave its outcome unknown. Beside an endless script, 13 of 15 waiting `SET`s were refused, and 9 beside a bulk load on crowded cores. Two runs at once would not share one order of closes | `known_issue_a_slow_command_holds_up_a_restart` |
| A slow reader whose pipeline has a write holds up the restart | Either it loses an outcome, or the others get a refusal that is true and safe to repeat | `known_issue_a_writer_that_reads_slowly_holds_up_a_restart` |

## A second reading of the test

A tester, a model, judged both forms.

- **The loosened form was too loose.** It took any number of crossings, so a gateway that closed all connections at once would have passed. Its counts did still show that no crossed call had run.
- **Its ioredis half could not see a doubled call, in either form.** It took the last reply for the number of answers, and compared that with the counter that had given the reply. It now counts them.
- **Today's form is as strict as the first,** but for its transport: redis-py has moved from a Unix socket to TCP. The crossing on a Unix socket was a known issue then. The test now has both of redis-py's pools on both transports.

The test is newer than 0.4.1, so none of its forms loosened that release's tests.
