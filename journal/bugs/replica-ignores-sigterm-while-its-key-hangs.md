# A replica ignored SIGTERM while its key's command hung

**Found by** a tester of 0.5.0's runbooks, a model. `systemctl stop` waited for its own timeout.

The signal only set a flag, and nothing looked at that until the key had come. It now ends the process with 0 at once until the key and the map have been read, since nothing has changed by then. That covers a named pipe in place of either file.
The command itself is left to the service manager. The other wait at a start, for a disk whose reads fail, already looked at the flag.

The test is `a_server_stops_while_the_command_of_its_key_hangs`. The fix costs nothing.
