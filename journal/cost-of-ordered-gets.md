# What ordered gets cost

## The problem

Pipelined gets had lost 12% since 0.5.0, [which nobody had traced](testing-the-fixes-of-0.5.1.md#cost). Their target was 1.4 times the rate of 0.5.0.

The host took 35% to 52% of the cores' time in every run here, and equal runs differed by a fifth. So each comparison ran both sides at once: two gateways in front of one cluster, or two clusters on the same eight cores. That shows ratios, and no rate that a quiet machine would give. All runs had f = 3, three `mixed` liars and 200,000 keys.

## The loss was huge pages

| The gateway's µs a get, in release builds | 0.5.0 | d326cbb6 |
|---|---|---|
| Loaded at once, four runs | 11.3, 10.4, 8.8, 8.8 | 11.8, 11.3, 8.5, 8.8 |
| Loaded after 13 idle seconds | 8.5, 8.6, 8.0, 8.7 | 9.0, 9.6, 8.6, 9.5 |
| Its huge pages then, in MiB | 88 to 96 | 24 to 32 |

A [quiet process](memory-bounds.md) purges its heap and turns huge pages off. The benchmark's gateways are idle for nearly ten seconds, so they either built their heaps of small pages, or had them split just as the load began. The other suspect, the new work in `Connection`, was under 0.5% of the profile.

Now huge pages go off only once purges have given something back, and no period ends as quiet while a load is running. After the same idle start a gateway then had 82 MiB of huge pages in place of 26, and 747 page faults in place of 7,269. A get took 11.8 µs in place of 13.3, in one pair of builds without LTO. The two tests of `heap/rest.rs` cover both rules on a virtual clock. None covers the kernel's part.

A process that has grown and then rested still begins its next load on small pages, until the kernel has joined them again.

## The order costs a second pass

With keys that have been idle for ten seconds, an ordered get cost the gateway about as much as an unordered one. With fresher keys it cost 17.5 µs against 11.5, all for the second pass. The client's thread sets the rate, and its profile was flat: a check of one key went through a call, a job, a queue and a result, like a get.

So 128 or more keys of one group are now checked by one operation, in a lookup of their own. The rule is the same: 2f+1 members show the expected fingerprint. Any other key is read again, so the operation needs no second round. It leaves at once, since the flow controller has admitted its first pass.

| Fresh keys, without LTO | Before | After |
|---|---|---|
| Gets a second through each of two gateways, three runs | 34,200, 35,800, 33,400 | 43,500, 43,000, 42,700 |
| The gateway's µs a get in those | 13.4, 12.7, 14.2 | 12.3, 11.8, 11.7 |
| Gets a CPU-second over all processes, two clusters at once | 22,700 | 26,200 |
| The wallet's calls a CPU-second, likewise | 7,300, 7,900, 7,600 | 7,100, 8,100, 9,300 |

The later build also had other changes to transactions. Both clusters failed some of the wallet's calls, on the two cores that each really had. Two pairs that ran one after the other showed nothing beyond their noise.

With many groups a wave has fewer than 128 keys in each, and gains nothing. Those checks still share lookups with other callers' reads.

## What I turned down

| Idea | Why not |
|---|---|
| Remember the versions that earlier gets found, as a first pass | It is sound, but every key of a wave must be known. For 1,000 of 200,000 keys that takes 1.4 million reads, by which time the watermark has passed them |
| [One pass if all members call every key final](large-attempts.md#what-was-turned-down) | It needs a model, and covers only a wave that fits one lookup of one group and meets no write |
| A second client thread | `--client-threads 2` served 23% to 29% more at the same CPU a get, in three runs. Waves leave the first thread idle between their passes, so it seldom looks full. When to add one is [decided elsewhere](threads-by-need.md) |

## What stands in the way

The target is missed. In two alternating runs of `bench/main-job`, a build without LTO served 83,800 and 83,600 gets a second. It had served 73,200 and 54,400 before these changes, and 0.5.0 served 81,700 and 86,800 with LTO, which is worth about a tenth. So the rate is about 1.1 times that of 0.5.0, and the ratios above suggest 1.25 at most.

Each member still looks every fresh key up twice, and only a new request could spare that. The wallet's waves meet writes in each pass, and neither change alters that.
