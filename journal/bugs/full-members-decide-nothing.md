# Members that were full of open writes could decide none

Three of the simulator's schedules found it during the switch of cores, `accepts-past-the-room` among them. No release had it.

A replica with too many open writes serves only urgent prepares, and with twice as many none. If three members each held
different open writes and the fourth was silent, no key could get three promises. Nothing was decided, so no room came free.

A replica now also serves an urgent prepare for the keys that it has itself offered to writers. It remembers one offer's worth
of them, and keeps the lowest ids, so that members choose alike. The limit on open writes can be passed by that many. The mutant
is `no-room-for-an-offer`.
