# Secrets with no plain file

Only a client's credential could come from a command. Every other secret had to be written to a disk when it was made, and to lie there when it was used.

| Option | Outcome |
|---|---|
| A secret's file may name a command | One mechanism would serve all. But `--keep` and `--signer` take files from other people, which could then run programs |
| A `--…-command` option for each secret | A shell's pipes do that already |
| **`-` for standard input and output, and a command in a configuration** | Chosen |

Pipes showed three hidden uses of a secret's path.

- Some of the operator's commands read the key twice, so it is now kept after the first.
- The owner's list, rotation record and lock lie beside the owner's file. For a pipe they are in the current directory, under the namespace's id, and each command says so. A required option could have stopped an urgent `revoke`.
- A server's format record lies beside its key, so that both are lost together. A key in a vault outlives every disk, so the record is then beside the configuration, and not on the data's volume.
