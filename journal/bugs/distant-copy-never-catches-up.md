# A distant newcomer's copy does not catch up with steady writes

This bug is open. A model that [ran the black-box checks](../checks-after-the-switch.md) found it with a tester's script, which is not in this repository. It needs no liar and no fault.

Four servers have round trips of 60 ms between them, and a gateway makes 8,000 `INCR`s a second on 160,000 keys. `cluster apply` then adds a second group.
After 100 s the newcomers are still copying, and their estimates are minutes to hours. That happened in all three runs, on six busy cores.

| Build | Round trip | Result |
|---|---|---|
| The old core, beside a run of the new | 60 ms | Four changes ended in 131 s |
| 6c6e47a8 | None added | Four changes ended in 129 s |
| 6c6e47a8 | 60 ms | The first did not end in 100 s |
| The same, with fetches of 512 keys and 1 MiB in place of 128 keys and 128 KiB | 60 ms | The first did not end in 100 s |
| 6c6e47a8, with every other request of a session given to its listing | 60 ms | The first did not end in 100 s |
| Both of those changes, and listings that do not wait for fresh keys | 60 ms | The first did not end in 100 s |
| A later commit, with lookups and fetches of 1,024 keys, replies of 512 KiB and listed pages of 2,048 | 60 ms | The first had not ended 70 s after the script began, in one run on a busy machine |

So round trips limit it, and the size of a fetch alone does not. A session has one request under way. `Follower::next_request` gives that to missed batches, receipts and lookups before a listing,
and `may_list` holds back a listing that brings news while any fresh key awaits a lookup. Live writes keep supplying all of those, so the guess was that the listing starves. But giving it more turns did not help, and none of those changes was kept.

Reading the code suggests why larger requests don't help. None of this has been measured.

- A listing has no fixed end. `Feed::list` goes on to the end of the peer's log, which each live write extends.
- Until a listing ends, `Peer::count_receipts` drops the receipts of batches that the replica lacks. Each such write then costs a listed entry, a lookup at every peer and a fetch.
- `Session::cover` is probably not the cause. It compares the ceiling with which the listing ended, and hints from receipts never block a merge.

Ending the copying phase earlier is no fix. `Passes::regroup` starts every session over at the switch, so whatever was not copied would be fetched while the moving keys are paused.
The next thing to try is to fetch missed batches during a listing too, without holding back its pages. Live writes would then be no news to the listing, whose pages grow in that case.
