# A healthy list was called damaged, and a drain then deleted it

**Found by** three independent testers, all models, with no fault and default settings.

**How it showed.**

- `MULTI; LRANGE jobs 0 -1; DEL jobs; EXEC` answered `[DAMAGED, 1]` beside producers whose `WATCH`es sometimes failed. One run lost 15 of 1,209 saved jobs in 9 s.
- A library transaction that pushed and then read failed as `BadRecord` once its list passed 8 KiB, on every retry.
- So did 92 of 1,600 concurrent library transactions on an intact list.

**The causes.**

1. A call took a page for lost when it had missed it twice. But a member of a merged attempt is shown the heads that earlier members have written, whose pages exist only if the attempt commits. The next spill then gives out the same names. So two aborted attempts made a loss of a page that was later saved.
2. An interactive transaction spilled into its buffered writes, and then asked the servers for those pages.
3. `DAMAGED` was one command's error, so the transaction's other commands took effect.

**The fix.**

1. A miss is not remembered. A page is lost only if a get misses it between two gets whose head uses it. A page is saved with the first head that uses it and freed after the last, so that can't happen to a healthy list. Otherwise the run is repeated, and an interactive one begins again with fresh reads, whatever its function makes of the error.
2. A step of an interactive transaction takes pages from the run's own writes, and the next step forgets them.
3. An `EXEC`, script or library transaction that finds a collection damaged applies nothing.

| Rejected | Why |
|---|---|
| Three misses, or any other count | Any number of attempts can abort |
| Reading all pages as keys of the transaction | They would count towards its 8,192 keys, and past 32 they would be locked |
| Keeping a run's own pages for the call | A rival's spill has the same names. `a_later_run_is_not_shown_the_pages_that_an_earlier_one_wrote` is that case |
| Failing a call as soon as a page is known to be lost | Calls read ahead, so a command would fail for a page that it does not need |

**Where else I looked.** For state that outlives an attempt: the plan's slot and pages are checked against each run's anchor, a slow script's result is kept only for equal contents and pages, and a batch's `most` and the pager's refusal can only make a call do less.
For the store's errors inside a transaction that commits: [scripts](script-fails-halfway-at-our-limit.md) had several. `COPY ... DB 1` and a `SCRIPT LOAD` that is too long failed alone where Redis runs them, and now abort their `EXEC`.
The library gives its function a limit's error as a `Result` before anything commits, so that stays the function's choice.

**Tests.** [list_transactions.rs](../../crates/quorate-client/tests/library/list_transactions.rs) runs merged, aborted and racing transactions of two clients, with sweeps, against a model that has no pages. It has four directed tests too.
On 0.4.0 all fail but `a_run_whose_pages_are_swept_is_repeated`, which guards the new path. So does the gateway's `a_damaged_collection_fails_its_whole_transaction`. Each rule has a mutant in `lists.toml`.

**The cost** is one more round after a miss, and three before a page is called lost.

**Reruns.** What first showed it failed on 0.4.0, and passed three times after the fix, and once as a control.
