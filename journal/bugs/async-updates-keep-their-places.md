# Finished async updates kept their places in the client

An independent tester of the library, a model, found it in 0.2.0. With a timeout of ten minutes and functions of 150 ms, an idle client refused every call after 131,000 had finished.

An `update_async` whose function outlasts its turn waits beside a timer for its deadline. That timer is an operation of the client, and dropping it cancels nothing.

The wait is now a series of timers that start at 50 ms and double up to 2 s. So the last one outlives its call by about as long as the call took, and by 2 s at most. That also covers a caller who
drops the future, and lets the client's thread end.

Leaving timers out of the count was rejected, since they would still hold memory and the thread until their deadlines. Real cancellation would need a new path from every runtime into the state machine.

`tests/async_updates.rs` shows it on a model of the client. A slow function now costs one more timer at each doubling, and one every 2 s after that.
