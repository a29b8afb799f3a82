# Slow scripts kept other connections' commands from every worker

**Found by** an independent tester, a model. Beside sixteen connections with endless scripts, a plain `SINTER` of other keys waited for up to a timeout. One connection's pipeline could do the same.
The tester's script passed once [that intersection needed no worker](cheap-intersections-count-as-slow.md), but any command that does need one still waited.

**The cause.** All slow runs waited in one line for eight workers, and each could keep one for its whole timeout.

**The fix.** Each run gets a thread, so the kernel shares the CPU among them. [Memory](../one-memory-budget.md) limits them, in separate lines for scripts and for plain transactions, and one connection runs at most eight.

**Options that lost.** Taking turns by connection still makes a short run wait for the end of a long one. A lower priority for the workers would starve them on a busy machine.

**The test** is `a_slow_command_waits_for_no_endless_script`, which got no reply in 60 s before the fix.

**The cost.** Up to 68 workers compete with the other threads, though they [start a few at a time](a-crowd-of-workers-starves-a-gateway.md). Beside 100 connections with endless scripts on three busy cores, a small write waited up to 0.7 s, and none failed.

**Trials.** With 32 endless scripts running, which takes four connections, every other slow script waited. Now one that has waited 100 ms gets 10 ms of CPU on one more thread, and keeps its place in the line.
`a_script_of_a_few_milliseconds_waits_for_none_of_many_endless_ones` failed before. A longer script wastes those 10 ms. A cap for each script lost on paper, since endless and quick calls may share one, and so did ever longer trials, which double a long script's time.

**What stays.** A script that needs over 10 ms still waits, and can time out. `known_issue_many_endless_scripts_keep_a_slow_one_waiting` shows it. A script can't be suspended, since it would keep its heap.
