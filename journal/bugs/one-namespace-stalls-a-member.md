# One namespace's merge stalled a whole member

A namespace that waits for a writer should go on merging and hold up no other. The simulator and one flaky test found five ways in which it did.

| Cause | Fix |
|---|---|
| A merge whose watermark was at its minimum counted as moving, so it was never excused. | Only a watermark that rises restarts a merge's clock |
| A voter had endorsed more than another's ceiling, which only a writer can raise. | That counts as waiting for a writer |
| A member's own orphan was above an undecided write that members might still accept. It could not replace the orphan, and offered nothing. | A stalled merge offers the key |
| A top that its one holder could not read stopped a merge from everyone. The holder never discounted itself, and a copy of the value at a lower ballot hid the top from the others. | Both count as orphans, within the limit of f lost disks |
| An owner reported that it was adopting while any namespace merged. | The exception applies there too. An owner needs no more from the old group, and a reboot just after its report leaves the same state |

## Tests

Seeds 15, 235, 279, 445 and 567 failed before these fixes and passed after them. They have no directed schedules, so a change to the simulator may lose the cases.
`a_saved_write_outlives_a_record_whose_credential_is_lost` meets the third in about one run of twelve. It now keeps a writer connected.
