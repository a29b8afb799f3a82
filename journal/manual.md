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

## The rewrite for 0.5.0

The manual had grown again, to 53,000 words with the README, and the changelog to 15,000. Each fix had added its exception to the sentence that it concerned, so rare cases came before the usual one, and earlier cuts had
shortened sentences until their pronouns had no clear subject. Over half of the README was known issues. Its figures were those of three older releases.

### What was decided

- **Move facts, and don't compress them.** A page keeps what a user usually needs, in new sentences. Each rare case went, mostly word for word, to the README of the crate that it concerns, and the page links there.
  So the repository is hardly shorter, and some facts stand twice: in brief on the page, and exactly in the reference. A list that was only the remainder of each paragraph could not have been read by itself.
- **The contract stays in the manual.** A first draft moved the exact table of what a server sees, and the limits of merges, to the references. They went back, since they are exceptions to promises.
  Only the reasons for what no design can prevent have moved. Each core promise now states its rule first, and its exceptions in a paragraph below.
- **Pages keep their names,** so that old links work, unless the whole page was internal. Recovery got a page of its own, because planned changes and disasters are read at different times.
- **Tasks are numbered steps:** replacing a server, adding a user, renewing a credential and restoring to a point in time. Each had been spread over several pages.
- **"Merge" has one meaning in the manual,** which is a replica's catching up. Calls that share a write are "batched". The references and the code still say "merged" for those.
- **The figures stand in one table,** from which `bench/chart.py` draws the chart. `tests/manual/run` fails if the two differ. Each load has a linear scale of its own, since the loads span a factor of 1,700, and a logarithmic one would hide how far ahead Valkey is.
  Both pictures have their own white background, so they need no second version for dark pages.
- **The changelog keeps what is new, and each step that someone must still take.** Fixes that need no step are in [the list of bugs](bugs.md). Steps that a later release undid are gone, such as those for Luau, `--only-signer` and `rotate --disks-restored`.
- **The archive has the references too,** since the pages link to them.

### Where each old page's facts went

Crates are named without `quorate-`, and stand for their READMEs.

| Old page | The usual cases | The rest |
|---|---|---|
| README | README. The transfer in Rust is in transactions.md, where a doc test compiles it | known-issues.md, limits.md |
| concepts | concepts.md, with prose in place of its two diagrams | Its ancestors are in architecture.md |
| promises | promises.md | |
| threat-model | threat-model.md | protocol: the cryptography, audits' findings, and the reasons for what no design prevents |
| gateway, users, redis-clients | The same pages | gateway |
| scripts | scripts.md | scripts |
| collections | collections.md | commands; engine for long lists; gateway for blocking pops |
| transactions, expiry | The same pages | engine |
| dead-keys | dead-keys.md | member |
| library | library.md, and cli.md for the configuration | client |
| operations | operations.md, recovery.md, and keys.md for credentials | `quorate` |
| keys | keys.md, and recovery.md for reopening | `quorate`; protocol for eras |
| backup, changes, cli, files | The same pages, with files in cli.md | `quorate`; replica for its tuning |
| deployment, monitoring, quotas | The same pages | replica |
| limits | limits.md has a new table of users' limits | replica, client and gateway each have their rows |
| protocol, repair, choosing-replicas, storage | | protocol, member, engine and store |
| architecture | architecture.md | engine |
| simulator | | crates/quorate-lab/SIMULATOR.md |
| performance, benchmarking, separate-machines | performance.md | [figures-of-0.4.0.md](figures-of-0.4.0.md), which also has those of collections and storage, and [figures-of-0.2.0.md](figures-of-0.2.0.md) |
| wallet, sizing, upgrading, lab | The same pages | |

### Checking that nothing was lost

A script split each old page into sentences and cells, and printed those that occur nowhere in the new pages or references. That left about 5,700 words, which a model read beside the new text.
Nearly all had been reworded. About a dozen facts had been dropped by mistake, and went back. The changelog was meant to lose its fixes, so only its upgrade steps were compared, by reading.
The new steps for replacing a server, adding a user and restoring to a point in time were followed once on a local cluster. `tests/manual/run` runs only the `sh` blocks, and so not those.

## A newcomer's try of the rewrite

A model read only the README, docs/, the files in deploy/ and the programs' messages. It deployed ten servers and a gateway, ran both payment recipes and the outbox, added users, replaced a live server and a dead one,
restored a continuous backup to a point before a bad change, and ran the upgrade loop. The servers were processes on loopback, each with its own mount namespace. `ssh`, `sudo` and `systemctl` were stand-ins, an existing user
stood for the services' users, and the "new" binary was the same release. So the units' sandboxing and a real upgrade were not tried. Every task succeeded, and no answer was wrong.

| Where the manual fell short | How it showed | The change |
|---|---|---|
| The upgrade loop asked only `can-stop` | With a binary that fails to start, it stopped three servers and left a margin of 0 | It waits for `status --strict` after each server, and the same binary then stopped one. The price is that every server must be up |
| Replacing a server linked to whole steps of the deployment guide | The wait for `status --strict` never ended while the old server was dead. The other step would have overwritten `servers.toml`, which was seen by reading | The page says which commands to run |
| Listing the restore points lacked `--signer` | It failed with the separate credential that the same page recommends | Both steps have the option |
| Nothing told of renewing the backup's credential | `backup` refused the old directory, and after the revocation `restore` needed `--allow-revoked` | The page says both |
| The steps of a restore did not mention the running backup | It went on adding points. In two tries, with 6,000 and 60,000 changed keys, no point lacked keys, so the advice to stop it is a precaution | The steps stop it and start it again |
| The example users have `-@dangerous` | `CLIENT KILL`, which gateway.md recommends after giving up, got `NOPERM`, as did `INFO` | The page says how to allow them, and gives a deployed gateway's commands |
| "Sound" was not defined | Two pages and the refusals of `can-stop` use it | monitoring.md defines it |
| A new cluster's first `status` shows `unproven`, and suggests `declare` | The manual knew that state only after a reboot | The guide says to wait. The message is unchanged |

The model could judge most of the known issues. It could not tell whether it would meet those about half-closed callers and transactions that are "far behind", 500,000 unfinished writes, an "erased" revocation, or a horizon's lost proof.
One entry said to use `declare` on the server that `status` names, which could mean the waiting server or the liar. That entry is reworded.

In a fresh clone of 7e6ee79f the README's build and demo passed. So did the demo after `cargo install --locked --git` of `quorate` and `quorate-lab`. The archive has no `quorate-lab`, so it can't run the demo by itself.
Its `quorate` ran the README's other examples, and passed the demo with the clone's `quorate-lab` beside it.

The same model then compared promises.md and threat-model.md with their text at 4ffba7d4. No promise had changed. The summary of audits had come to claim too much: it bound every voter, and not only those in a certificate,
and it called any false statement a proof, although a false `KEPT` proves nothing. It had also lost the exception that reads are not signed. All three are restored.
