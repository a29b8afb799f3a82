# A reader's gateway refused calls of a script that wrote nothing

**Found by** an independent tester, a model, in 0.5.0. A script with a branch that writes got "the credential allows reading only", although the branch was not taken. That happened always if it tested an undeclared key, from the second call if it tested a long list, and to everyone once any call had taken the branch.

**Cause.** A run that lacks a key or a page guesses, and may take the wrong branch. Such runs and a script's habits choose which keys the next run locks. That only costs a writer time, but a reader can lock nothing.

**Fix.** With a reader's credential, neither locks a key. The call is refused only once a run that lacked nothing has written.

**Cost.** None for writers. A reader hears of a refusal after a read, and not at once.

**Test.** `a_readers_gateway_refuses_a_script_only_if_the_run_that_counts_writes` has all three triggers.
