# A second provider passed f without `--trust-providers`

**Found by** an independent tester of the operator's tools, a model, in 0.5.0.

**How it showed.** One provider had been trusted with two of four servers. A change that took one from it and gave another provider two needed no flag.

**Cause.** The check compared the sum of all providers' excess over f.

**Fix.** It compares each provider's share with what that provider had. A provider may still be renamed, if its old name is gone and its servers keep their keys and addresses. `create`, `apply` and `sign` share the check.

**Test.** `offline::no_map_gives_a_provider_more_of_a_group_than_f_or_than_it_had_unless_the_operator_insists` has two more cases, and the mutant `second-provider-is-trusted`. The fix costs nothing.
