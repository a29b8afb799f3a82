# Overwriting in little room

## The problem

`restore --overwrite` deleted every key that differed, and then put the backup's. That [failed in a full namespace](bugs/overwrite-deletes-what-it-cannot-put-back.md), because a dead key takes at least 424 B for a grace.
A list of 30,000 elements of 100 B took 9% more room after a restore than before it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Check the room first, and refuse | Only the operator may ask for a namespace's usage, and the restore would still not be possible |
| Write the new list first, and then swap | It needs the list's room twice |
| Write larger pages | A restore's pages already have 16 KiB. A dead page costs about what a live one adds to its elements, so the sum still grows |
| Give the new pages the old names | Readers take pages with no lock, because a name is never used again |
| Keep the common start of both lists | It covers appends, but not a queue that has been popped, or an edit near the front |
| **Keep every long stretch that both have** | Chosen |

## The design

A restore first deletes the keys that the backup lacks. It then puts the changed keys that shrink, and removes from each long list what the backup's lacks. After a sweep it adds the lists' missing elements, and puts all other keys.
So the namespace first only shrinks, and then only grows.

`spooled/mend.rs` compares hashes of elements with `imara-diff`. A list of over 262,144 elements is cut into pieces where its elements' hashes say, which bounds the memory. At most 64 stretches are kept, since each adds to the head that every append writes.

## Cost

A restore reads the backup once more if any key has changed, and again if any list lacks elements. It reads a changed long list once or twice more, and writes only what is missing. It mends 32 lists at once.
A list that lacks elements is not replaced at one instant, so a restore that fails can leave it with only some of them. Before, it was absent. A list that has only grown is still mended by one transaction.
