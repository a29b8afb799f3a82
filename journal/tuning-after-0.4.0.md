# The tuning that followed 0.4.0, and did not land

A large change was built on 0.4.0 (`ee12be62`), and CI refused it: `chaos::servers_are_replaced_under_faults` failed, as it did in about one run in twenty on 0.4.0 itself.
It also changed three stored formats with no migration, so the ledgers, status records and long lists of 0.4.0 no longer opened.

Its bug fixes were then read again and taken one by one, each with a format that opens the release's data. Their entries are in [bugs](bugs).
The rest is features and speed work, which wait until the known bugs are fixed:

- Incremental backups that read only the changes since their base.
- Paced repair, and paced batches in the client, which have [since been redesigned](pacing.md).
- Cheaper lookups, acceptors, sealing and gateway timers, and a build profile for the release archive.
- Benchmarks of backups and of a national wallet, with their figures.

[One patch](../experiments/tuning-after-0.4.0.patch) keeps all of it, with its journal entries and its pages of the manual. It applies to `ee12be62`, and has its fixes too, since the tuning was written around them.
It leaves out one binary fixture, which is now `crates/quorate/tests/fixtures/9b5a03a/transactions.tar.gz`. Nobody but its authors has checked its figures.
