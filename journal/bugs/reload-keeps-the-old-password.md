# SIGHUP left the old password valid

**Found by** an independent tester of the defaults, a model. After a leaked password was changed in its file, SIGHUP logged that the credential had not changed. The old password still worked, and the new one did not.

## Cause

The reload knew two of the gateway's five kinds of file. A changed `credential_file` in the configuration was missed in the same way, and so was a new map file, which is a gateway's only way back once every server that it knows is gone.

## Fix

A reload reads each file by itself, and logs for each whether it was taken. A file that can't be used keeps its old contents and holds up no other. All sessions share one password, so one that connected before the reload can't log in with the old one afterwards.
The timeout is built into every connection, so a configuration that changes it, or another such setting, is refused with the advice to restart.

Callers that have logged in stay so, as in Redis. Closing them would turn every change of password into writes of unknown outcome.

## Tests

`a_reload_takes_each_file_that_it_can_use_and_keeps_the_rest` and `a_reload_takes_a_map_that_no_server_can_hand_over` run real processes, and fail on 0.3.0. Nothing on the data path changed.
