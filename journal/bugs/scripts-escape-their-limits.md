# One script took gigabytes, and one that was slow to compile failed other users' writes

An independent tester of 0.5.0, a model, found both. Each needs only the right to `EVAL`.

## Memory

`gsub` builds its result outside Lua's heap, and its replacement can be a function that calls `gsub` again. Each level's buffer was compared alone with the limit, so 60 levels took a gateway to 4,218 MiB.

The meter now keeps the sum of the buffers that wait for such a function, and every check adds it. The text that a level has copied before its first match is checked too, which the script did not try.
`gsub` is the only step that calls the script while it holds such a buffer: the encoders read tables raw, and `table.sort` works in the heap.

Two more cases of the test of `Stop::Memory` in crates/quorate-scripts/tests/sandbox.rs show it.

## Compiling

Lua's compiler takes time in the square of a statement's jumps, up to 0.1 s at our limit, and it ran on the thread that serves all connections. Pipelines of such scripts failed up to 1,808 of another user's `SET`s.

A new source of over 2 KiB with over 256 jumps is now compiled on one of two other threads. The parser holds its request meanwhile, so the connection looks as it does when its pipeline is full, and replies keep their order. Such a script is never sent to a home, which would compile it on the thread of its links.

| Also weighed | Why not |
|---|---|
| End a connection's turn once it has used its share of time | Each compile would still stop the thread for 0.1 s |
| Compile at the first run, on a worker | `SCRIPT LOAD` and `MULTI` must report a syntax error at once |
| A lower limit on jumps | It refuses scripts that work today |

A second tester had 400 connections send one such script, and each compiled it, for 3.3 s in all. A compile now looks in the cache again when its turn comes.

The test is `scripts_that_are_slow_to_compile_are_compiled_on_threads_of_their_own`. It compares the CPU time of the gateway's lasting threads with the process's.

## What the manual now says

Only this journal said that the interpreter is C code beside the keys. The threat model now does, and the manual's limited user has `-@scripting`.
