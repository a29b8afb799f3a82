# Blocking calls panicked inside the executor of the futures crate

**Found by** an independent tester who followed the journal's leads, a model.

**How it showed.** Under `futures::executor::block_on`, a `Loader` or a `.wait()` panicked with "cannot execute `LocalPool` executor from within another executor". The caller never learnt how its write had ended.

**Cause.** The library's blocking calls used that same executor, which refuses to be entered twice on one thread.

**The fix.** They use `pollster`, which has no such state. The operations run on the client's own thread, so to block inside an executor can't deadlock them.

**Test.** `quorate-client/tests/library/executors.rs`.

**Cost.** One small dependency. The calls wait as they did, and were not timed.
