# A go-redis pipeline on 9 MB timed out on an idle cluster

**Found by** an independent tester, a model, before 0.5.1 was released. It came with [the limit of 4 MiB on a wave](halving-uses-up-the-timeout.md).

**How it showed.** Of 60 `EXPIRE`s of 150 kB values, 40 ms from the servers, some ended as `NOTAPPLIED` or `UNKNOWN`. Before the limit they took 0.5 to 1 s. Once, plain `DEL`s were told that "the keys of a transaction may hold 4194304 bytes".

**The cause.** The limit splits a wave into parts that run in turn. That helps only if each reply renews the others' timeouts, and go-redis's pipelines have one timeout in all. And a member that had no time for another try was given its wave's error.

**The fix.** A wave whose timeouts are not renewed may hold 32 MiB again. That covers a shared connection's late writes too. A member that has no time left after its wave has passed a limit is told of the timeout.

**Tests.** `a_pipeline_that_has_one_timeout_in_all_is_not_split_for_a_few_megabytes` and `no_command_is_told_of_a_limit_that_its_wave_has_passed`. The tester's script passed three times, and its nine pipelines took 0.5 to 0.9 s.

**Cost.** Such a pipeline that is too large for one timeout may now fail whole, where its first parts would have succeeded.

**What is left.** A wave that runs at a home keeps the limit of 4 MiB, since to tell the home would change the wire. I did not try to size the next wave from what the refused one had found.

**A lead that I left alone.** A merged attempt takes the least limit of its members, so one wave gives it 4 MiB. By my reading no caller sees that limit: each member then runs alone under its own, at the cost of the reads so far.
The greatest limit would let a large wave read 32 MiB before it fails whenever it is merged, which was the earlier bug.
