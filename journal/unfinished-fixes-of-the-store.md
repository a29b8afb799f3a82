# Unfinished fixes of the store

[One patch](../experiments/store/parity-and-rescues.patch) has these attempts, with their tests and journal entries. It applies to 39ea8711, and the store's tests passed with it.
Only its [fix for Btrfs](bugs/reserve-fails-on-xfs-and-btrfs.md#a-replica-exited-on-a-full-btrfs-disk) was applied. The rest adds a stored file and a thread that no tester has tried, and a wider run on real processes timed out with no result.

| Bug | Attempt | Result |
|---|---|---|
| Newest commits | A file of parity mends any one page of the newest segment | It works. Several bad pages, the last second before a crash, and a bad open top in a sealed segment still cost the disk |
| A6 | A restart takes back pages whose errors have passed | It works, unless the disk already counts as lost |
| An exit on a full Btrfs disk | A cut that finds no space draws on the reserve | It works with injected errors. The real cause is unproven |
| D3 | A merge's rule was relaxed | A member voted without a saved write, so that was taken out. Only a write that no holder can read holds up a merge, and a put ends the wait |
| Full 0.1.0 disks | The reserve was scaled | It gained nothing on real disks of 0.1.0 |

## Why the first two stay out

A second reading, by a model, found no error in either, and ran neither. Both bugs cost a merge on up to f members, and stop the group on more. Both fixes write into segments at a start, so a mistake in one could let a replica vote with wrong data and no damage flag.

- **The parity** is an unsynced file that every start would use to rewrite a page. It must stay right when a snapshot, a copy or a salvage pairs it with another state of its segment, and no run on real processes has shown that.
  Its thread also reads back what is written on every healthy disk, and its file grows outside the reserve's accounts.
- **Taking pages back** brings back records that the store has run without. It judges from the copy's bytes that none was given up, and a record that was given up must never return.
  Every start would also read each kept file again, and a bad sector can take seconds to fail. A6 would stay open, since a disk that already counts as lost gains nothing.
