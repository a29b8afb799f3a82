# After one group was restored, a long list showed its copy's elements

**Found by** the developer of long lists, a model, on paper. Another reproduced it on real processes.

**How it showed.** Forty-eight lists each had a `COPY`, in two groups. The disks were copied, the lists grew, and one group was restored. Then the copies grew. Of 550 pages that could be read, 30 held another list's elements, with no error.

**The cause.** Only a list's anchor said which page names had been used. A restored anchor offered those names again, and the copy overwrote pages that a head in the intact group still named.

**The fix.** Each spill has an *edition*, which is the era of the last restore and the writer's time.

- No series is extended once a restore or a salvage has begun an era, and a new series has random names. That covers any number of restores, from copies of any age.
- Before that era, a name can still be used again. So a run keeps its latest edition, and a page with a later one counts as damaged. Only the run that has its anchor's last edition is extended, or its own would rise past such a page.

A list whose pages were erased answers `DAMAGED`. Wrong elements now take a client that writes before `cluster restore`, which the manual forbids, and also a second restore or a clock that is off by longer than the restore took.

| Rejected | Why |
|---|---|
| Never overwriting a page that exists | The restore may have erased it, while a head still names it |
| Letting only one key extend a series | Its head can be restored too, while a later copy keeps the pages |
| The era in the number of a series, with no new format | It does nothing for a write before `cluster restore` |
| A hash of each page in the head, or a tree of them | It takes a head of 200 kB, or more rounds |

**Data of 0.4.0.** The first form of this fix could not open it. A run with an edition is now a new variant, and an anchor's editions follow its old fields. Old runs, pages and anchors have the lowest edition.
`a_list_of_0_4_0_is_read_extended_and_swept` starts from their bytes.

**The test** is `restoring_one_group_shows_no_list_the_elements_of_its_copy`, with a mutant for each of the three rules. A test beside it kills an import of a long list, and found nothing wrong.

**The cost** is 12 B for each run of a head, and 13 B a page.
