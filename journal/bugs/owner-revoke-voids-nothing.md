# `Owner::revoke` voided nothing

**How it showed.** By reading, beside K19. The library had two calls named `revoke`. `Owner::revoke` only ended sessions, so a liar could still plant the credential's writes. An expiry is as weak, and the owner had to revoke each expired credential by hand.

**Cause.** It was the whole of a revocation before 0.4.0, and stayed public when charters came.

**Fix.** It is private to the crate, as the first step of `Rotator::revoke`. `namespace revoke --expired` voids all the expired credentials of the owner's list in one charter. For 3,000 credentials and about 95,000 keys at f = 1, it took 4.8 s.

**Test.** `rotation::expired` in the command's tests. The tests that used the old call now sign the same fact themselves, and keep their scenarios.
