# What a client spends, and what it makes the servers spend

## The problem

The wallet mix cost far more than its gets and writes on uniform keys add up to, and sent over twice the model's bytes. A client also spent more on a get than all ten servers.

The figures here are from four cores of a busy machine, a build without LTO, ten replicas, two gateways or library processes, and 100,000 or 200,000 keys of 300 B. Runs took 3 to 5 s, and no answer was wrong.
Runs that follow each other differ by 10%, and by 25% beside `mixed` liars. Two clusters that run at once, on two cores each, differ by about 3%.

## What hot keys add

A temporary counter in the client gave the bytes of each kind of message. These are for each of the client's operations, with 1,000 unpipelined connections and three liars.

| Bytes | Before | With second looks, and fewer watches and volunteers |
|---|---|---|
| Signed batches | 679 | 691 |
| Lookups and their replies | 860 | 792 |
| Certificates that members pass on | 622 | 78 |
| Tops shown to single reads | 168 | 17 |
| Votes that writers forward | 100 | 28 |
| Verdicts on queued prepares | 98 | 100 |

A few reads in a hundred found the members split by a write. Each asked all ten to read and to watch the key, and got up to twenty copies of a certificate of 1.8 kB, of which it checked seven signatures one by one.
A watch also made its member fetch the votes of every write of that key for the next second. So nearly every batch's votes went to all ten.

## Reads that race with writes

Each change ran alone three times, unpipelined and with no liars. CPU is that of all processes divided by the load generator's in the same run, which cancels the machine's drift.

| Change | CPU | Bytes an operation |
|---|---|---|
| None | 7.20, 7.20, 7.38 | 3,220 to 3,280 |
| A busy client gives a split key a second look in its next lookup, and reads no key alone as contended | 6.80, 6.82, 7.02 | 2,460 to 2,480 |
| No member volunteers a fresh value to a busy client | 7.31, 7.31, 7.36 | 3,150 to 3,270 |
| A call's first watch goes to f+1 members | 7.22, 7.23, 7.43 | 3,190 to 3,290 |
| A member fetches votes only while somebody watches | 7.22, 7.30, 7.34 | 3,260 to 3,350 |
| Certificates are checked as a batch, and each vote only once | 7.22, 7.25, 7.32 | 3,190 to 3,410 |
| **All five** | 6.64, 6.79, 6.93 | 2,120 to 2,140 |

Only the first gains anything alone. The others take another 340 B once it has made single reads rare. The profile of an earlier build had shown the curve at 12% of the client, which was a wrong guide here.

- **Three further looks** in place of one halved the reads that go on alone, for an estimated 2%. That was turned down, since a get of a key that keeps changing must end in three rounds. For the same reason a key that leaves after its second look asks f+1 members for its value.
- **Asking only 2f+1 in the mix,** now that a split is cheap, changed nothing beside liars, since lookups fell back to all ten. Without liars it asked a third fewer keys on unpipelined connections. It was left as it is.

64 separate clients kept changing one key beside three liars, while another read it 1,000 times a second.

| Reads that took | One round | Two | Three | More |
|---|---|---|---|---|
| Beside puts, before | 741 | 202 | 6 | 0 |
| Beside puts | 824 | 406 | 9 | 0 |
| Beside increments, before | 1,643 | 1,225 | 90 | 11 |
| Beside increments | 1,800 | 1,321 | 100 | 7 |

So the p99 is at most three rounds. A busy reader of that key and 15 others took more in 2 of about 450 reads of it. A crowd is worse than before: beside bursts of 1,000 clients on the same four cores, 9 and 18 reads took over three rounds where 0 and 3 had,
and their p99 was 127 and 83 ms where it had been 99 and 57. That is one run of each. Votes are now fetched only after a watch has come, which may also cost a hot key's get a round trip from afar. That was not measured.

A second look costs a round trip. So the farther the members are, the more keys a lookup needs to count as busy: eight at least, one for each 250 µs, and 128 at most.

The second look and the first watch are in the product. The other three changes gained nothing alone, and are only in `experiments/tuning-after-0.4.0.patch`.

## Popular values

A busy client could keep the writes of popular keys, and give one byte of each one's fingerprint in its lookup, so that the member leaves out a value that matches. That is in the same patch.

| µs an operation, in clusters that ran at once | Without | With | Bytes |
|---|---|---|---|
| Wallet mix, pipelined | 36.8, 38.9, 41.4, 34.0, 39.1, 41.1 | 34.9, 37.1, 38.3, 34.7, 37.3, 40.6 | 1,820 to 1,640 |
| Uniform gets of 200,000 keys | 11.4, 9.7, 11.4, 10.0 | 11.8, 10.1, 12.2, 10.2 | 760 to 717 |

It gains 4% on skewed keys, and costs 4% on uniform ones, so it was left out.

## The client's own work

These were measured on 0.4.0.

| Change | Without | With |
|---|---|---|
| Prefetching the calls that are about to hear news or move on. The client's µs a put | 26.3, 25.8, 24.1, 24.0 | 24.4, 24.4, 22.0, 23.7 |
| Prefetching a lookup's cells and cached writes. The client's µs a get | 6.8, 6.9, 7.3, 7.2 | 6.5, 6.5, 7.0, 6.9 |
| A batch names a shared ballot once. The client's bytes a put | 4,912 | 4,630 |
| RustCrypto's CMAC over AWS-LC's AES, in place of AWS-LC's CMAC. Key derivation's share of the client's profile under gets | 11.4% | 6.9% |

Together with the cache's cost, a uniform get is no cheaper than it was: 6.2 to 6.9 µs in the client before, and 6.2 to 7.0 after. A call also compares a value with those that it has before it hashes it, and a submission reads one clock in place of two. Neither was measured alone.

The same CMAC over RustCrypto's AES lost, since that copies its round keys into wide registers for every block.

## What stands in the way

- **Batches.** A fit of the pipelined and unpipelined runs gives each departure about 5.5 ms at the ten servers, whatever it carries. That was over half of their CPU in the mix, and is a matter for flow control.
- **A get's cryptography** is about 30% of the client's 6.5 µs, and the load generator about a quarter. No other function is above 2.5%.
- **Bytes.** Ten copies of each write and the Redis hop alone take about 950 of the mix's 1,640 B.

| Not built | Why |
|---|---|
| Keyed fingerprints of 8 B | By arithmetic they save 5% of the mix's bytes and 16% of a get's, and add a keyed hash at each member. A key's fingerprint would then be known only from its value, which a blind put does not fetch |
| A `SET` that reads no value | It needs the cutoffs in the old plaintext's annotation. A flag that says there are none would change the stored format |
| A promise's value from only f+1 members | It would save about 50 B an operation, but a slow one of those would cost a hot key's writer a round in its turn |
