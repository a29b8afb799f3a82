# Bringing the get toward its floor

A get cost 14 to 20 µs of CPU over all processes, against 4.9 for a prototype with the same cryptography. With no liars, the replicas' index took
2.4 µs of 13.6, reading the value 3.7, the client's thread 3.8, and the caller's thread 2.0.

The figures here are CPU µs an operation, from `quorate-lab bench` through the library: ten replicas, a million keys of 300 B and 8,192 in flight.
They come from a busy machine and a build without LTO. Each comparison alternates its variants against one running cluster, and gaps under
about 5% are noise. [sealing.md](sealing.md) has the change of cipher library.

## A large lookup asks only 2f+1

Every member looked up every key, though 2f+1 fingerprints settle it. A lookup of 256 keys or more now asks the best 2f+1 first.

| Workload | Liars | Ask all | Ask 2f+1 |
|---|---|---|---|
| Gets | None | 14.1, 14.4 | 12.5, 12.6 |
| Gets | Three, `mixed` | 14.8, 14.4 | 13.1, 15.0 |
| Five to one, uniform | None | 30.8, 29.6 | 30.1, 29.6 |

Requests shrank from 160 to 115 B a get, and replies from 636 to 568 B. The gain in the mix is within the noise, since puts dominate it.

- **A key on which any of the 2f+1 differs needs a second round**, where ten answers would have outvoted the odd one. Such a key costs
  an estimated 40 µs, and the saving is 1.6 µs a key. So the client compares the best members' columns in every large lookup, and asks all
  while more than one key in 64 differs. On Zipf keys with puts it therefore asks all.
- **A member that fails is replaced in the batch.** The same lookup goes to another member with the failed one's share of the values. Before, a
  silent member's share went on as about 150 single reads.
- **Small lookups still ask all.** The window opens when a quorum has answered, so with 2f+1 asked, a member that stalls would hold up the next
  batch too. Under light load that matters more than the CPU.
- Giving each key to seven of the ten would spread the work evenly. It was turned down on paper: one silent liar would delay 70% of every batch.

The first version waited for ever for one of the best whose answers had stopped counting. Half of the simulator's seeds now treat every lookup as
large, and 8 of 2,000 found that.

## Fewer keys count as contended

A client reads a contended key alone, and asks all ten for the whole record ([hot-keys.md](hot-keys.md)). A key became contended for 250 ms after one race. On Zipf keys at full
load many keys race that often, though few do in any one batch. The table is for five gets to one put, with no liars.

| A key becomes contended | CPU µs | Replies, B an operation | Reads of three rounds or more |
|---|---|---|---|
| After any race, as before | 32.1, 29.4 | 912 | 0.08% |
| **After a race that took three rounds. Any race then keeps it so** | 31.0, 29.6 | 832 | 0.13% |
| After a race that took three rounds, each time anew | 29.8, 28.4 | 809 | 0.23% |
| Never | 30.8, 24.4 | 774 | 0.24% |

Only the bytes are clear of the noise. The second row keeps a hot key's reads to two rounds after the first, which the last two don't.

## Gets end in the order in which they began

A lookup sorts its keys by the member that gives the value, and used to settle them in that order. Each end then missed the cache in the table of
jobs, in the channel to the caller, and in the caller's own tasks. The caller's next operations took the freed slots in that order, so
the disorder lasted. Settling in the order of arrival keeps all of those sequential.

| Order | Clients' µs | Replicas' µs in the same runs, which measure the noise |
|---|---|---|
| By member | 7.5, 7.0, 6.5 | 7.3, 7.0, 6.3 |
| By arrival | 6.3, 5.7, 6.8 | 7.0, 6.4, 7.2 |

That is about 0.7 µs. Decoding each column of ids or fingerprints with one copy saves about 0.1 µs more, by the profile.

Three things gained nothing that showed: the `oneshot` crate in place of `futures-channel`, having mimalloc never give memory back, and turning off
its huge pages.

## A cache of values in the replica

Reading a value from the page cache took 3.4 of the remaining 12 µs. Most of that is cache misses in the kernel's tree of pages, one value after another, and
a program can't prefetch them. A mapped file would avoid the call, but a cold page would then block the replica's loop.

A replica now keeps small values in a ring of 64 MiB, under their fingerprints. A lookup has the fingerprint at hand, and it covers the key and the
version, so a write needs to invalidate nothing. Each member gives the values of a seventh of the keys, so a group caches about a million
values of 300 B. Once the ring is full, a value gets in only at its second miss.

| Replicas' µs, in consecutive runs of 3 s with no liars | Gets, uniform | Five to one, Zipf |
|---|---|---|
| No cache | 6.9, 6.5, 6.0, 6.6 | 16.6, 15.9 |
| 64 MiB, which just holds the million keys | 8.1, 5.4, 4.3, 3.9 | 13.9, 15.2 |
| 2 MiB, so that the keys are 30 times too many | 6.9, 7.0, 6.9, 6.4 | 16.5, 17.2 |

Each row had a cluster of its own, so the noise is larger than in the other tables.

- **The gain of 2.6 µs belongs to the keys that fit.** A uniform load on 500 million keys gains nothing, and pays perhaps 0.2 µs for the misses. With
  a cache as small as the third row's, the Zipf mix gained nothing either, since its most popular keys are also rewritten most.
- **Filling it costs.** The first run was slower than with no cache, and 0.3% of its reads took a second round. The likely cause is that
  a fresh huge page takes 5 ms on this machine.
- A value is checked against the index again before it is cached, since a commit may replace the record between the two reads.

## Gets that race with puts

Five gets to one put cost about 5 µs more on Zipf keys than on uniform ones. Replies were 400 B an operation longer, because all ten members sent the
whole record of each fresh or contended key. Those are meant to keep a racing read to two rounds. Four changes were built behind
switches, and compared in alternating runs of 2 s:

- *No contended keys:* no key is read alone from all members.
- *f+1 volunteer:* only the member that gives a key's value, and the f before it, send its fresh record.
- *One volunteers:* only the member that gives the value does.
- *Retry:* a key on which the members differ first joins the next lookup, once. A hot key is in that anyway.

| Variant | µs, no liars | µs, three liars | Replies in B, no liars | Reads of three rounds or more, no liars | A get's p99 in ms, all four runs |
|---|---|---|---|---|---|
| None | 29.9, 30.1 | 33.8, 27.8 | 890 | 0.2% | 87 to 107 |
| No contended keys | 28.1, 27.8 | 30.4, 28.7 | 820 | 0.3% | 79 to 99 |
| f+1 volunteer | 29.0, 30.0 | 32.7, 30.2 | 780 | 0.2% | 83 to 96 |
| **Both** | 27.2, 24.8 | 28.7, 26.0 | 610 | 0.7% | 71 to 78 |
| No contended keys, and one volunteers | 25.9, 25.3 | 28.6, 28.5 | 520 | 1.8% | 82 to 97 |
| Retry | 26.2, 26.8 | 31.8, 25.9 | 830 | Not counted | 86 to 97 |
| All of the last two rows | 25.5, 22.0 | 32.3, 25.5 | 480 | Not counted | 78 to 110 |

Fewer volunteers gain nothing alone, since the third rounds that they cause make more keys contended. Together the two save about 12%, and have the best
tail. The last row is cheaper still without liars, but not with them, and it gives every read of the hottest keys one more round. The switches were not committed.

Both changes apply only to a batch of 128 reads or more. A lightly loaded client's racing reads still take two rounds.

Not tried: saving only one of a client's concurrent puts of a key. An estimated fifth of a batch's puts are such repeats, but each put is promised
a certificate of its own.
