# A gateway kept using a credential that it had replaced

**Found by** two independent testers, both models.

## How it showed, and why

| Sign | Cause | Fix |
|---|---|---|
| After a revocation and a SIGHUP, up to 23 of 64 unnamed callers' `EXEC`s were never answered | They tried for ever to resolve their outcomes with the old client | A call holds `Resources`, and asks that for the newest client at each step |
| A `SCAN` failed with "revoked" ten seconds after the renewal | A paused scan kept its client | A paused scan is dropped when the clients change. Its cursor stays good |
| A `credential_command` that hung kept SIGTERM from ending the gateway | The runtime waits for blocking tasks, and the start did not watch for signals | The command runs on a thread that nothing waits for |

Every holder of a `Client` in the crate was read. `FLUSHDB` had the same fault, since it runs past the timeout, and now changes clients as it goes. The routes keep one only to name keys, and the rest end within a timeout.

A timeout for the credential's command lost, since the command may ask a person. The gateway does not kill it at its exit. A service manager does.

## Tests and cost

`an_exec_that_a_revocation_cut_short_is_resolved_with_the_new_credential`, `a_paused_scan_goes_on_with_the_new_credential` and `a_credential_command_that_hangs_delays_no_shutdown`. The first needs a commit under way at the revocation, so it fails on 0.4.0 only in some runs. The change to `FLUSHDB` has no test. A paused scan lists its ids again after a renewal.
