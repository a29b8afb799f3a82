# A resumed import left out keys that nobody had written

**Found by** two independent testers, both models. The last case below came from looking for more of the kind.

**How it showed.** A killed import was run again. It said that thousands of keys had changed, and advised `--keep-changes`. With that it exited with 0, and those keys were absent.

**The cause.** `Version::is_confirmed_by` answers "surely unchanged?", and the import read its no as "an application wrote this". There were four other ways to get a no.

| Case | What is known | Now |
|---|---|---|
| The key's old value has expired | Its stamp is the same, so nobody wrote it | It is put |
| The checkpoint is of 0.3.0, whose versions don't mark a deleted key | The same | It is put |
| The key was and is absent, and a horizon has passed | Nothing. It may have been put, deleted and dropped | The import stops, whatever its options |
| A group has been restored or salvaged, and a key differs | Nothing. The put may have been erased | The same |

**The fix.** `was_written` compares stamps alone, and has three answers. The checkpoint also keeps the era of the last recovery. Those of 0.3.0 and 0.4.0 are read as naming none.
The error says to delete the checkpoint, after which an import puts every absent key.

| Option that lost | Why |
|---|---|
| Put the doubtful keys | It could bring back a key that an application has deleted, which a resumed import promises not to do |
| Set the missing bit when reading a checkpoint of 0.3.0, as the tester suggested | Comparing stamps covers that with no special case |
| Refuse any checkpoint that is older than the grace, or than a restore | It needs clocks, and refuses imports that are in no doubt |

**The cost** is one round to every group at the start of an import from a file.

**Elsewhere.** The other callers of these comparisons are swaps, watches, a transaction's premises, reads of several keys and a snapshot's rounds. Each takes a no as a reason to fail or read again, except for the conditional put of a long list.
`restore` keeps no checkpoint, and compares values.

**The tests** are in `crates/quorate/tests/commands/reruns.rs`: `a_resumed_import_puts_a_begun_key_whose_old_value_has_expired`, `an_import_resumes_from_a_checkpoint_in_the_format_of_0_3_0`, and the two that begin with `an_import_that_is_resumed_after`.

The testers' scripts for the first case showed it on 0.4.0, and then passed three times, as did their controls.
