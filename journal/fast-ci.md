# Making CI fast, and able to fail

CI took 14 to 19 minutes. Its steps ran one after another, and so did 35 test programs, each of which waited for its slowest test. One step built two old releases and could not fail.

## What changed

All times are single runs on 32 cores that other builds kept at a load of 40 to 90, so they are rough. The old CI was not timed step by step, and a gain that was not measured says so.

| Change | Effect |
|---|---|
| nextest runs all tests from one queue | 1,214 tests, whose times add up to 3,150 s, took 201 s on 20 threads |
| The longest tests start first, on 24 threads | 116 s, at a somewhat lower load |
| The directed schedules use six threads, and a seed's two replays run together | They took 163 s and 127 s in the whole suite at a load of 90. They now take 11 s each when run alone. Most of that difference is the load |
| The six suites run side by side | Their times add up to 428 s, and the longest took 199 s |
| The comparison with Valkey has its own cluster, beside the other Redis clients | The suite went from 199 s to 188 s, which is within the noise. It is still the longest |
| The linters run beside the build and the installs | 252 s for Rust and 106 s for scripts are hidden behind the build |
| The linters don't optimise the dependencies' macros and C code | Not measured by itself |
| The known issues build no old release, and only four scripts run | 16 to 20 s. There were 18 scripts of up to 240 s |
| The library's tests are two programs instead of 15 | Not measured. The second forks and lowers its process's limits, so it stays apart |

From an empty `target/`, with Debian's packages and the crates' sources already there, `.ci/run` took 8 min 51 s on that busy machine: 343 s to build and 188 s to test.
It used 90 minutes of CPU, which is under 3 minutes of 32 idle cores. It has not been timed on an idle machine.

The build is now the largest part. Turning incremental compilation off was not tried. Nor was merging the other crates' test programs, which nextest runs side by side anyway.

## Tests that never ran

Ignored tests ran only if a filter in `tests/run` named them, and none named `a_blocked_disk_shows_though_nobody_writes`. It passes. Now every ignored test runs, except four that
`.config/nextest.toml` lists, which are not tests by themselves. Merging test programs opens another gap, a file that no `mod` names, so the lint fails for a source file that the compiler never read.

## Known issues

A script used to exit with 1 when its bug showed, which is also what Python does on an error at import. It now exits with 42, and anything else fails the run.

| Script | What became of it |
|---|---|
| `WATCH` after a restore, and phpredis after `EXEC` | They need no luck, and stay |
| An update in flight at a restore, and a transaction's memory | They depend on a race, so they repeat the trigger until the bug shows. Measured once, straight after the reply, the memory grew by 76 MiB where the script asks for 80 |
| A replica that is cut off during a revocation | A Rust test on a virtual clock replaces it, and needs no relays |
| A disk that 0.1.0 filled | A Rust test uses the released store's fixture, and checks the room that a delete needs. The script is run by hand |
| Large updates on small full disks | It did not show with 12 bursts, and took 159 s to show with 80. It is run by hand |
| Scattered deletes on 0.1.0's disks, and a rotation on 0.2.0's | They need tens of megabytes that an old release wrote, and are run by hand |
| A Redis library that retries | Deleted, since no server can prevent that |

The harness of the scripts that are run by hand was checked only with `--control` and 0.3.0 in place of the old releases. On 0.3.0's disks, the one with scattered deletes has too little room for its set-up.

## Upper bounds on time

A wrong guess was that some 25 bounds on elapsed time were likely flakes. Those that a search for `elapsed` finds in tests are on a virtual clock, or are limits of 20 to 60 s on a wait for a condition.
None failed in three whole runs under load, and none was changed. The two tests that did fail by chance assumed which segment files a store had at some moment.
The stock Redis clients do depend on speed, since their default timeouts are what is tested. So nextest leaves them a quarter of the cores.
