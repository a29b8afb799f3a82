# A home on a crowded machine kept its keys

**Found by** the runs at full size, and then shown by giving a home one core, which it shared with programs that never sleep. No answer was wrong.

**How it showed.** Beside eight such programs, half of 1,000 payments a second failed, although three other gateways were idle.

**Cause.** A home kept its hot keys however busy it was. If it stood still for long enough to count as paused, it left them for two seconds and then took them back.

**Fix.** A home stands aside for a minute if it has failed a hot key's write for lack of time, while its thread was mostly awake and had a core for under half of that. It does so only if the next gateway has room, and returns at once if no other answers.

**Tests.** `a_home_that_fails_writes_on_a_crowded_core_stands_aside_while_another_takes_them`, and `a_crowded_home_keeps_failing_payments.py` in `tests/known-issues/fixed`.

**What is left.** Writes fail until it stands aside and while the next takes over, and again after each minute. A slow processor that has its core to itself is not noticed. If all machines are crowded and overloaded, the home can move in vain.
