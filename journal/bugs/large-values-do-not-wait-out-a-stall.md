# An ioredis pipeline of large values did not wait out a stall

**Found by** an independent tester, a model, in 0.5.0.

**How it showed.** In a stall of 3 s, pipelines of five `SET`s of 30 kB or more lost their writes, and `exec()` raised nothing.

**The cause.** A write waits if the buffer holds more input with it. A long word is read only up to its end, so the buffer was empty although the socket was not.

**The fix.** A request of 16 KiB or more counts as followed. Asking the socket would miss input that TLS holds, or that is still on the network. `a_pipeline_of_large_values_waits_too` shows it.

**Cost.** A lone large write of Jedis or ioredis, and the one after it, also wait out a stall.
