"""An upgrade in place from 0.5.0 ends a gateway, since the new program refuses its password file.

Trigger: that file has mode 0644, which 0.5.0 took.
--control gives it 0600.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, QUORATE, Cluster, Gateway, eventually, verdict, wait_until

cluster, password = Cluster(), Path("password")
cluster.program = Path("quorate").absolute()
cluster.program.symlink_to(os.environ["QUORATE_0_5_0"])
password.write_text("p" * 40)
password.chmod(0o600 if CONTROL else 0o644)
gateway = Gateway(cluster, options=["--password-file", "password"])
wait_until("it serves", lambda: "gateway listening" in gateway.log())
cluster.program.unlink()
cluster.program.symlink_to(QUORATE)
gateway.child.send_signal(signal.SIGUSR2)
verdict(eventually(lambda: gateway.child.poll() is not None, 5), gateway.log().splitlines()[-1])
