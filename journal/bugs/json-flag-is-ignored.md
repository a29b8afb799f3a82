# Many commands ignored `--json`

**Found by** an independent tester who built a wallet on the manual, a model.

**How it showed.** `keygen`, most of `namespace` and most of `cluster` printed a bare key or a sentence under `--json`, and `backup --json` printed its signer nowhere.

**Cause.** Each command had to look at the flag by itself, and those of operators and owners did not.

**The fix.** They print through `output::report`, which takes both forms. `backup` adds `signer` to its summary.

**Test.** `commands/json.rs`.

**Cost.** A script that passed `--json` and read the plain output must drop the flag. The data path is untouched.
