# SIGHUP killed a gateway that was restarting, and hung one that had a named pipe

Two independent testers of 0.5.0, both models, found them.

## How they showed

A SIGHUP within about 10 ms of SIGUSR2 ended the process in 15 of 42 tries. After a SIGHUP, a gateway whose password had come through a named pipe accepted no connection, and ignored SIGTERM.

## Causes

`exec` resets handlers, and the new program installs its own a few milliseconds later. And the reload opened its files on the task that accepts connections and takes signals.

## Fixes

SIGHUP and SIGUSR2 are ignored across `exec`. The new run reads its files only once it has handlers, so it misses nothing.
I first blocked them, so that none was lost. A second tester went back to 0.5.0 in place, which never unblocks them, and a removed user then kept writing.

Every file is now read on a thread of its own, as the credential already was. The users, the TLS files and the client's files each follow the signal by themselves. A first idea was to read them in turn, with a timeout. That needs one more timer, and its abandoned reader would take what is next written to the pipe.
The same tester found that a read which still blocked kept later signals from the file, even once that was a plain one. Each signal now begins a read, and the earlier ones go on.

## Tests

`hangups_throughout_a_restart_in_place_do_not_end_the_gateway` failed before, and `a_file_that_blocks_its_reader_holds_up_nothing_else` hung. Both are in crates/quorate/tests/commands/gateway/renewal.rs.
Two older tests there took one file's line in the log to mean that all had been read. They now wait for each line that they depend on.
