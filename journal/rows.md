# The client's rows, and what a write still costs it

## The problem

A gateway's client thread spent 17 µs on the logic of a `SET`, against the model's 1.2, and 7.5 on cryptography and TLS, against 3.4. Every payment pays that ten times, on the one thread that limits a gateway.

The profile was flat, and its tallest lines did no work: `memmove` 5.6% of the gateway, the allocator's free lists 5.5%, and comparing ids in hash tables 3.4%. Functions that only read one field, such as `is_queued`, had 0.5% each.
So the cost is misses of the cache. With 4,096 writes in flight, each is visited five times, milliseconds apart, and each visit went from its id through a hash table to four or five boxes.

Real runs here had four cores of a machine whose load was 60 to 200, a build without LTO, f = 3 and three `mixed` liars. Two builds that ran side by side differed by up to a fifth for no reason.
So most figures are shares of one profile, counts, or trials in virtual time. No answer was wrong.

## The design

| Part | What it does |
|---|---|
| Rows (`ops/writes/rows.rs`) | A key with writes under way has a numbered row, which holds its queue of operations. Lookups, batches and timers name rows by number and generation. The id table serves only a submission, its end, and messages about one key |
| Strides | News and ready rows are arrays of numbers. They are taken sixteen at a time, and each stride's rows, calls and jobs are prefetched first |
| Slabs (`protocol/slab.rs`) | They fill their lowest places first, so a batch lies in rising order, and finding a free place reads only a bitmap |
| `Saved` | A chosen write keeps a pointer to its batch's tree and votes, which are frozen when they choose it. Its certificate is built when somebody looks |
| Hosted writes | The executor keeps each write's function, and the client calls it by token. No lock, box or channel lies between them |
| Late binding | A paced client runs a busy key's functions only as their batch is signed. [Pacing](pacing.md#busy-keys) has the rule |

Each rule stayed in its function. An unopposed write and a contested one go through the same `Proposer`.

## Each change

| Change | What it gained by itself |
|---|---|
| Rows, strides, `Saved` and sealing, which landed together, with the executor's slab | The client thread's time over the connection threads' fell from 5.3 to 4.3, under `SET`s |
| A call hears of a vote's tail only once f+1 members give one | One liar's false tails had taken 4.5% of the gateway, since each made a call sort its members' claims |
| Slabs in rising order, and prefetching a lookup's jobs and values | Their misses had been 7% of the gateway under gets. Side by side it took 7.8 µs in place of 9.5, but the replicas moved as much, so no gain is shown |
| Lookups and prepares of a paced client go to 2f+1 members | Trial of the wallet mix at 17,000 a second: 0.89 to 0.81 requests a call, and 2,463 to 2,300 B |
| A column of prepares stays together, and is widened less readily | Trial of 1,024 putters: 0.31 to 0.22 requests a put, and 5,046 to 4,680 B. Release 0.4.1 has 0.55 and 5,509 |
| Nonces that share a derived key, and are drawn together | See [sealing](sealing.md#nonces-that-share-a-key) |

The client's thread now makes 11.5 allocations for an overwrite like a gateway's `SET`, and 1.1 for a get. A test holds it to 14 and 2. Release 0.4.1's gateway made 34 and 8, on all of its threads.

### Columns that fell apart

Counters in the driver showed up to 12,000 single prepares for 22,000 puts on uniform keys, where rivals explain a few hundred. Beside three liars a key needs all seven honest members.
If the liars answered first and one honest member was a little late, every key left its column, asked each missing member again, and then waited for the same late member at ten times the cost.
A column of prepares now waits 100 µs longer for each key that is still open, which is about what leaving costs, while an eighth of its keys are.

### Honest splits

Any lookup on which the best 2f+1 differed had every member asked for the next eight waits. But honest members differ whenever a lookup meets a commit of hot keys, so under the wallet's mix most lookups were wide.
Now only a member that fails, one that differs from both neighbours, or splits in over one lookup in eight call for that caution.

On four groups, with 1,000 unpipelined connections, narrow lookups rose from 38% to 90%, and lookups' requests fell by 18%. One pair of runs gave 4,714 and 5,272 calls a CPU-second, and the light wallet 3,019 and 3,070.
On one group no gain could be told from noise, and second looks rose from 11,000 to 18,000.

### Hashing in lanes

A column's values are checked together against their fingerprints, and a stride's new writes are hashed together. By the shares of two profiles, that took a `SET`'s hashing from 1.6 to about 1.1 µs. It was not timed by itself.

## What was turned down

| Idea | Why not |
|---|---|
| A boxed contest in `Proposer` | Its tallies allocate nothing until a rival comes. By count, boxing them spares five cache lines of about twenty, which are prefetched anyway, and it would rewrite the code that safety rests on |
| The call inside its row | A row would take 1.3 kB, and an overloaded client may have 131,072 that only wait |
| A `SET` that reads no old value | Every `SET` carries on the [cutoffs](given-up-writes.md) of the value that it replaces, so no flag could say that there are none. A top's age does not bound its cutoffs, since a gateway's clock may be fast. The value is read once, from one member |
| Not verifying votes, since sessions are authenticated | It is 6% of a gateway at light load on four groups. But liars could then leave a saved write with no certificate, and readers would need a writer to decide it |
| Ignoring a known liar's refusals | With narrow prepares, a liar is seldom asked. Ignoring the refusal of a write could stall it if the member was wrongly blamed |

## What still stands between it and the floor

This is one profile of a gateway under pipelined `SET`s, just after the rows landed. It took 25 µs in all on the busy machine.

| Share of the gateway | % |
|---|---|
| Connection threads | 17 |
| The kernel: ten copies of each batch, and page faults | 10 |
| Hashes, encryption, signatures and TLS | 10 |
| Rows, calls, jobs and the proposer | 20 |
| Tables, and the standard library's code that this build does not inline | 19 |
| The allocator and `Bytes` | 8 |
| Copies | 6 |
| The executor, plaintexts, cutoffs and formats | 9 |

No function of the client's logic is above 1%. The model has no deadlines, no merging, no recovery and no old value, and keeps a write in one array. Here a write still has a row, a call of about 1 kB, two jobs, and its parent's and its own hashed forms.
The next step would hold an unopposed call's few fields in its batch's arrays, and make a `Proposer` only when a rival shows. By these shares that is worth about 3% of a whole `SET`, since the replicas take three quarters of it.
