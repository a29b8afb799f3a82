# Shorter builds

A release build of 0.4.1 took 53 to 62 CPU-minutes, depending on the machine. An edit to either side of the protocol rebuilt all eleven crates, since one crate of 48,000 lines held both.
Several people who build on one machine spent more time on waiting than on anything else.

## What changed

| Change | Effect |
|---|---|
| `quorate-protocol` keeps the shared formats and rules. `quorate-member` has the replica's machine, and `quorate-engine` the client's | The two compile side by side, in 17 s each in a test build. An edit to the replica no longer rebuilds the engine, the network, the library or the gateway. An edit to the engine leaves the replica, the store and the network alone |
| Test builds have no local link-time optimisation (LTO) and no debug information | From cold, all tests build in 45 CPU-minutes, or 156 s on 32 cores. By itself this took the library's crate from 375 CPU-seconds to 176. A panic still names its line, but a backtrace names only functions |
| A profile called `quick`, which is the release with no LTO | 21 CPU-minutes, against 43 with LTO on the same machine and source |

`SessionId` moved to `wire`, and the size classes to `padding`, so that the network needs no replica and the replica no envelope. `Verified::assume` had to become public, since the replica marks what it has checked in a batch.
The store still depends on the replica's crate, for the identity note of `log-1`.

## LTO stays in the release

The plan was to drop it from the README's build if it gained little. These are operations a CPU-second from `bench/main-job`, with 200,000 keys and runs of 5 s, on eight cores of a machine that ran nothing else.
The builds had the same source, and ran alternately. The host was busier in the third pair.

| Load | Thin LTO | None | Pairs' ratios |
|---|---|---|---|
| `SET` | 7,733; 8,182; 6,429 | 7,196; 7,105; 5,518 | 1.07, 1.15, 1.17 |
| Get | 81,185; 76,838; 63,235 | 70,697; 73,236; 65,099 | 1.15, 1.05, 0.97 |
| Wallet mix, unpipelined | 7,426; 7,871; 6,991 | 7,402; 7,445; 6,507 | 1.00, 1.06, 1.07 |
| Transfer | 829; 820; 788 | 789; 785; 646 | 1.05, 1.04, 1.22 |
| Payment | 427; 438; 395 | 390; 310; 314 | 1.09, 1.41, 1.26 |

So it gains about a tenth, which users get on every call for 40 s more of one build on 32 cores.

## What was left

- **The simulator has no program of its own.** It would then build without the gateway and Luau. `quorate-lab sim` is a documented name, and the simulator shares its liars and its checker with the rest of the lab.
- **Optimisation level 0** builds five times as fast again, but was not tried on the tests. They run real clusters against default timeouts, and the simulator already takes 2.8 times the release's CPU at level 1.
- **Luau's C++ takes 87 s** from cold, and the scripts' crate and the gateway wait for it.
