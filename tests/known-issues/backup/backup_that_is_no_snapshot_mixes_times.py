"""Beside servers of 0.2.0, an export exits with 0 and holds a state that never existed.

Trigger: while the export waits on a full pipe, a key that it has given is changed, and then all others are.
What happens: it says that it is no snapshot, and holds later writes without the earlier one.
What is right: a copy that succeeds holds a state that once existed.
--control: the servers run this release.
"""

import json

from lib_backup import CONTROL, Cluster, binary, main, need


def test():
    with Cluster(variable="QUORATE_BIN" if CONTROL else "QUORATE_PREVIOUS_BIN") as cluster:
        keys = [f"k{n}" for n in range(3000)]
        cluster.run("import", cluster.write_lines("old", ((key, "o" * 20_000) for key in keys)))
        export = cluster.spawn("export", "-", program=binary())
        first = json.loads(export.stdout.readline())["key"]
        cluster.run("put", first, "new")
        cluster.run("import", cluster.write_lines("new", ((key, "new") for key in keys)))
        later = sum(json.loads(line)["value"] == "new" for line in export.stdout)
        need(export.wait() == 0, export.stderr.read())
        return later > 0, f"the export lacks one write, and has {later} that were made after it"


main(test)
