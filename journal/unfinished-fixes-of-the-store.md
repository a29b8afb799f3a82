# Unfinished fixes of the store

[One patch](../experiments/store/parity-and-rescues.patch) has these attempts, with their tests and journal entries. It applies to 39ea8711, and the store's tests passed with it.
It was not applied, since it adds a stored file and a thread that no tester has tried, and a wider run on real processes timed out with no result.

| Bug | Attempt | Result |
|---|---|---|
| Newest commits | A file of parity mends any one page of the newest segment | It works. Several bad pages, the last second before a crash, and a bad open top in a sealed segment still cost the disk |
| A6 | A restart takes back pages whose errors have passed | It works, unless the disk already counts as lost |
| An exit on a full Btrfs disk | A cut that finds no space draws on the reserve | It works with injected errors. The real cause is unproven |
| D3 | A merge's rule was relaxed | A member voted without a saved write, so that was taken out. Only a write that no holder can read holds up a merge, and a put ends the wait |
| Full 0.1.0 disks | The reserve was scaled | It gained nothing on real disks of 0.1.0 |
