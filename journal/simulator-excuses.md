# The simulator's excuses, cut back to their reasons

[An independent check](independent-check.md#changes-to-tests) found that some checks excused more than their reasons covered. Each now has the narrower condition.

| Excuse | It used to apply | It now applies |
|---|---|---|
| A call finds no checkpoint | Once any disk had been harmed, or the map had changed | With a liar or more than f harmed disks, and only if a disk was harmed or the map changed since the first survey, or was not yet over then |
| The operator reboots a damaged replica | Beside any dead member | With f members faulty, one of them dead, and only if no honest peer can read some damaged record |
| Liars are honest with their peers | From the start of the calm until every merge and change had ended, and in any later merge of a harmed disk | While a group lacks 2f+1 sound members without its liars, or a change waits for a liar that gains keys |
| Only safety is checked, after more than f lost disks | For the rest of the run | Until that group's honest members are sound again |
| A merge may replace a record with a lower one | In any merge, if the record's credential was lost | Not in a lost disk's first merge, which brings the credentials back |

The third first had no clause for changes. Seed 865 then failed, since a liar that had gained keys kept taking new incarnations. A real operator would list another server, as the manual says.

With these, 2,000 plain seeds and 800 rotating ones found no fault of the product.

## Two seeds that failed `Liveness`

Seed 91002043 was the check's own fault. The calm gave a full disk its room back, and demanded a write 28 ms later. A replica tries a failed commit again every 200 ms, and refuses writes until then. The calm now
demands that retry first, which must come.

Rotating seed 92002441 is [the wait that a late carry causes](bug-key-appears-after-its-rotation.md#what-is-left). One member was dead and another held the carry. That seed's replicas have room for one proposal, so the carry also blocked another key's update.
