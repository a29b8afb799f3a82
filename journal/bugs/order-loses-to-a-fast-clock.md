# `undeclare` exited with 0 and did nothing

**Found by** an independent tester, a model, in 0.4.0.

**How it showed.** `declare` ran on a clock that was an hour fast. A later `undeclare` printed that four servers knew of the end. The emergency went on, so no revocation completed.

**Cause.** Servers keep the emergency with the highest serial, and the commands took that from the clock alone. Delivery counted any fact on the same topic as confirmation.
The reverse was worse, and the test showed it: after an `undeclare` on a fast clock, a `declare` let a replica vote with no emergency, so its group could forget a write whose last copy the declared server held.

**Fix.** Online, both commands first ask the servers for the latest order, and go above it. Only orders with the operator's signature count, so a liar can hide one but not invent one. A second `declare` also keeps the servers of the first.
An order that was signed offline can't know the latest, so `cluster deliver` refuses one that would be ignored, and names the time to pass. A fact is now confirmed only by itself or by one that it does not outrank.

A counter in the operator's directory was rejected, since a restored or second directory would repeat it.

**Elsewhere.** Quotas and evictions already went above the servers' serial.

**Test.** `a_declaration_and_its_end_take_effect_or_fail_whatever_the_clock_showed_before` failed before the fix.

**Cost.** Each command lists the servers' facts once more, and waits up to 2 s for a silent server that it does not declare.
