# After one group was restored, a list that replaced a damaged one lost its pages

**Found by** an independent tester, a model.

**How it showed.** One of two groups was restored, and old lists were overwritten, as `DAMAGED` advises. Seconds later, 8 of 3,003 new lists had lost their pages after a `RENAME`, and 4 of 1,357 after `import --overwrite`.

**Cause.** The restore had erased the old list's anchor, so the new list could draw its slot. A key whose slot stayed the same counted as an owner already. The anchor never got its name, and the sweep freed the pages.

**Fix.** A key also counts as a new owner if another key of its transaction held a list of that slot, since it may have taken that one.
Comparing the two heads' series was rejected. A restore can also erase a `COPY` from an anchor, and the two lists then have the same series.

**Elsewhere.** The library refuses a head that no key of the same call holds, so a transaction is the only way to move one.

**Test.** `a_list_that_replaces_one_which_its_anchor_has_forgotten_keeps_its_pages` failed before the fix. The mutant is `same-slot-passes-for-ownership`.

**Cost.** A transaction that changes a list, and also has its copy, runs once more to get the anchor.
