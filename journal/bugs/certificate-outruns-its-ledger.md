# After a drain, two members never took a horizon whose certificate they held

**Found by** the simulator, in seed 10092835 at f9761dba. Beside a silent liar their watermarks stood still, and `status` called an honest peer `unverified`.

**Cause.** When a map ends a set of slots, its successor inherits the ledger that is on disk and the certificates that are in memory. Two members had just taken a certificate, and no commit had stored its horizon yet. A replica takes no certificate that it already holds, so they never raised that horizon. They did pass the certificate on, and could then not count the peer that took it.

The first guess was a horizon with no certificate. A printout of the stalled ledgers showed each beside a certificate that was higher.

**Fix.** A set takes in the certificates that it inherits just as it takes a peer's. That also mends a disk that is already in this state. Inheriting only the stored certificates would not, so that option lost.

**Test.** `a_certificate_that_is_ahead_of_its_ledger_raises_the_horizon`, and the mutant `stored-certificate-is-not-applied`.

**Cost.** None.
