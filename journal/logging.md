# A log that can't be written

A replica exited when its log's disk filled or its pipe closed. The subscriber reports a failed write with `eprintln!`, which panics
when standard error is what failed. The tests always gave processes a working log file.

| Option | Verdict |
|---|---|
| Turn off the subscriber's report | Mends a full disk and a closed pipe. A pipe that nobody reads still blocks the event loop in `write` |
| Make standard error non-blocking | The flag is shared with every process that has the same pipe or terminal |
| `tracing-appender`'s lossy writer | In 0.2.6 its guard calls `println!` when it is dropped with a full queue. With both outputs on one blocked pipe, the process would never exit |
| **A bounded queue and a thread of our own** | Chosen. It is a few dozen lines, and gives up after a second at exit |

The price is that a process which is killed can lose the lines of its last moment.

SIGHUP now does nothing to a replica or a gateway. `quorate dev` had a handler for it, which replaced the disposition that `nohup`
sets. It now has none. Under `nohup` it goes on, and otherwise a hangup kills it and its children as before, though without a clean stop.
