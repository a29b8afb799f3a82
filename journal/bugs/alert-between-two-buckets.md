# An alert fired below its threshold, and `promtool` refused the rules

**Found by** a model that tested 0.4.1.

| How it showed | Cause | Fix |
|---|---|---|
| `QuorateSlowDisk` fired when 3% of commits took 65 ms | 100 ms lay inside the bucket from 64 to 128 ms, where Prometheus interpolates | The threshold is 128 ms |
| `promtool check rules --lint-fatal` failed | Two rules had the name `QuorateReplicaBehind` and the same labels | The label `seen_by` tells them apart. A new name would have broken users' routes |

**Test.** `tests/monitoring/scrape.py` runs that lint, and checks each quantile's threshold against a live replica's buckets.
