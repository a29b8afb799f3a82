# One stall got the next transactions refused

**Found by** a developer, a model, in a trace of `bench/failures`.

**How it showed.** After a pause of 300 to 500 ms, payments failed as "other transactions held or kept changing the keys", though the cluster had recovered. Most had waited only 200 to 400 ms of their 1,500.

**The cause.** A transaction is refused if it has less than three times the usual time of a commit left. That is a moving average, which bounded each sample so that a stall would count for little. But dozens of attempts span one stall, and together they raised it to the stall's length.

**The fix.** Of the attempts that span a time of over 125 ms in which none ended, only the first counts. Lasting slowness still has its effect after three attempts in a row.
The first fix let overlapping attempts at most double the average. But under a burst they all overlap, and three tests of overload then had transactions begin that could not end.

**Test.** `one_stall_gets_no_transaction_refused_but_lasting_slowness_does`.
