# A write whose connection had ended took effect after its remedy

Independent testers of the gateway, of stock clients and of the known limits, all models, found it.

## How it showed

A client sent `SET session v EX 100`, lost or cancelled its connection, and sent `SETTLE`, `ERASE` or another `SET` on a new one. That succeeded, and then the old `SET` took effect.

In a second form, `SETNX lock` ended as unknown, and a `DEL lock` crossed that reply. It found the key absent and wrote nothing, and the lock appeared later.

## The causes

A connection runs all that it has taken, since `printf ... | nc` must work, and nothing ordered other connections after it. `SET EX` reads the clocks first, so a later command
easily passed it. And a key's fence was lifted once the error had been written, whenever the client read it.

## The fix

A connection that ends lists its unanswered writes for the whole gateway. `SETTLE`, `ERASE` and a plain `SET` wait while their key is listed. A live connection lists nothing, so the
usual cost is one atomic load.

A connection also remembers the keys of its unknown writes. Its next update of one writes even if it changes nothing, which closes the instance as a settle does.

The gateway's tests `given_up` show both.

An independent tester of the fix, a model, sent `QUIT` before closing, and all of 30 erased keys came back. After `QUIT` the gateway reads no more, so it never saw the close. A connection's writes now count as abandoned
whenever it stops taking requests. `a_write_before_quit_comes_before_a_later_erase` failed before that.

## What is left

A gateway knows of an ending only once it has read it. So a close that is delayed, or that lies behind unread input, is not covered, and nor is a remedy through another gateway while the first lives.

Ordering every write behind all earlier ones of its key, from any connection, would cover the delayed close. It was rejected on paper: one client that does not read its replies
would then hold a key against all others, and unread input would still be missed. Nothing but a write that its gateway has answered, or a dead gateway, is known to have ended.
