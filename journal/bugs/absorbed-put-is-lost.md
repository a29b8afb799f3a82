# A saved put was lost under an earlier put that had timed out

Two independent testers, both models, found it in 0.4.0. A third model found the second cause by reading.

## How it showed

A library `put` ended as unknown. A later `put` or `delete` of the key was reported as saved, and the key then held the first value.
One caller with a short timeout was enough: 114 saved puts were lost in 9,142 rounds. A gateway's commands are never absorbed, so they were not affected.

## The cause

A waiting put P may be *absorbed* by a chosen blind write W. Nobody stores P, and it counts as having come just before W.
That is right only if W's own put was still unanswered when P began. The rule checked something weaker, that W was *chosen* after P began. A write can be chosen long after its caller has given up.

1. A queued prepare was shown a bound just *below* the highest promise, so the write that held that promise could absorb it.
2. A write under a kept promise has no prepare. No member knew its ballot, so it passed every bound.
3. A preempted call signed its old result again at a new ballot, even if the put that gave it its value had been answered.

## The fix

W absorbs P only if W's ballot was prepared, and is above every promise and top that 2f+1 members had when P asked them. No result is ever signed twice.
A call in doubt reads its parent, makes an identity write that shuts its first write out, and runs the functions of the operations that are still open.

**Why that is enough.** W's writer counted 2f+1 promises. One is from an honest member that had told P of no such promise, so it was given after P began.
The writer runs its functions only after it has its promises, and leaves out every operation that has ended. So W's put overlaps P.
Any write that was signed before P began had promises on 2f+1 members, or a chosen predecessor with the same counter and writer. An honest member bounds that for P, so W outranks it, and it is W's ancestor or can never be chosen.

The same change ends a needless "unknown". A put with time left used to fail when a put that shared its write timed out.

## Where else we looked

We looked for a fourth hole, by reading, and found none.

| Case | Why it holds |
|---|---|
| A promise is handed back, lapses or is forgotten | A writer counts none that it has handed back. A lapsed one binds. One is forgotten only under the top or the minimum ballot, which the bound includes |
| A member restarts, merges or gains the key | Its minimum ballot starts at the ceiling, which is above every promise. P drops its answers at a new epoch or incarnation |
| A liar shows a certificate that a restore erased | Votes from before the last recovery, or of another epoch, count for nothing |
| A put joins a call that is under way | It can't. A call's operations are fixed before its first prepare |
| An identity write repeats a blind one | It is never blind |
| An absorbed put would have been refused for its size | The library checks sizes before it begins a call |

The other ways to succeed without a write of one's own are these. An update that keeps its value needs a decided parent, or makes an identity write. A preempted call needs the certificate of a descendant. Merged operations share one certified write. Each rests on a quorum.

## What lost

- **Deleting absorption.** 5,000 clients that put one key then took 67 to 76 s, where they take 2 to 6 s.
- **Fixing only the first cause.** It passed the first tester's script, and left the other two.
- **Withholding the votes of a write that was given up.** One vote covers a whole batch, and a liar can pass on what it has seen.
- **Signing again only what is not blind.** That is safe, but keeps a second path for a rare case.

## Tests

The four tests of `tests/hostile/absorption.rs` failed before. So did the simulator's schedules `put-behind-a-promise`, `put-behind-a-kept-promise` and `put-behind-a-preempted-write`.
`mutants/absorption.toml` has a mutant for each cause.

The simulator could not have found this. Its check `Settled` excused absorbed puts, and linearizability lets a write of unknown outcome take effect at any time. That excuse is gone.

## Cost

A put that arrives during a turn waits for one more. A preempted write whose key has not changed takes one more accept round, and a preempted put reads its parent's value.

The testers' scripts, which run real processes, each failed on 0.4.0. With the fix each passed three times, and so did its control.

On four busy cores with one liar of four, 1,500 clients that put one key took 1.3 and 1.9 s, where 0.4.0 took 1.0 s twice. 5,000 overloaded those cores: 0.4.0 saved 962, and this build none.
