# `pcall` did not catch too large an `unpack`

**Found by** an independent tester, a model. Dramatiq's first `send()` got `NOTAPPLIED`. Its script doubles an `unpack` until that fails, to learn the limit.

**The cause.** Lua has one message for too many values and for a stack that lacks heap. Since [a payment failed halfway](script-fails-halfway-at-our-limit.md) on the second, both stopped the run.
`mlua` also builds Luau with a limit of a million values in place of 8,000, so the heap always ran out first.

**The fix.** `unpack` counts its values first. Past Redis's limit it raises the script's own error. Below it, any failure is a lack of heap, and stops the run.

**Tests.** `too_large_an_unpack_is_the_scripts_own_error` has Dramatiq's loop, which failed before. `a_run_that_lacks_heap_at_any_point_is_stopped` still guards the earlier bug. Dramatiq itself sent and worked 50 messages.
