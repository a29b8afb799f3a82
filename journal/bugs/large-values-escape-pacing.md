# Reads of large values were paced as if they were small

An independent tester of stock clients, a model, found it. There was no fault.

| How it showed | Cause | Fix |
|---|---|---|
| Of 3,000 pipelined `GET`s of expired values of 100 kB, over 2,000 failed. `quorate list` exited with 3 on 800 expired values of 1 MB | The gateway and a scan judge their windows by the last results, and an expired key's result is empty, though its value was read | A result says how much its operation read, and both windows go by that |
| Of 600 pipelined `TTL`s or `EXPIRE`s of values of 500 kB, up to 544 failed | Each operation makes the gateway expect smaller values, and a quick reading of the clocks counted as one | A reading of the clocks leaves the expected size alone |

To take every absent key for a large one was rejected, since a pipeline of misses would then never speed up.

## Tests

The gateway's tests `pacing`, the scan's `values_that_have_expired_keep_the_window_small` and `a_get_of_a_key_that_has_expired_says_how_much_it_read` each fail without their part of the fix.

## Cost

A result is a few bytes larger. A new connection's pipeline of commands with lifetimes opens its window at half the pace.
