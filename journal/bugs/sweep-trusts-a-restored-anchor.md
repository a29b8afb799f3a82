# After one group's restore, a sweep destroyed long lists that were whole

An independent tester of 0.5.0, a model, found it.

## How it showed

Lists were renamed after the disks were copied, and one of two groups was restored. An export had every list whole. Ten seconds of a gateway then destroyed about a fifth of them.

## Cause

A sweep frees the pages that none of an anchor's owners uses. The anchor and the head lie in different groups, so the restore took one back and not the other, and the anchor no longer named the key that held the list.

## Fix

A writer already scans the namespace once after a recovery, for locks. That scan now also has each head's anchor name its key, and no page is freed until its note says that it is over.

- A list that moves during the scan is safe, since its transaction names the new key itself.
- A sweep looks at the note before it judges a slot, and at the client's last recovery again before each portion of deletes. So a recovery that it learns of by its own reads stops it.
- Anchors are mended on the overdraft. Otherwise a namespace that is full of lists could never finish the scan, and so never free their pages.
- The note has a new name, since one that 0.5.0 finished says nothing of anchors.
- The sweep that a spill starts only reads the note. If it began the scan, a short command such as `import` would take the scan's lease and exit, and a gateway would wait for that.
- The lease was ten minutes. A second tester restarted a gateway during the scan, and no page was freed for that long. It is now 30 s. A searcher that has lost it takes it back if it is the first to get further, since slow ones could otherwise displace each other for ever.

Making each sweep look for heads was no option: only a scan of all keys can show that none holds a slot.

## Tests

`a_sweep_frees_no_page_of_a_list_that_a_restore_has_parted_from_its_anchor` and `the_lists_of_a_full_namespace_are_kept_and_swept_after_a_restore_too`, in crates/quorate/tests/commands/long_lists.rs, failed before. Three mutants in lists.toml guard the rules.

One of them once found a damaged list, at a load of 160, and 48 repeats did not. It had left out `mark-restored`, so the copies served before the restore was signed, and a sweep that its last rename had begun could still be running. That is the only cause that I can see, but it was not confirmed. The test now marks the copies, as the manual says, and names the scan that fails.

## Cost

After a recovery, unused pages stay until the scan has ended, and `sweep_lists` fails if that outlasts its timeout. A namespace that was ever restored is scanned once more after the upgrade.
