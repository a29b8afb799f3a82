# The testers' loads become stages

## Problem

Testers, who were models, wrote three loads with checkers while they looked for bugs in 0.5.0. The loads lay outside the project, had no types, and each had its own code for a cluster.
No stage of `tests/promises/run` overwrote, renamed or popped under faults, sent a pipeline deeper than 40, or broke the links between gateways.

## What came in

| Stage | Load | Checker | Planted faults |
|---|---|---|---|
| `any-command` | Some sixty commands, alone, in `MULTI`, behind `WATCH` and in scripts, with exports and the change stream | A search for a serial order under a model of Redis, and five rules for single replies | 16 kinds |
| `deep-pipelines` | The manual's payment and appends, in pipelines of up to 6,000 | Every key only grows, so its last value orders its writes. A graph then must have no cycle | 13 |
| `hot-keys` | Tokens for a few keys through five gateways, whose links fail several times a second | Each reply's place in its key's last value | 11 |

The first two run at f = 3 with three liars in each of two groups, under some 25 kinds of overlapping fault. All three take over a cluster of `rig.py`, and start its processes again with group ids of their own, by which nftables picks their packets.
A seed fixes the kinds and times of the first two's faults, and each caller's generator. It does not make a run repeat.

These differ from the testers' versions:

| Change | Why |
|---|---|
| `deep-pipelines` forbids a write behind a failed one anywhere in its pipeline. It used to look only within one piece of up to 100 commands | A failure now [retires the connection](failed-pipelines.md). The narrow rule could not see a piece that was sent later, which is how 0.5.0 made money |
| `any-command` lets `SETTLE` follow a failed write. This is the only rule that is looser | The manual says so for a retired connection |
| `any-command` always checks the change stream, and always sends `EVAL_RO` with no declared key | Both were options |
| Its search may visit 1,000,000 states, up from 150,000, and nine cells in ten must be decided | Any number could be undecided |
| `hot-keys` takes a list's length from `SETTLE` itself | A later `LLEN` could hide a late write |
| Faults are dealt from a shuffled deck | Drawn one by one, a run missed many kinds |
| Every run plants faults, and must find each kind | It was an option |

Left out were the callers on the library, which needed a Rust program of their own, the run on Valkey that first tested the model, a count of late replies that failed no run, and the options for quotas, full disks, expiring credentials, lasting skew, distant servers and mixed gateways.

## What went

No older stage went, because each checks something that the new ones don't. `pipelines` and `transactions` come closest. Only they and the other stages of `faults.py` run beside wallet traffic and with `--peers`.
`transactions` now shares its search for a cycle with `deep-pipelines`, and `expiry` its wrong clock with `any-command`. Their rules are unchanged, and both passed again.

## Runs

The machine had 32 cores and a load of over 100, so the counts are low. "Main" is a release build from shortly before 0.5.1.

| Stage | Build | Runs | Succeeded | Refused | In doubt | Faults | Verdict |
|---|---|---|---|---|---|---|---|
| `any-command`, f = 3, seeds 1 to 3 | Main | 3 | 39,308 | 6,857 | 2,369 | 88 | All 154 cells right |
| `deep-pipelines`, f = 3, seeds 1 to 3 | Main | 3 | 83,181 | 156,633 | 189,328 | 82 | Passed |
| `hot-keys`, seeds 1 and 3 | Main | 2 | 18,595 | 1,447 | 1,108 | 267 | Passed |
| `deep-pipelines`, f = 1 | 0.5.0 | 2 | | | | | One run of 50 s found 589 writes behind a failed one. One of 30 s, with shorter pauses between pieces, found none |
| `any-command`, f = 1 | 0.5.0 | 3 | | | | | One run found the wrong `TIME` below |

No run of `any-command` met 0.5.0's stack overflow on a read with no declared key, and nor did one run of the testers' version. It takes two keys that count as contended at the reading gateway.

## What it found

Two cells on 0.5.0 had a `TIME` that was 55 and 75 ms later than its reply, while every clock was right. Main did the same in 3 of 29,206 calls when its gateway was stopped for 12 ms at a time. Two other runs with stops, and two without, had none.
By reading, `Reading::take` read the steady clock before the wall clock, so a thread that was descheduled between the two counted that pause twice. The check was not loosened.

## Wrong guesses

- **That three plants would always find a place.** They needed an append with a `GET` just behind it, or a pop in a cell that never copies. In one record of 32 cells they suited one to three. They now add the read themselves on a key that only grows, or rule out only a `COPY` at the wrong time, and suit nine or ten.
- **That a liar had crashed.** One ended with no message, and its group then had no quorum. Its status was that of SIGHUP, and it came while the liar was paused, in the second in which the shell that had started the stage in the background exited. That fits the signal that a process group with a stopped member gets when it is orphaned. It never recurred under `setsid`.
