# A reload swapped a good TLS certificate for an expired one

**Found by** an independent tester, a model, in 0.4.0.

**How it showed.** After SIGHUP the gateway logged success, and every new caller that checks certificates failed.

**Cause.** Rustls checks that a server's key matches its certificate, and leaves the dates to callers.

**Fix.** A reload reads the dates of the gateway's own certificate with `x509-cert`, and keeps the old one if today lies outside them. At a start there is no old one, so the gateway logs an error and serves it. Refusing to start would also shut out callers that pin the certificate.
The rest of the chain is not checked, since chains often hold an expired cross-signature that callers pass over. Rustls's own verifier was no use: it wants a trust anchor, and refuses the self-signed certificates that `openssl req` makes.

A second tester, a model, showed that the first fix refused a valid certificate whose private extension has an identifier that `x509-cert` can't hold. Such a certificate is now taken, with its dates unchecked.

**Elsewhere.** A reloaded credential must read before it replaces the old one, so an expired one is already refused.

**Test.** `a_certificate_that_is_not_valid_today_replaces_no_other` failed before the fix.

**Cost.** One more dependency.
