"""`--json` is ignored by the commands that a renewal or a nightly script runs, and hides a backup's signer.

Trigger: `quorate --json` with `namespace issue`, `share`, `revoke`, `rotate` and `quota`, `cluster apply`, and `backup`.
What happens: the first six print a bare key or a sentence, and exit with 0. `backup` prints JSON, but its signer appears on neither
stream, though docs/backup.md says that it is printed, and to keep it because a restore needs it.
What is right: "`--json` prints results as JSON" (docs/cli.md). With --control it runs commands that do.
"""

from lib_wallet import *


def test():
    with Cluster() as c:
        app, owner, wrong = c.issue("app"), " ".join(c.OWNER), []
        c.ok(*app, "put", "k", "v")
        c.ok("backup-key", "backup.key")
        commands = (
            ["get k", "namespace usage", "cluster status"]
            if CONTROL
            else [
                "namespace issue new.cred --owner ns.owner --role writer",
                f"namespace rotate {owner} --keep app.cred",
                f"namespace share new.cred {owner}",
                f"namespace revoke new.cred {owner}",
                f"namespace quota {c.namespace} 1GiB",
                "cluster apply",
            ]
        )
        for command in commands:
            try:
                [json.loads(line) for line in c.ok(*app, "--json", *command.split()).splitlines()]
            except ValueError:
                wrong.append(" ".join(command.split()[:2]))
        _, said = c.run(
            *app,
            *([] if CONTROL else ["--json"]),
            "backup",
            "monday",
            "--recipient",
            "backup.key.pub",
        )
        has_signer = bool(re.search("[0-9a-f]{64}", said))
        return (
            bool(wrong) or not has_signer,
            f"not JSON: {wrong}; backup {'names' if has_signer else 'does not name'} its signer",
        )


main(test)
