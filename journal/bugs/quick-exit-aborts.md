# A program that exited just after it had opened a client could abort

**Found by** a developer, a model, when a test that had passed ended with SIGABRT. It did so in 2 of 300 runs on busy cores.

A core file showed the client's thread in its first handshake, while the main thread ran the exit handlers. AWS-LC means to block a thread that first asks for random numbers after its own handler. It does so by locking one lock twice, which glibc reports, and AWS-LC then aborts.

`Client::new` now waits until its thread has drawn a random byte. That moves the generator's set-up from the first call to the opening of the client.

The window is too short for a sure test, so the check was to loop `a_mend_ends_with_its_commands_timeout`, which then aborted in none of 900 runs. The threads of a listing or a change stream have the same window, if the program exits just as one starts.
