# Bounding what a liar can make a client keep

## The problem

With one honest member down, a liar can keep a read from ever having a quorum. It could then send four values of 8 MiB, change its
standing, and send four more. One get held 224 MiB after 320 ms.

A round took four answers from each member, and forgot them when that member's answers stopped counting. But it forgot only who had
said what. The values stayed in the round's list of candidates, and the count of four began again.

The simulator missed it because its values are a few bytes long, and it never looked at a client's memory.

## Three bounds

1. A value longer than any record can be is a lie, and is not kept.
2. A round frees a value once no member that showed it still counts. A fingerprint is not enough to keep it, or one liar could hold on
   to what another had shown.
3. All rounds together keep at most 128 MiB of one member's replies. The first two bounds still left 4 MiB for each of 131,072
   operations.

For the third, these were weighed on paper.

| Option | Verdict |
|---|---|
| Keep only values that decrypt | A liar has every old value of a key, and an honest replica's unreadable record would never be reported |
| Drop the reply that passes the limit | It can deadlock. Each member's share fills with different rounds, and each round lacks the others' answers |
| **Drop the youngest rounds' answers, down to half the limit** | Chosen. The oldest round keeps its answers at every member, so some round can always end |

An exact count would need a look-up for each member at the end of every round. The client instead adds up what arrives, and counts
what is really kept only when that sum passes the limit. That is one walk over its rounds for every 64 MiB or more from a member.

Freeing a value has one trap. A read that has written a record back waits for the answers, which are only fingerprints. If the record
has been freed meanwhile, they can't be ordered, and the read would wait until its deadline. So the read also forgets that it wrote the
record back.

At first a round asked again for a dropped answer as soon as it next moved. With the limit cut to 400 bytes, 3,000 seeds passed. A seed with a
rotation then took ten million steps in 0.15 s: each answer was dropped at once, and each led to more requests. A round now waits for its next
timeout. Seeds shrink this limit along with the others.

The effect on large values at full speed was not measured.

## The rule in force

If a client's unfinished rounds keep over 128 MiB of one member's replies, the youngest drop its answers and ask again, as if the network had lost them. A round that has had
room for a second longer than it should need counts as the youngest, so one that can't end does not stop the others.
