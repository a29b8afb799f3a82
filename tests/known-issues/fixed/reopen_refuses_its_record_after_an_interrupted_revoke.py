"""After an interrupted `revoke` and a restore, `reopen` refuses the only record as out of date.

The revocation waits for a silent server when Ctrl-C ends it, so the servers have its charter and
the record does not. With --control it is run again before the restore.
"""

import signal
import time

from harness import CONTROL, OWNER, Cluster, Process, need, verdict

REVOKE = ("namespace", "revoke", "thief.cred", *OWNER)

cluster = Cluster()
cluster.run("namespace", "issue", "thief.cred", "--owner", "app.owner", "--role", "writer")
cluster.run("namespace", "rotate", "--keep", "app.cred", "thief.cred", *OWNER)
cluster.replicas[3].stop()
revocation = Process(cluster, "revoke", *REVOKE)
time.sleep(4)
need(revocation.child.poll() is None, "the revocation did not wait for the silent server")
revocation.stop(signal.SIGINT)
cluster.replicas[3].start()
cluster.wait_until_all_vote()
if CONTROL:
    cluster.run(*REVOKE)
cluster.run("cluster", "restore", "--group", "0")
ran = cluster.attempt("namespace", "reopen", *OWNER)
need(ran.returncode == 0 or "out of date" in ran.stderr, ran.stderr)
verdict(ran.returncode != 0, ran.stdout + ran.stderr)
