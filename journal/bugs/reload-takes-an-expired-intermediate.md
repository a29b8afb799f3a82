# A reload took a chain with an expired intermediate certificate

**Found by** a model that tested 0.4.1. After SIGHUP, new callers refused the gateway's certificate.

**Cause.** Only the dates of the chain's first certificate were checked.

**Fix.** All are checked, and the log names the one at fault by its place. An expired certificate that callers would pass over, such as an old cross-signature, is refused too, and has to be taken out of the file.
The gateway can't tell whether a chain is complete, since it does not know its callers' roots.

**Test.** `a_chain_replaces_another_only_if_its_intermediate_is_valid_today` failed before.
