# A distant newcomer's copy does not catch up with steady writes

This bug is open. A model that [ran the black-box checks](checks-after-the-switch.md) found it with a tester's script, which is not in this repository. It needs no liar and no fault.

Four servers have round trips of 60 ms between them, and a gateway makes 8,000 `INCR`s a second on 160,000 keys. `cluster apply` then adds a second group.
After 100 s the newcomers are still copying, and their estimates are minutes to hours. That happened in all three runs, on six busy cores.

| Build | Round trip | Result |
|---|---|---|
| The old core, beside a run of the new | 60 ms | Four changes ended in 131 s |
| 6c6e47a8 | None added | Four changes ended in 129 s |
| 6c6e47a8 | 60 ms | The first did not end in 100 s |
| The same, with fetches of 512 keys and 1 MiB in place of 128 keys and 128 KiB | 60 ms | The first did not end in 100 s |

So round trips limit it, and the size of a fetch alone does not. A session has one request under way. `Follower::next_request` gives that to missed batches, receipts and lookups before a listing,
and `may_list` holds back a listing that brings news while any fresh key awaits a lookup. Live writes keep supplying all of those, so the listing probably starves.
