# `reopen` let a thief back in, by three routes

**Found by** a tester, a model, on real processes with no liar.

**How it showed.** After a restore, a plain `namespace reopen` exited with 0, and a credential that the owner had shut out read and wrote.

| Route | Cause | Fix |
|---|---|---|
| The owner had no record at hand, and first ran a command that was refused | Every step recorded its charter, even one that it had only learned from restored servers. `reopen` asked only whether a record existed | A rotator has no new certificate until it has found the namespace open. So the library's callers are covered too |
| A rotation named the owner's file through a link, and `reopen` named the file | The record lay beside the name that was given | It lies beside the file. Those beside each link on the way count too, and are kept up to date |
| `revoke` ran while the namespace was closed, and a second restore followed | Only the servers had the revocation, and `reopen` did not ask for it | `reopen` lists what the servers show, and `revoke` notes its intent in `OWNER_FILE.issued` before it tells any |

**Options.** Resolving the link where the owner's file is loaded was one line. It lost, since it hid the records that 0.5.0 had left beside links, and since the lock then moved too.
A link in a writable directory to a read-only medium would have stopped `rotate`. So the lock and the bookmark stay beside the name that is given, and two names act as two copies do.

**The same kind elsewhere.**

- A record that was provably out of date was taken. `reopen` now refuses if the restored servers have a rotation or a revocation that every record lacks.
- A piped file keeps its record in the current directory, which a named file did not look at. It does now.
- With more revocations in `OWNER_FILE.issued` than a charter lists, and no record, not even `--keep` could reopen. Its rotation now stands for them.
- The guard did not see a refused `reopen --keep`, which planted a record as the other commands did.

**What stays.** A record that 0.5.0 planted can't be told from a true one, nor can a record beside a link that the command is not given. A record that lacks only erased charters looks complete. `--keep` covers all three.
If an outdated copy has reopened and rotated, the copy with the latest record must run `reopen` before any other command, which would take the newer rotation for the whole history.
Refusing those commands would block a revocation, so that stays, as `known_issue_another_command_forgets_an_erased_rotation_once_an_outdated_copy_has_reopened`.

**A regression of this fix.** A second tester, a model, always named the owner's file through a link, revoked a thief, and pointed the link at another copy of the file. After a restore `reopen` found no record, and advised `--keep-all` "if the data key was never rotated". It never was, so the thief read again.
The fix had written beside a link only if a record was there already or the file's own medium was read-only, where 0.5.0 always did. We had wrongly taken a link's target for the more lasting name. The advice left out revocations in 0.5.0 too.
The record now also goes beside the link that is named, if that can be written, and the advice has the manual's condition. That costs one more small write.
`a_link_that_is_pointed_at_another_copy_keeps_its_rotation_record` and `reopening_with_no_record_advises_keeping_all_only_if_nobody_was_revoked` failed before. The mutant `link-has-no-rotation-record` is the old rule.
`OWNER_FILE.issued` still lies only beside the file, so it must move with that, or a `revoke` that never finished is forgotten.

**An interrupted `revoke`.** The same tester ended one with Ctrl-C while it waited for a silent server. The servers then had a charter that the record lacked, so after a restore `reopen` called the only record out of date, and needed `--keep`.
The record was written at the end of each step. It is now written as soon as the rotator has a charter, before any server gets that, in every command. That costs an fsync for each charter. The test is `a_revocation_that_is_killed_leaves_its_record_up_to_date`.
A later tester killed `reopen --keep` just after it had taken effect. That charter was recorded only once the namespace had been found open, so a second restore let a thief back in. Every charter that a rotator signs is now recorded once its copies have agreed on it, which `a_reopening_is_recorded_before_it_takes_effect` shows. It failed without the fix. The tester's script failed its own set-up when it was rerun.
To have `has_missed_a_charter` excuse the revocations that `OWNER_FILE.issued` lists as begun was the other option. It would have trusted a copy whose revocation another copy had finished.

**The tests** are in `rotation::records`. Each failed with the program of 0.5.0. The mutants are `closed-charter-is-recorded` and `reopening-asks-no-server`.

**The cost.** `reopen` takes a few more rounds. An owner whose record is out of date must now give `--keep`, as the manual already said.
