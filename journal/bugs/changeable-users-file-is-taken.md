# A users' file, password file or TLS key that anyone could change was taken

Two independent testers of 0.5.0, both models, found it.

## How it showed

A gateway started with each of them at mode 0666, and logged nothing. Any local user could give itself every right by the next SIGHUP.

## Cause

Credentials and backup keys are checked by `ensure_private`. These three were read with `read_text` alone.

## Fix

All three are refused if every user can change them, at a start and at a reload. They are also refused if they hold a key or a plain password, and every user can reach and read them.

The stricter rule of credentials would have broken set-ups that give nothing away: a users' file of hashes at mode 0644, as the manual's steps make it, or a password in a private directory. Quorate writes credentials itself, with mode 0600, so there the mode alone is a fair test.

Among the other files that grant something, client.toml and replica.toml had the same hole, since each can name a command to run. They are refused too if every user can change them. Maps are signed, and a certificate chain is useless without its key.

A second tester found that `quorate dev` then refused its own replica.toml under a umask of 0, so it now writes that with a fixed mode. That tester also upgraded a gateway in place whose password anyone could read, and it exited. [Such a restart now goes on](restart-ends-a-gateway-that-cannot-start.md).

## Tests

Both tests in crates/quorate/tests/commands/gateway/exposed_files.rs failed before. The mutant is `changeable-file-is-taken`.
