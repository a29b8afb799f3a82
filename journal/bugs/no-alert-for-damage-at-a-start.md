# No alert fired for damage that was found at a start

**Found by** a tester of 0.5.0's assumptions, a model, who cut a stopped replica's segment in half. The replica rebuilt its disk, and Prometheus raised nothing.

There were two causes. Only damage that ended a run was counted. And `increase` can't see a counter that is 1 at its first scrape, or 1 both before and after a restart.

A damaged open now counts. So do the siblings that were not counted either: read errors at a start, and a bad summary or read error that reopens the store. The gauge `recent_damage` is 1 for an hour afterwards, and the rule looks at both.
A timestamp in its place would have compared two machines' clocks. A summary that is rebuilt at a start is still not counted, since a crash leaves one unwritten too.

The tests are `damage_that_is_found_at_a_start_shows_in_the_metrics`, and "a replica finds damage before its first scrape" in `deploy/alerts.test.yml`. Operators must load the new rules.
