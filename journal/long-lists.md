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

On a hot list, only one call is undone for a spill. The others go on appending, up to 128 KiB. That call then writes the pages that it planned, whatever has been appended since. Past that size [they wait for it](bugs/crowd-stops-a-list.md).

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
- **That a hot list should spill whenever a page is full.** With 50 writers it then spent most of its time in spills. A key now rests for eight times as long as its last spill took, unless its head passes 32 KiB. In single runs on a busy machine, that took those writers from 1,571 to 2,254 appends a second.
- **That a spill needs no flow control of its own.** The gateway paces a push as an update. A pipeline that made 1,000 lists long at once took 2 s, and over a hundred failed. A client now makes 64 spills at once by choice, and it takes 0.4 s.
- **That a spill can't fail a command that would have worked.** In a full namespace it refused the `LTRIM` that would have made room. Such a call now goes on without it.

## Cost

These ran on two cores of a busy machine, with ten replicas of which three lied. The list has a million elements, and both commands go to one key. Each cell is the range of three runs, and its CPU is that of all processes.

| Bytes | Callers | `SET`, ms | `RPUSH`, ms | `SET`, CPU ms | `RPUSH`, CPU ms |
|---|---|---|---|---|---|
| 20 | 1 | 4.5 to 6.8 | 5.8 to 8.2 | 5.8 to 6.7 | 8.2 to 9.8 |
| 300 | 1 | 4.6 to 5.2 | 7.3 to 7.7 | 5.8 to 6.3 | 9.5 to 11 |
| 20 | 50 | 0.15 to 0.23 | 0.30 to 0.50 | 0.19 to 0.23 | 0.48 to 0.51 |
| 300 | 50 | 0.17 to 0.22 | 0.54 to 0.68 | 0.23 to 0.27 | 0.88 to 0.94 |

So a lone append meets the aim, and a crowd's does not. Fifty merged `SET`s store one value, and fifty appends store all of theirs.

With 200 callers paying one merchant through one or two gateways, the manual's script made 823 to 1,149 payments a second in four runs. Its earlier form, with pages of its own, made 999 to 1,024, and its slowest payment took 0.4 s against 0.7.
With no history it made 1,074 to 1,454, but for 560 with timeouts in the cluster's first seconds.

With four replicas, a million elements of 20 bytes were exported in 0.7 s and imported in 2 s, in 250 MB. `COPY` took 10 ms, a search of all 0.2 s, and an `LREM` of 1,000 scattered elements 0.8 s. One of 100,000 was refused at the gateway's timeout.

## What was checked

Random commands on paged and unpaged lists agree, with sweeps in between. tests/redis-clients compares about 5,000 replies on long lists with Valkey's. The lab's `exactly_once` spills under kills and a liar, and then finds no page left.
The six mutants of `lists.toml` are caught. The simulator has no lists.

## What is left

- Nothing keeps a page between calls, so each of a burst of the library's pops fetches the same one. A cache would have to be dropped at a restore, which can make a name be used again.
- Exports, imports and backups hold one whole list in memory.
- Restoring only some groups can part a head from its anchor or its pages, like any transaction. The list then answers `DAMAGED`, or leaks pages. [Editions](bugs/restored-list-shows-its-copys-elements.md) keep it from showing a copy's elements.

## What each command costs

| Command | What it costs on a long list |
|---|---|
| `LPUSH`, `RPUSH` | An update of the head. The push that fills a page is a transaction |
| `LINDEX`, `LRANGE` | Two rounds: one for the head, and one for up to 512 pages |
| `LPOP`, `RPOP`, `LMOVE` | A write of the head, and two more rounds for each page that they come to |
| `LLEN`, `LTRIM`, `DEL`, `EXPIRE`, `RENAME`, `COPY` | They read no page. Up to 256 copies share their pages, and further ones rewrite them |
| `LPOS`, `LINSERT`, `LREM` | They read the pages as far as they search |
| `LSET`, `LINSERT`, `LREM` | They rewrite the page that they change, and some of its neighbours. Thousands of such edits make the head some KiB larger, and every command slower |
