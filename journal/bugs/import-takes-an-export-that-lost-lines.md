# An import took an export that had lost lines

**Found by** an independent tester, a model.

**How it showed.** An export of 1,000 keys lost its middle 800 lines, and `import` exited with 0. So it did for an export that had lost its beginning.

**The cause.** Only the two ends were marked, and an end with no start was the documented way to import a part.

**The fix.** `export_end` is now the number of the export's keys. The input must have at least as many entries as its ends count, so exports can still be joined and sorted. A file is checked before anything is put.
Earlier exports, whose mark is `true`, import as before.

| Option that lost | Why |
|---|---|
| A new field for the count | Programs that strip the two known marks would take it for data. A number still tests as true |
| A digest of the lines | Users edit values in exports, which is allowed |

Added lines can hide as many lost ones, and a file that has lost both its ends looks like one that a user wrote. A backup has neither gap.

**The test** is `import_refuses_an_export_that_has_lost_lines`. Earlier releases refuse the new mark.

The testers' scripts for the first case showed it on 0.4.0, and then passed three times, as did their controls.
