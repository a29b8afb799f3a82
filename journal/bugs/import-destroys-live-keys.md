# An import replaced and deleted live keys, and reported success

**Found by** a tester of defaults, a model, on real processes.

## How it showed

- A converter filled `expires_at_us` from Redis's `EXPIRETIME` or `PEXPIRETIME`, or with 0 for "none". `import` exited with 0, and each such key was gone, with the live value that it had held.
- An import into the wrong namespace, or of an old file, replaced every live value. `restore` had always needed a flag for that.

## Cause

Every line was a plain put, and a deadline was any number.

## Fix

A deadline below 10^15 is a bad line. That is September 2001, so no export has one, and a time of our day in seconds or milliseconds is far below it. A later deadline that has passed is written, and counted in the summary.
Nanoseconds are not refused. They read as a deadline thousands of years off, which destroys nothing, and an export can hold such a deadline. [0.5.0 refuses them](import-copies-the-wrong-data.md).

Without `--overwrite`, the import reads a batch, stops if any key holds another value, and otherwise writes each line only if its key still holds what was read (`Loader::put_if`). Pipes now take the same path as files.

The manual promises that the last line of a key wins, so the import must tell its own earlier value from a live one.

| Option | Verdict |
|---|---|
| Check the whole file first, and then put | A write between the check and the put is lost, and a pipe can't be read twice |
| Refuse a key that recurs in a later batch | Whether a file imports would depend on where its batches happen to end |
| Remember a fingerprint of each value put | Chosen. It stops at seven million, or 140 MB. Past that a recurring key is refused, which loses nothing |

The condition is on the content and not on the version. A rotation changes every version, so a swap on the version would need a loop that reads again, and would protect nothing more. That was [wrong](resumed-import-takes-an-expiry-for-a-write.md).

## Tests

`tests/bulk/live_keys.rs` in the `quorate` crate has these cases, and `an_import_does_not_replace_a_key_that_is_written_after_it_has_read_it` stops an import between its reads and its puts. Each rule has a mutant in `mutants/bulk.toml`, which its test catches.

## Cost

These are milliseconds for keys with 300 B values, on `quorate dev` with f = 3 on an idle 32-core AMD EPYC machine. Each is the median and range of three runs that alternated with 0.3.0's, and an export checked every key.
They include the cost of puts having become updates, which was not measured apart. A pipe and a restore also do more than before: the first reads each key, and `--overwrite` reads its backup twice and lists the namespace.

| Job | 100 keys, 0.3.0 | Now | 200,000 keys, 0.3.0 | Now | Ratio |
|---|---|---|---|---|---|
| Import of a file | 29 (26 to 76) | 32 (32 to 33) | 2,242 (2,081 to 3,031) | 4,517 (4,316 to 4,651) | 2.0 |
| Import of a pipe | 22 (21 to 56) | 27 (26 to 28) | 1,412 (1,384 to 1,814) | 4,234 (4,039 to 5,282) | 3.0 |
| Restore | 24 (23 to 36) | 29 (26 to 32) | 1,616 (1,458 to 2,224) | 3,643 (3,585 to 4,630) | 2.3 |
| `restore --overwrite` | 18 (17 to 28) | 33 (32 to 34) | 1,467 (1,353 to 1,583) | 4,743 (4,587 to 4,775) | 3.2 |

An import reads a batch and then writes it, one after the other, and its reads use one client thread. Overlapping the two is the first thing to try for speed.
