# The journal

Each entry gives a problem, the options that were tried with their numbers, and what failed. An entry describes the code of its day, so trust [the manual](../README.md#the-manual) where the two differ.
[The list of bugs](bugs.md) has those that are open, and [a folder](bugs) has a file for every bug.

## Decisions in force

| Decision | Entries |
|---|---|
| Every write is a ballot of one register, in two rounds | [ballots](ballots.md), [client-on-ballots](client-on-ballots.md), [rows](rows.md), [dissent](dissent.md), [serving-ballots](serving-ballots.md), [single-key-calls](single-key-calls.md), [promises-without-fsync](promises-without-fsync.md), [switching-cores](switching-cores.md) |
| Replicas repair and merge by passes, up to a watermark | [passes](passes.md), [churning-peers](churning-peers.md), [pace-of-repair](pace-of-repair.md), [merges-under-load](merges-under-load.md), [replica-and-passes](replica-and-passes.md), [dropping-dead-keys](dropping-dead-keys.md), [pipelined-sessions](pipelined-sessions.md) |
| A revocation, rotation or restore begins an era | [eras](eras.md), [closing-a-namespace](closing-a-namespace.md), [testing-the-recoveries-of-0.5.0](testing-the-recoveries-of-0.5.0.md), [credential-bounds](credential-bounds.md) |
| A transaction takes three rounds, and runs in its client | [commits](commits.md), [cheaper-attempts](cheaper-attempts.md), [attempts-as-columns](attempts-as-columns.md), [tuning-payments](tuning-payments.md), [unlocked-reads](unlocked-reads.md), [composite-operations](composite-operations.md) |
| A read compares fingerprints, and takes each value from one member | [read-rule](read-rule.md), [fingerprint-width](fingerprint-width.md), [listing](listing.md), [listing-by-slot](listing-by-slot.md), [what-a-client-keeps](what-a-client-keeps.md) |
| One Ed25519 signature covers a batch, and clients encrypt names and values | [certificates](certificates.md), [hashing-in-lanes](hashing-in-lanes.md), [sealing](sealing.md) |
| Deadlines need no trusted clock | [expiry](expiry.md) |
| The operator signs one map, and clients talk to each group directly | [placement](placement.md), [one-stalled-namespace](one-stalled-namespace.md), [routing](routing.md), [many-groups](many-groups.md), [dialling](dialling.md), [copies-of-a-server](copies-of-a-server.md) |
| One flow controller paces each group's batches | [flow-control](flow-control.md), [pacing](pacing.md), [queue-or-route](queue-or-route.md), [flow-on-separate-machines](flow-on-separate-machines.md), [large-values](large-values.md), [many-sessions](many-sessions.md), [event-loop](event-loop.md) |
| The store is a log with an index in memory | [storage-engine](storage-engine.md), [store-for-ballots](store-for-ballots.md), [store-format](store-format.md), [compaction](compaction.md), [bursts](bursts.md), [restart](restart.md), [cold-reads](cold-reads.md), [mending-blocks](mending-blocks.md), [wrong-directory](wrong-directory.md) |
| Namespaces have quotas and shares | [quotas](quotas.md), [full-disks](full-disks.md), [full-memory](full-memory.md), [sharing-a-replica](sharing-a-replica.md), [sharing-connections](sharing-connections.md) |
| Writers that send together share a commit | [gathering](gathering.md) |
| A busy process keeps its freed memory, and TLS records are not copied | [allocator](allocator.md), [records](records.md) |
| Replicas are judged by what they sign and do | [audits-on-tops](audits-on-tops.md), [judging-replicas](judging-replicas.md) |
| What no design can prevent is in the threat model, and is no known issue | [what-no-design-prevents](what-no-design-prevents.md), [doubted-keys](doubted-keys.md), [last-decided-write](last-decided-write.md), [known-issues-of-0.5.0](known-issues-of-0.5.0.md) |
| The gateway keeps a connection's commands in order, and guesses nothing | [ordered-pipelines](ordered-pipelines.md), [failed-pipelines](failed-pipelines.md), [large-attempts](large-attempts.md), [tuning-waves](tuning-waves.md), [gateway-pipeline](gateway-pipeline.md), [gateway-batches](gateway-batches.md), [one-ring](one-ring.md), [cost-of-a-command](cost-of-a-command.md), [threads-by-need](threads-by-need.md), [gateway-commands](gateway-commands.md), [gateway-memory](gateway-memory.md), [gateway-timeouts](gateway-timeouts.md), [gateway-renewal](gateway-renewal.md), [given-up-writes](given-up-writes.md), [homes](homes.md), [hot-writes](hot-writes.md) |
| A gateway checks each request against its user, and no secret needs a file | [users](users.md), [secrets-in-pipes](secrets-in-pipes.md) |
| A blocking pop is a series of ordinary ones | [blocking-pops](blocking-pops.md) |
| Scripts and collections run on the trusted side | [scripts](scripts.md), [script-time](script-time.md), [scouting-scripts](scouting-scripts.md), [interpreter](interpreter.md), [collections](collections.md), [long-lists](long-lists.md), [small-heads](small-heads.md), [import-from-redis](import-from-redis.md), [bulk-commands-that-exit-with-0](bulk-commands-that-exit-with-0.md) |
| A backup is a chain of signed snapshots, and bulk jobs resume | [restore-points](restore-points.md), [backup-indexes](backup-indexes.md), [speed-of-backups](speed-of-backups.md), [exports](exports.md), [appends-in-the-stream](appends-in-the-stream.md), [testing-the-backups-of-0.5.0](testing-the-backups-of-0.5.0.md), [backups-as-snapshots](backups-as-snapshots.md), [signed-backups](signed-backups.md), [resumed-jobs](resumed-jobs.md), [bulk-speed](bulk-speed.md) |
| A stream of changes reads the keys that f+1 members list | [change-stream](change-stream.md) |
| There is one version of the wire, and every release's files are pinned | [one-wire-version](one-wire-version.md), [rolling-upgrades](rolling-upgrades.md), [released-fixtures](released-fixtures.md) |
| The safety rules have one folder, and the manual is tested | [rules-folder](rules-folder.md), [manual](manual.md), [logging](logging.md), [secrets-in-errors](secrets-in-errors.md) |

## Tests and measurements

| Subject | Entries |
|---|---|
| The fixes of 0.5.1 | [testing-the-fixes-of-0.5.1](testing-the-fixes-of-0.5.1.md), [contradictions-of-0.5.0](contradictions-of-0.5.0.md), [suspects-of-0.5.0](suspects-of-0.5.0.md), [testers-loads](testers-loads.md), [what-a-liar-can-cost](what-a-liar-can-cost.md), [testing-the-limits](testing-the-limits.md), [second-reading-of-the-fixes-at-the-limits](second-reading-of-the-fixes-at-the-limits.md) |
| The speed work of 0.5.1 | [speed-of-0.5.1](speed-of-0.5.1.md), [waiting-in-attempts](waiting-in-attempts.md), [where-calls-run](where-calls-run.md), [payments-at-the-limits](payments-at-the-limits.md), [one-threads-work](one-threads-work.md), [cost-of-ordered-gets](cost-of-ordered-gets.md), [holds-and-pace](holds-and-pace.md), [testing-the-speed-work-of-0.5.1](testing-the-speed-work-of-0.5.1.md), [second-reading-of-the-speed-work-of-0.5.1](second-reading-of-the-speed-work-of-0.5.1.md) |
| The fixes of 0.4.1 | [testing-the-fixes-of-0.4.1](testing-the-fixes-of-0.4.1.md), [second-reading-of-0.4.1](second-reading-of-0.4.1.md), [cost-of-0.4.1](cost-of-0.4.1.md), [garbling-liars](garbling-liars.md), [six-liars](six-liars.md), [whole-run-of-mutants](whole-run-of-mutants.md), [loosened-tests](loosened-tests.md), [stalled-seeds](stalled-seeds.md), [crowds](crowds.md), [one-memory-budget](one-memory-budget.md), [order-across-keys](order-across-keys.md), [repeating-erased-charters](repeating-erased-charters.md), [full-disks-of-0.4.1](full-disks-of-0.4.1.md), [weakened-promises](weakened-promises.md), [partial-successes](partial-successes.md), [tuning-after-0.4.0](tuning-after-0.4.0.md) |
| Simulation | [simulator](simulator.md), [simulator-on-ballots](simulator-on-ballots.md), [simulator-excuses](simulator-excuses.md), [sweep-failures](sweep-failures.md), [sweep-rotations](sweep-rotations.md), [sweep-transactions](sweep-transactions.md), [final-check-simulator](final-check-simulator.md) |
| Real processes | [chaos](chaos.md), [calls-during-failures](calls-during-failures.md), [switching-under-load](switching-under-load.md), [maps-with-the-same-voters](maps-with-the-same-voters.md), [restarting-a-gateway](restarting-a-gateway.md), [liars-on-ballots](liars-on-ballots.md), [history-checker](history-checker.md), [careless-operator](careless-operator.md), [independent-check](independent-check.md), [final-check-of-0.5.0](final-check-of-0.5.0.md), [promises-and-tests](promises-and-tests.md), [checks-after-the-switch](checks-after-the-switch.md), [final-check-scripts](final-check-scripts.md), [suites-after-the-fixes-of-0.4.1](suites-after-the-fixes-of-0.4.1.md), [testing-the-gateway-of-0.5.0](testing-the-gateway-of-0.5.0.md), [second-reading-of-0.5.0](second-reading-of-0.5.0.md), [second-reading-of-the-speed-work](second-reading-of-the-speed-work.md), [testing-the-speed-work](testing-the-speed-work.md), [testing-the-second-speed-work](testing-the-second-speed-work.md) |
| Other tests | [fast-ci](fast-ci.md), [fuzzing](fuzzing.md), [review](review.md), [porting-the-hostile-tests](porting-the-hostile-tests.md), [changed-fault-tests](changed-fault-tests.md), [mutants-on-ballots](mutants-on-ballots.md), [second-reading-of-fault-tests](second-reading-of-fault-tests.md) |
| Speed | [speed-of-0.5.0](speed-of-0.5.0.md), [where-the-time-goes](where-the-time-goes.md), [two-billion-keys](two-billion-keys.md), [first-speed-work-of-0.5.0](first-speed-work-of-0.5.0.md), [second-speed-work-of-0.5.0](second-speed-work-of-0.5.0.md), [second-reading-of-the-second-speed-work](second-reading-of-the-second-speed-work.md), [baseline](baseline.md), [versus-etcd](versus-etcd.md), [get-path](get-path.md), [store-cpu](store-cpu.md), [tuning-the-client](tuning-the-client.md), [tuning-the-replica](tuning-the-replica.md), [batches-on-the-replica](batches-on-the-replica.md), [last-tuning-of-the-replica](last-tuning-of-the-replica.md), [store-roofline](store-roofline.md), [store-under-puts](store-under-puts.md), [large-store](large-store.md), [figures-of-0.1.0](figures-of-0.1.0.md), [figures-of-0.2.0](figures-of-0.2.0.md), [figures-of-0.4.0](figures-of-0.4.0.md), [speed-against-the-release](speed-against-the-release.md), [cost-of-0.3.0](cost-of-0.3.0.md), [cost-of-the-last-fixes](cost-of-the-last-fixes.md), [cost-of-the-stall-fixes](cost-of-the-stall-fixes.md) |

## Designs that were replaced

| Design | Entries |
|---|---|
| Two kinds of write | [put-path](put-path.md), [swap-path](swap-path.md), [fewer-rounds](fewer-rounds.md), [two-round-swap](two-round-swap.md), [hot-keys](hot-keys.md), [abandoned-proposals](abandoned-proposals.md), [unknown-outcomes](unknown-outcomes.md), [no-blind-puts](no-blind-puts.md), [two-views-of-a-record](two-views-of-a-record.md) |
| Repair by feeds | [repair-receipts](repair-receipts.md), [repair-in-slices](repair-in-slices.md), [merge-to-the-end](merge-to-the-end.md), [rebuilding](rebuilding.md) |
| Generations and decrees | [rotation](rotation.md), [overtaking-a-rotation](overtaking-a-rotation.md), [rotation-and-restores](rotation-and-restores.md), [rival-decrees](rival-decrees.md), [revoked-write-backs](revoked-write-backs.md) |
| Transactions in seven rounds | [transactions](transactions.md) |
| Timers for batches | [batching-and-hedging](batching-and-hedging.md), [beat](beat.md), [choosing-replicas](choosing-replicas.md), [standing-queues](standing-queues.md) |
| Backups that index every key | [incremental-backups](incremental-backups.md) |
| Several versions of the wire | [wire-versions](wire-versions.md) |
