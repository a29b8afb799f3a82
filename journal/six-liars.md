# A lying server for six old scripts

A tester, a model, found six stalls in 0.2.0 with a lying server that was a patch to the lab. The patch stopped building when the core was replaced, so nothing showed whether 0.4.0 had those faults again.

The server is now an example of `quorate-lab`, so the linter keeps it building. The scripts are the scenarios of [tests/liars](../tests/liars/scenarios.py), with their loads and verdicts unchanged. Each also fails if a liar has told no lie, which the scripts did not check.
The modes are no attacks of the lab's catalogue. Each follows one script's plan, and a new attack would change every seed of the simulator.

| Scenario | The lie in 0.2.0 | The lie today |
|---|---|---|
| `forged_offers` | Offers of 2,000 proposals with wrong signatures | An offer has only ids. So it offers 2,000, and shows a write with a wrong signature when the client asks |
| `stray_put` | Shows a record that only it got to prepares | The same, as an accepted write |
| `fences_from_other_groups` | 19 fences a second from each group | The same |
| `false_wait` | A report that it needs a salvage | The same |
| `eras_to_the_register` | The namespace's decree | The namespace's certificates of eras |
| `padded_promises` | One promise with 35,000 proposals, then 40,000 notices | The decoder refuses such a list. So it sends 35,000 headers in lists of 64, then 40,000 verdicts |

Five of the tester's own scripts passed unchanged with the new server, on `bd6f5267`. The sixth waited for all four servers to vote, but `status` now shows a server that says that it waits as `merging`. So `false_wait` waits until the three honest ones vote and the liar answers.

All six scenarios passed three times on a busy machine, and their controls once. None was seen to fail, since 0.2.0 has another wire. They are not in CI, because four of their verdicts count timeouts.
