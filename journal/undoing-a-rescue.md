# Undoing a rescue

## The problem

After ten seconds of read errors at a start, a *rescue* replaces a file by a copy with zeros for its bad pages. If a group's shared storage failed on the same keys, every member became `lost`, and stayed so after the errors had passed.
`status` advised a salvage, which [lost keys](bugs/salvage-loses-what-the-disk-reads-again.md) whose bytes were intact. No wait tells a dead sector from one that will work tomorrow, so the decision has to be one that can be taken back.

## The options

Only the last was built. The others fell by reading.

| Option | Verdict |
|---|---|
| Rescue only once the peers show that the group can spare the member | The current map is in the store that can't be read. A group that has rebooted needs every member, and a bad sector in a summary would stop healing by itself |
| [Put the pages back](unfinished-fixes-of-the-store.md) | By then the newest segment has been cut and appended to, and the others may have been compacted |
| Read the kept files, and commit their records anew | It can't tell a lost record from one that was erased, so deleted keys return. The notes in a lost page stay lost |
| **Keep the whole store as it was, by hard links, and return to it** | The ordinary recovery then decides what is current, and the protocol already has the case |

That case is a server which starts on the wrong directory. A lost replica takes only provisional incarnations, and leaves the marker's commit as it was, so that its real disk counts as merely unproven when it returns. The simulator's slips test that on most of a group.
So the protocol has not changed, and a group whose errors pass comes back with no override.

## What keeps it safe

- **The way back ends before the replica can vote.** The disk thread deletes `format.undo`, and syncs, before any commit whose marker is not `Lost`.
- **No kept file changes.** Recovery copies the newest segment, and any whose summary it will write, before it touches them. So does the save of a bitmap. Compaction already neither reuses nor punches a file with two names.
  I first thought that a sealed segment needed no copy. But a rescued store checks every record, and would write a rotten one out of a shared summary, which then came back with no damage flag.
- **A return can be killed anywhere.** `format.undo` is renamed first, and the next open repeats the rest.
- **A copy of a store keeps no way back,** since its old files would pass for the server's own once it had been adopted.

I had planned to delete the marker at a return. That was needless, and would have thrown away the evidence of a disk that was old before the errors began.

## Cost, and what is left

A healthy store pays one `stat` at its start. A rescue copies one more segment. Until the merge ends, compaction frees no file that the store had, and a thread spends up to a fifth of its time on the bad page.

- A disk that a merge fills gives the kept files up, since a member with a real bad sector must still be able to rebuild. One that is full at the start [waits for space](bugs/salvage-loses-what-the-disk-reads-again.md#full-disks).
- A member returns only once all of its pages can be read, so one that also has a real bad sector stays lost.
- A salvage that is given while the errors last loses what can't be read, as it says.
