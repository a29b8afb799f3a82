# `cluster abandon` put a signed switch into force

**Found by** an independent tester, a model, in 0.4.0.

**How it showed.** A switch had been signed offline and carried back, and the cluster was still copying. `abandon` sent the switch to the servers, and then said that it was too late to abandon.

**Cause.** Like `apply`, it began by sending any map that was signed and not yet known to the servers.

**Fix.** It refuses first if that map is a switch, and sends nothing. It can't abandon the change either: the signed switch may surface at any time, and a second map of that epoch would fork the cluster.

**Test.** `abandoning_does_not_publish_a_switch_that_was_signed_offline` failed before the fix, which costs nothing.
