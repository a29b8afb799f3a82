# A replica said that its store was open before it had read it

**How it showed.** `read_errors_that_pass_cost_no_record` failed once in CI, and then in 5 of 84 runs with twelve at once on four cores.

**The cause.** The replica logged "opened the store", and then read its notes. The test takes that line as the end of the start, and makes reads fail by renaming the directory.
If that fell between the two, the start failed and was repeated, on the empty path.

**The fix.** The line comes once the replica has started on its store. The test is unchanged, and passed 120 of 120 runs under the same load.
