# `settle`, `ttl` and `expire` refuse a long hexadecimal key

An independent tester of backups, a model, found that these commands took a key with a SHA-512 digest in it for a secret's text.

The list of commands whose key is the user's data lacked the three. It now has them, at no cost. `every_command_on_a_key_takes_a_long_hexadecimal_one` failed before the fix.
