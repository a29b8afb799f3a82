# A refused update could deadlock its client

An independent tester of the library, a model, found it in 0.2.0. An update's function owned a guard that started a delete as it was dropped. With the byte budget full, `update` never returned, and the
client's thread stopped too.

The refused function was dropped while the queue of submissions was locked. It is now dropped after the lock is released. The same mistake was in a `Queue`'s refused updates, and in its wakers, whose last
copy may own a whole task. The fix costs nothing.

`a_refused_function_may_call_the_client_as_it_is_dropped` shows both kinds of update.
