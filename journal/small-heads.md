# Appends that cost what they add

## The problem

The manual's payment sent 203 to 239 kB to add two lines of 83 bytes, where a five-key transfer sent 45. A write sends a key's whole value to ten members, and a transaction writes each key twice.
So each byte of a [head](long-lists.md) costs 20 on the wire, and heads were large for three reasons:

- A list of up to 8 KiB had no pages, and that is most customers' history.
- A long list's head held between a quarter of a page of 2 KiB and a page and a quarter.
- A key rested for eight times as long as its last spill had taken. Under load that was seconds, so a busy merchant's head stayed near 32 KiB. That rule is for updates, which a spill holds up. A transaction's spill only adds keys to its attempt.

## The size of a page

With n lines to a page, an append rewrites n/2 lines, and pays for 1/n of a spill. A spill is two more keys, the page and the anchor, and one more run. So the best n is the square root of their ratio, and the optimum is flat.

These ran at the same time on the same four cores of a crowded machine, in the quick profile, with no liars. They had 2,000 customers and a warm-up of 8 s, so that heads had reached their steady sizes.

| Page, and the longest short list | kB a payment | Payments a CPU-second |
|---|---|---|
| **1,024 and 2,048 B** | 75 | 691 |
| 768 and 1,536 B | 69 | 691 |
| 512 and 1,024 B | 68 | 677 |

The largest was chosen, since the others gain no CPU and cost index memory and gets. A page takes 50 B of each server's memory, and counts 256 B more towards a quota. A payment now adds 1.17 keys, where it added 1.08.

A run keeps its number of elements to a page unless that is half as much again as the ideal. So the lists of 0.4.1 begin a new run at their next spill.
An end keeps its last element, so that `LINDEX key -1` needs no page. [The ledger](../docs/wallet.md#a-cheaper-payment-with-holds-and-refunds) reads a balance that way.

## A run that spills

Only a head names its next page, so a run finds out too late which keys it needs. It is put off, and one payment in seven now is.
Such a run stayed in its merged attempt as a reader, so its five keys were locked and tidied for nothing. It now *withdraws* after the first round, and its next run passes the calls that wait for admission.
A lone payment that spills takes four rounds.

| Option | Verdict |
|---|---|
| Spill after the reply | The key's version changes, so the caller's own next `WATCH` can fail |
| Add the page to the running attempt | Every merged attempt has a member that spills, so all would take four rounds |
| Remember which lists are one line from a spill, and declare their pages at once | Not built. It would spare the merchants' reruns, an estimated 2% of a payment. A customer seldom comes back to the same gateway in time |
| Reserve pages in the anchor, so that most spills leave it alone | Not built. It would save a key in each spill, an estimated 3% and 1.3 kB. The head would need a claim that pops, copies and restores all end |
| Merge small pages as they age | Not built. Each level writes every line twice more, and deletes a key for each page. That costs more than a spill does, to save 4 B of memory a line |
| Compress a head | Lines repeat over half of their bytes. But a payer chooses part of a merchant's lines, and servers see sizes |

## The script's path

A payment's own path, from the parsed command to the changes that it hands the attempt, was about a quarter of a gateway's CPU. These are shares of a gateway's samples, from one profile each.

| Part | Before | After | What changed |
|---|---|---|---|
| All of a run | 16.8% | 12.2% | The rows below. A call shares one list of its keys, and a run builds no table of them |
| Lua, with its commands | 11.3% | 8.0% | Scripts stay loaded. Short words share a buffer. `cjson` escapes in place. Small values need no protected call, which in Lua 5.1 allocates two closures |
| The pager | 2.0% | 1.7% | A head is opened in place, where Borsh copied it a byte at a time |

Values are still copied three times before a run. With heads of under 1 KiB, all the copying of a run is 0.6% of the gateway.

## What it gains

Each pair ran once, at the same time on the same four cores, in the quick profile. The machine's load was 65 to 100, so read only ratios.

| Payments to Zipf merchants | A CPU-second, before | After | kB, before | After |
|---|---|---|---|---|
| No liars and 256 callers, with this and the deltas of intents | 487 | 585 | 203 | 72 |
| Three `mixed` liars and 128 callers, with pacing and the cheaper writes of 0.5.0 too | 186 | 353 | 223 | 81 |

The first row was 555 and 74 kB with 2,000 customers, whose heads reach their steady sizes. So the preload hardly flatters it. Four groups overloaded those cores under both builds, and gave no usable figure.

The ledger is another recipe, so its gain is no gain of the product's. Beside the five-key payment, on one build and with three liars, it made 339 payments a CPU-second against 270, and sent 69 kB against 88.

## What it costs elsewhere

One gateway, lines of 80 B, and both builds at the same time. Each cell is the CPU of all processes in µs, from one run of 4 s. The new build has some other changes of 0.5.0 too.

| Load | Before | After |
|---|---|---|
| 200 callers push to their own lists, in three runs | 482, 642, 556 | 486, 522, 491 |
| They read their last 20 lines | 182 | 183 |
| 500 push to one list | 217 | 214 |
| 100 pop from it | 796 | 918 |

A list of 2 to 8 KiB now has an anchor and pages. So writing it whole is a transaction, reading it whole takes a second round, and a sweep, an export and a stream of changes have more keys to get.

## Wrong guesses

- **That bytes were half of a payment's CPU.** Cutting them to a third gained a fifth with no liars. The rest is paid for each write and batch, and spills add writes.
- **That reading ahead did not depend on the size of a page.** A walk that came to a page in its middle took that page for its own neighbour, and read nothing ahead. The test's stride had happened to divide the old size.
- **That a flag could say that a run withdraws.** A run with no keys set it and met no attempt, so the next run withdrew and was answered as done. Four tests failed. The run's value now says it.

## What stands between this and the floor

A small key costs about 6 kB in a transaction, so five cost 30. The two heads cost 25 kB, and spills 8. A head could be written once if tidying kept an intent's ciphertext, and that is the only large part left.
