# The gateway's cost for each command, its threads, and overload

All figures come from a few cores of a busy machine, with f = 3.

## The thread autoscaler

The gateway opened four clients, and tried another whenever those at work were 85% busy. On six cores, with five gets to one put and 8,192
in flight, it had no second client at work in either run: 32,700 and 36,100 operations per CPU-second, against 32,600 and 32,800 with one
client. Its only gain was the one in gateway-pipeline.md, twice the rate for a lone gateway with cores to spare. A fixed number of clients
gives that too, so `--client-threads` is now a fixed number, 1 by default. That removed the router, its table of slots, and the search of
every client for a put in doubt before each write. `5d09c58` has the autoscaler.

The threads that serve connections stay as they were. They tripled the rate of 5,000 unpipelined connections, and cost nothing below 256.
