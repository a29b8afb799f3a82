# Lists without a limit

## The problem

A list was one record. An append to 40,000 lines sent 900 kB to ten replicas and took 44 to 59 ms, and at 1 MiB it was refused. The manual's history chained pages by hand.
The aim was a million elements, an append for at most twice a `SET`, and any 20 neighbours in two rounds. Payments to one merchant must still merge, and no page may outlive its list.

## Pages never change

Only the last row was built.

| Option | Verdict |
|---|---|
| Pages that are rewritten in place, with a count of spills in the head and in each page. This was the design | Each page that a command reads is then a key of its transaction, and its name depends on the head. On a hot list the head has moved by the time that those keys are locked |
| A head that lists its pages, or a tree | A million elements make a head of 200 kB, or a third round |
| Spills in the background | They change the key's version, so a `WATCH` fails with no writer |
| Pages saved by plain puts before the head | A sweep can't tell one that is about to be used from one that was abandoned, and a late put leaks |
| **Pages that never change, under names that are never reused** | Chosen. The head alone is the list's state, so a page needs no lock and no validation |

A *run* in the head names consecutive pages with equally many elements, so a position gives its page. A list that only grows has one run, and `LTRIM` only changes its bounds.
An edit in the middle moves its page into the head, from where it spills into a new run. Each such edit would add 62 bytes to every later append. So it also rewrites one neighbouring page on each side for each 16 parts of the head, which keeps the parts near the square root of the pages.

## Spills that merge

A command is still a pure function. If it lacks a page, or leaves a head that should spill, its run is undone and repeated with the page, or with the new pages among its transaction's keys.
That is one wrapper, which a plain call, `MULTI`, a script, a home and the library share. A run that was undone wrote nothing, so exactly once needs no new rule.

On a hot list, only one call is undone for a spill. The others go on appending, up to 128 KiB. That call then writes the pages that it planned, whatever has been appended since.

## Who frees a page

A library's put never reads what it replaces, and nobody is there when a key expires. So no command frees anything.

| Option | Verdict |
|---|---|
| A scan of the namespace | It reads two billion keys to find a few pages, and sorts their ids on a gateway's disk |
| A queue of dead pages | Blind puts and expiry add nothing to it |
| Deadlines on pages | `EXPIRE` would write them all |
| **A table of anchors** | Chosen. Each long list has an *anchor* in a numbered slot, which names its pages and the keys that may use them. A sweep walks the slots |

The transaction that writes a page or moves a head also writes the anchor. So a page that no owner uses at one instant is never used again, and anyone may delete it at any later time.
`COPY` adds an owner and shares the pages. An import builds its list under a hidden key with a deadline, and renames that, so a killed import needs no rule either.

Hidden keys are ordinary keys whose names begin with 16 bytes that only the namespace's secret gives. A space of their own would have gone through every layer of the transactions.

## Wrong guesses

- **That the client's executor runs whatever it is sent.** No task had ever started another, and the loop that polls tasks swallowed the wake-up. A gateway hid that, since its sweep sends a job every second. The library's tests hung.
- **That every read of a key goes through its lane's get.** Reads also ride on an `MGET`'s second pass, which has no pages. The comparison with Valkey found it. It was an error and no wrong answer, because a cell with no pages refuses.
- **That a fixed tolerance keeps runs few.** One element of 60 kB among 300 of 20 bytes begins two runs. The tolerance now grows with the head, and 100,000 such pushes make fewer than 120 runs.
