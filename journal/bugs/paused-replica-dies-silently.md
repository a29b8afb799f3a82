# A paused replica once died with nothing in its log

**Found by** an early [chaos run](../chaos.md), which did not record the exit status. That was before release 0.1.0.

## Cause

A panic or an error is logged, and a paused process runs no code, so a signal ended it. The kernel sends one to paused processes in particular: when a process group with a stopped member loses its last parent in the session, every member gets SIGHUP.
Replicas then had no handler for it.

That gives the symptom exactly. A shell in a process group of its own started a replica, paused it and ended:

| Release | The replica | Bytes logged |
|---|---|---|
| 0.1.0 | Died | 0 |
| This one | Went on running | 0 |

Whether that is what happened in the first run can't be proved any more. The other candidate is a SIGKILL from outside, which no program can log, and which costs only time.

## Fix

Services have survived SIGHUP since release 0.2.0, for the sake of closed terminals. Chaos now reports the status of any process that ends.

## Cost

Nothing changed.

## Test

`logs` in `crates/quorate/tests/commands` sends SIGHUP to a replica and a gateway, and checks that both serve.
