# Hiding `--check` turned the restart's check off

**Found by** a second reader, a model, and by two tests of restarts, before any release.

**Cause.** The gateway learned whether the next program has the check by looking for the option in its help. The option is no feature, so it was then hidden, without running those tests.

**The fix.** It runs the program with `--check --help`, which one that lacks the option refuses. The tests' stand-in for such a release now refuses the option too, as 0.5.0 does.

**Tests.** `a_gateway_whose_secret_was_piped_keeps_serving` and `a_gateway_restarts_only_once_its_files_and_its_program_are_mended`, which both failed.

**Cost.** None.
