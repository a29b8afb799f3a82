# Testing the limits, and what their fixes cost

Six testers, all models that wrote none of the code, tried the real programs. The machine was overloaded throughout, so none of their timings counts.

## Before the fixes: 299043c9

Each had an hour at most.

| Part | Records | Finds |
|---|---|---|
| The speed work | 38 runs under faults, some at f = 3 with three liars. No write was lost or doubled, and no read was stale or torn | [An `MGET` stored its missing keys](bugs/mget-stores-its-missing-keys.md), and a transaction found a key expired before its own `PTTL` said so |
| Clients at the limits | 18,000 commands on values of up to 1 MiB matched Valkey. That checker met no planted fault | [A long name](bugs/long-name-holds-every-key.md), deletes behind refused reads, [Celery's largest job](bugs/recipe-loses-a-job-of-nearly-1-mib.md), [mixed sizes](bugs/large-elements-give-small-ones-a-page-each.md), [wide pushes](bugs/lists-that-spill-together-pass-the-limit.md), and two at restarts in place |
| The core and the tools | Six runs of five minutes with changes, rotations and lost disks, and about 30 restores and salvages. None lost a write | A change that waited for room for good, and [three restores that could not end](bugs/resumed-overwrite-makes-no-room.md) |

## On the fixes

Each had about half an hour. **Eight of their first eleven finds were regressions by the fixes,** and a second reader found a ninth.

| Part | Regressions | Gaps |
|---|---|---|
| The gateway, scripts and lists, on dd628905 | A restart cut a slow reader's popped jobs. The byte that shows a close hid it from older redis-py. Scripts on many long lists timed out, and others failed by keys that a scout had guessed | A delete behind a script that calls a missing command, and wide pushes that are refused later |
| The store and the tools, on dd628905 | A resumed overwrite wrote its lists again | A killed `reopen` was not recorded |
| The engine and homes, on 2f81a2d8 | Pipelines that write keys which expire failed ten times as often. [A script stayed out of waves](bugs/slow-flag-outlives-its-run.md), and [`PTTL` passed a lifetime](bugs/pttl-passes-its-lifetime.md) | |

The scouts were [taken out again](scouting-scripts.md), which reopens two bugs of scripts, and [wide pushes](bugs/lists-that-spill-together-pass-the-limit.md) stay open. No tester has tried the fixes of the other finds.

## What the fixes cost together

Both commits were release builds with default settings, on eight cores of a quiet machine, at f = 3 with three `mixed` liars. They took turns, 299043c9 first, and no run was dropped. No call failed.

```sh
CORES=0-7 ORDERED=1 KEYS=200000 SETTLE=3 DURATION=5 \
    LOADS="set put get wallet wallet-unpipelined transfer merchant payment" bench/main-job
```

| Operations a CPU-second | 299043c9 | 2f81a2d8 | Ratio of the medians |
|---|---|---|---|
| `SET` | 6,974; 7,369; 7,069 | 7,881; 7,467; 6,574 | 1.06 |
| Put, library | 16,634; 14,437; 15,978 | 17,854; 15,045; 13,563 | 0.94 |
| Get | 83,350; 74,323; 78,968 | 73,648; 82,984; 62,568 | 0.93 |
| Wallet mix | 27,371; 28,961; 32,011 | 32,748; 31,035; 27,286 | 1.07 |
| Wallet mix, unpipelined | 12,421; 13,219; 14,922 | 16,207; 12,914; 10,647 | 0.98 |
| Transfer | 1,519; 1,677; 1,521 | 1,612; 1,587; 1,417 | 1.04 |
| Merchant | 1,415; 1,844; 1,755 | 1,841; 2,100; 1,563 | 1.05 |
| Payment | 923; 1,080; 853 | 1,065; 1,064; 857 | 1.15 |

The cores waited 10 s for their host in the third run of 2f81a2d8, which has its lowest figures, and under 1 s in the others. Each pair of ranges overlaps, so this shows neither a gain nor a loss, and it could hide one of a tenth.

## The stages of the promises

These ran beside the whole test suite or several builds, while the host took up to 55% of the machine. No stage found a loss or a wrong answer, but the whole of tests/promises/run has not passed.

| Stage | Result |
|---|---|
| `drops`, on 299043c9 | Passed |
| `damage`, `unknown-outcomes`, `abandoned-updates` and `deep-pipelines`, on 2f81a2d8 | Passed |
| `hot-keys`, `any-command` and `pipelines`, on 28925e03 | Passed |
| `quotas` | Failed twice with "the quota is open". It fills the namespace for a fixed time, and had stored only 767 keys in the first run. 0.5.0 failed two of two runs in that way, with 781 and 786 keys, and four runs with 788 or more passed. So the stage should fill until the quota refuses |
| `storm` and `power-cuts` | Ran out of their 90 s. In `storm` a rotation was at 77%, and gained a point each second. `power-cuts` was not traced, and the disk was nearly full in one of its two runs |

## A test whose trigger changed

`a_pipelines_scripts_on_one_key_share_their_writes_and_not_their_failures` had one script fail by calling `loadstring`. Such a script could read any key, so its failure now holds back the writes behind it. The script calls `PUBLISH` instead, and the verdict is the same. No second reader has seen that.
