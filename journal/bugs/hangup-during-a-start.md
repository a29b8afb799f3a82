# A SIGHUP during a gateway's start killed it, or was lost

**Found by** a model that read the units of 0.4.1. A reload in the first 10 ms ends the process, and `Restart=on-failure` counts that signal as a clean exit.

**Cause.** No program can handle a signal before it has been loaded. Reading showed a second window: the gateway ignored SIGHUP until it had read its password, certificate and configuration, so it kept a file that was replaced just then.

**Fix.** Both units restart a process that SIGHUP has ended, and that reads the new files. The gateway listens for the signal before it reads any file.
`Type=notify` would make systemd hold the reload back, but would do nothing for a `kill -HUP` from a certificate's renewal hook.

**Test.** `a_hangup_during_the_start_is_not_lost` failed before. The units were not run under systemd.
