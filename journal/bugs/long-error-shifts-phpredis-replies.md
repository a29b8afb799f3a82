# After a long error, phpredis gave each read the reply before its own

An independent tester of stock clients, a model, found it.

## How it showed

Four servers of ten were killed while phpredis 5.3.7 ran a transaction inside `pipeline()`. From then on, each `GET` on that connection returned the value of the previous one's key.

## The cause

There phpredis reads the reply to `EXEC` into 255 bytes, and takes what is left for the next reply. Redis's errors fit. The gateway's "has no quorum" names each server, and did not.

## The fix

No error has over 250 bytes. A longer one loses its middle, so it keeps its code and the id to resolve. This holds for every reply and caller, since phpredis's other buffers have an end too, and a cause can quote a replica.

## Tests

`a_long_error_fits_the_buffer_of_phpredis_and_keeps_its_code_and_advice` fails without it. The tester's script failed on the old build, and passed three times on the new.

## Cost

An error may not name every server that is out. The gateway's log does. Nothing on the data path changed.

## The limit that stays

Outside a pipeline, phpredis 5 takes any error to `EXEC`, even Redis's own `EXECABORT`, for the head of an array. It waits for the items until its read timeout, and then raises a lost connection. That is slow, and claims less than is known, but it is not wrong.
The real library was run against each reply that could replace the error.

| Reply | phpredis 5 | Others that give no name |
|---|---|---|
| An array of errors | Raises the error | May take it for a commit |
| Null | Returns false | Miss it, unless they watch a key |
| The error, and then a close | Raises, and with retries off never connects again | Lose a sound connection |
| A malformed reply | Raises at once | Lose the connection, and no longer learn that a retry is safe |

The gateway can't tell phpredis from those, so the error stays, and the manual says to set a read timeout.
