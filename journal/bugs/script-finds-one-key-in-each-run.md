# A script that computes with 100 undeclared keys always times out

**Found by** an independent tester of 0.5.0, a model. Another showed the same with far-apart elements of a long list.

**How it showed.** A script added up the balances that a set named, 20 ms from an idle cluster. Every try got `NOTAPPLIED`. With `or 0` behind the `GET` it succeeded.

**The cause.** A run takes a key that it has yet to be given for absent, and a missing page's element for empty. Arithmetic on either raises an error, so each run found one more, and each cost a round or two.

**It is open.** [A scout](../scouting-scripts.md) fixed it, but [made other scripts fail](scout-fails-scripts-that-worked.md), and was taken out before any release.

**Tests.** Both testers' scripts are in tests/known-issues.
