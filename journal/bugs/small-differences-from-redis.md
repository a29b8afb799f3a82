# Five small surprises for Redis libraries

An independent tester of stock clients, a model, noted them without scripts. None confirms a write that is lost.

| What it saw | Outcome |
|---|---|
| redis-rs got one error in place of an array, if its `EXEC` followed a failed `WATCH` or passed the limit on a value | Fixed. The call gave those errors as replies, and only its failures were turned into the array. `redis_rs_gets_the_error_of_a_limit_for_each_command_too` failed before |
| `GETEX` refused a repeated option | Fixed, and `getex_takes_a_repeated_option` failed before. Its error for a bad time on an absent key stays, since Valkey gives it too |
| phpredis returns `false` with no exception when `mget` fails, or for an unsupported command whose reply is a list | A limit. It raises no error of any code there, and `false` is no list, so its caller can tell. The manual says so |
| In redis-py's pool, one thread's failed `WATCH` gives another's transaction `EXECABORT` | A limit. That library sends no `UNWATCH` then, and the gateway can't tell the next thread from a caller that went on unchecked. Nothing is applied |
| `EXPIRE` of a value of 300 kB is refused inside `MULTI` | A limit. A deadline is sealed with its value, so the transaction writes both. The manual says so |

## Cost

Nothing on the data path changed.
