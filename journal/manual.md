# What the manual keeps, and how it stays true

## Problem

The manual had grown to 46,000 words. Its page of promises alone had 4,900, nearly all of them names of tests and results of runs. No page defined the terms that
the others used, or said how many servers to buy. Only the deployment guide's commands were tested, and three links led to headings that had been renamed.

## Where each kind of text went

| Text | Now in | Why |
|---|---|---|
| Which test checks which promise, and results of whole runs | [promises-and-tests.md](promises-and-tests.md) | A user needs the contract. The map to tests ages with every rename |
| Catalogues of attacks, faults, flags and scripts, and the formats of scripts and histories | crates/quorate-lab/README.md and bench/README.md | Only those who change Quorate need them. They were moved whole, so the repository is no shorter for it |
| Options of commands, metrics' meanings and log lines | `--help`, `/metrics` and the lines themselves | The tables repeated what the product prints |
| The store's format, updates and reserve | crates/quorate-store/README.md | An operator needs only sizes, failures and upgrade steps |
| Constants and inner rules of flow control, turns, eras and backups | The last section of each subject's entry | They change no step that a user takes. They were moved whole |
| Full tables from separate machines | [figures-of-0.2.0.md](figures-of-0.2.0.md) | They measure earlier releases, so the manual keeps a summary |
| Bounds on a liar's list, and figures of the bulk commands | [listing.md](listing.md) | They are reasons and measurements, not steps |

## Testing the commands

`tests/manual/run` joins the `sh` blocks of several pages into one shell, so a guide can go on with the cluster that the deployment guide made. It refuses blocks that are marked
`console`, which had been the way to show a command without running it. The README uses fixed ports, so each run has its own network namespace. Substituting free ports would
have tested other commands than those printed. Only `/tmp/` is rewritten, and `ssh`, `sudo`, `systemctl` and `cargo` have stand-ins. The stand-in for `systemctl` runs the `ExecStart`
line of the shipped unit, but none of its sandboxing, so that is untested.

## Testing the alerts

`promtool test rules` feeds the rules invented series, so it passes even if a metric has been renamed. `tests/monitoring/scrape.py` has a real Prometheus scrape a cluster with a silent
liar and a credential that expires in a day, and then kills a replica. Exactly the expected alerts must fire, each naming the right server. It cuts the rules' waits to 3 s, and takes 16 s.
No Grafana has loaded the dashboard: only its queries are run.

A silent replica was first to be a counter of timeouts. A gateway stops asking such a replica, so that counter's rate would fall to zero while the fault lasted. It is a gauge.

## Listing credentials

Replicas keep only writers' credentials, and only once they have connected, so they can't give an owner a complete list. A label in the credential would show its purpose to every server.
The list is therefore a file beside the owner's, and knows only what was done there.

## A first reader

A model that had seen none of the code was given only the manual and the two programs. It ran the README's transfer unchanged, and sized the guide's own example. For a second size it had to guess
the number of groups and the traffic. In three staged clusters it named a forger, a slow server and a paused one, but the manual gave it no next step for the slow one, and `status` calls that cluster healthy.
The pages now answer its fifteen questions. `status` still has no note for a slow server, because it can't tell slow from far. The two liars were both the first server, so the trial was easier than it might have been.
