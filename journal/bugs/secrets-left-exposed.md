# Secrets were left open to other users, in files and in core dumps

**Found by** a tester of defaults, a model, on real processes.

## A secret file that all can read was used

The commands made such files with mode 0600, but a copy may have any mode. Now a credential, an owner's file, a server's or the operator's key and a backup's key are refused if "others" may read or write them.
A group's access is allowed, since that is how a service is given a file. The check comes after the parse, so that a public file in a secret's place still gets the better message.
The gateway's password file and TLS key are not checked.

The way to insist is an environment variable and not a setting. Most of these files are named in no configuration, and the usual reason is a container's mounted secrets, where the environment is the easiest thing to set.

## A core dump held the namespace's keys

A gateway that aborted wrote its signing key, its id key, its data key and plaintext values to a core file. Only `LimitCORE=0` in the shipped unit prevented it.

| Option | Verdict |
|---|---|
| Set `RLIMIT_CORE` to 0 | The kernel ignores the limit when it pipes a dump to a handler |
| Mark the keys' pages `MADV_DONTDUMP` | Values, and copies of keys on stacks, are everywhere |
| `PR_SET_DUMPABLE`, as ssh-agent does | Chosen, for every command. It also keeps the same user's debuggers out, so `QUORATE_ALLOW_CORE_DUMPS=1` undoes it |

The library leaves its host's process alone, and its manual says what to call.

## Tests and cost

`a_secret_that_every_user_can_read_is_used_only_on_request` and `a_process_that_holds_keys_dumps_no_core_unless_it_is_asked_to` failed before the fixes. Each fix is one system call at the start.
