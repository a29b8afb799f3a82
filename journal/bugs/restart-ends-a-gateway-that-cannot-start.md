# SIGUSR2 ended a gateway that could not start again

**Found by** independent testers, both models.

**How it showed.** A gateway whose password had come through a pipe exited at SIGUSR2. So did one of 0.5.0 whose password file anyone could read, once the new program refused such files. A missing program or a mistake in the configuration did the same.

**The cause.** The old run closed its connections and replaced itself before anything had read the files again.

**The fix.** It first runs the program with `--check`, and serves on unless that succeeds. The check reads all that a start reads, and refuses a pipe without taking anything from it. A check that hangs holds up nothing, and the next signal begins another.

| Option | Verdict |
|---|---|
| The old run reads the files itself | It has the old rules. It would pass a file that the next release refuses, and refuse a setting that only that one knows |
| Hand the secrets to the next run | They would lie in its environment or in a descriptor, in a format that outlasts releases |
| Always pass `--check` | 0.5.0 would refuse it, so nobody could go back in place. The program's `--help` is asked first, which also shows that it runs and takes the options |

0.5.0 makes no check, and has ended by the time the new program reads its files. So a restart logs a secret that anyone can read, and serves with it, as 0.5.0 did. The next start or check refuses it. A file that anyone can change still ends the gateway, since its contents may be an intruder's.

**The same kind elsewhere.** SIGHUP already keeps what it has if a file can't be used. Replicas have no restart in place.

**Tests.** The three in crates/quorate/tests/commands/gateway/restarts.rs, and the tester's script with 0.5.0 in tests/known-issues/fixed. The mutant is `restart-ignores-its-check`.

**Cost.** A restart begins two short runs of the program later, and runs `credential_command` twice. A gateway whose secret comes from a named pipe that is fed again and again must now be stopped and started. A file that changes between the check and the start, or a port that is taken meanwhile, still ends the gateway.
