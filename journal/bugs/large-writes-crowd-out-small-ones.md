# A crowd's large writes had small ones refused

**Found by** the mixed load for [one budget of memory](../one-memory-budget.md). Beside 1,000 connections that each set 1 MB, another's `SET` of one byte got `NOTAPPLIED`, for too many operations in flight.

**The cause.** Each connection may always start one operation, so together they filled the client's 256 MiB, which then refused whoever came next.

**The fix.** Operations of over 64 KiB leave the last sixteenth. Making them wait in the gateway lost, since they would hold the same memory there, and most would then time out.

**The test** is `large_values_leave_bytes_for_small_ones`, which failed before the fix. **The cost** is that a burst of large values is refused at 240 MiB.
