# An `apply` that was killed between its two map files set the next edit aside

**Found by** reading the operator's ledger, as a lead with no script.

**Cause.** A map goes into `maps/` and then into `cluster.map`. If only one has it, the next command takes it for a map from elsewhere, and sets `servers.toml` aside as stale. A file named `.signing` prevents that,
but it was written only for a map that the command had signed, and not for one that it had adopted from the replicas. Killing `apply` at each of its renames showed that signed maps were safe.

**The fix.** `Ledger::record` writes that file for both kinds.

**Test.** `an_edit_is_kept_after_a_map_was_adopted_into_only_one_of_its_files` in `operator/ledger.rs`.

**Cost.** One more small file is written when a map is adopted.
