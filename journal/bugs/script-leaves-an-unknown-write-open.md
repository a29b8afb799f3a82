# A script did not end its connection's unknown write

An independent tester, a model, found it before scripts were released.

## How it showed

`SET lock NX` ended as unknown, and the stock script for a release found nothing to delete. All of 301 locks came back later.

## The cause

After an unknown outcome, a connection's next update of the key writes even if it changes nothing. Only plain commands were told to.

## The fix and its test

A script that may write is told too. The test is `a_script_that_changes_nothing_still_ends_its_connections_unknown_write`. It costs a write for each such script, until a plain update of that key succeeds on the connection.

That cost was [a bug too](reading-script-fails-every-watch.md), and a settle has replaced the write.
