# A swap in two rounds: designed, and not built

## Problem

A swap prepares, has its proposal accepted, and then stores it as a record. That is three rounds and two fsyncs. The outcome is fixed once 2f+1 have accepted, so the third round decides nothing. It is
there because gets and puts look only at records. [An earlier entry](fewer-rounds.md) dropped the idea of answering sooner for that reason.

## The design

Make every call see proposals, and the store can run in the background. Cassandra's Paxos v2 allows the same. An uncontended swap would wait for two rounds and one fsync, and a transfer of five keys for five
rounds in place of seven. Gets and puts would keep their rounds.

Rank a key's records and proposals together, by version and then by ballot, with a record above the proposals of its own version. Call a replica's highest its *top*. A top is *decided* if it is a record, or if
2f+1 accepted it under a single ballot. Each rule that compares records today compares tops instead. A get returns only what is decided. If the highest top is not, the get passes its signed accept on to the
other members, unchanged.

The argument is the one for records. A finished call leaves 2f+1 tops at its version or above, and an honest top never falls, so every later quorum meets one. Passing an accept on only duplicates a message,
which Paxos tolerates.

## What goes wrong if a part is left out

P and Q are rival proposals on one base.

| Shortcut | How it fails |
|---|---|
| Gets look at records only | P's caller is answered, and a get that starts afterwards returns the base |
| Puts probe records only | P's base is a put that one replica holds. A later put sees neither, and takes a version below both |
| A prepare looks only at proposals on the base that it found | In that same state, the next swap starts from the record before that put |
| A get is content with 2f accepts | It returns P. Q's prepare then finds a quorum that shows no P, and Q wins |
| A get adds up accepts from different ballots | Q's ballot lies between two of P's, and Q wins after P was returned |
| A replica takes a passed-on accept in spite of a promise | Q has prepared when a get completes P's quorum. Both are chosen |
| A get falls back to the base when its accept is refused | Liars and laggards refuse a P whose caller already has its answer |
| Anybody may put a proposal under a new ballot | A liar raises the proposal that lost above the one that won |
| A rebuilt replica copies records only | An answered swap disappears with one disk |
| A proposal that was copied counts as accepted | It makes up P's quorum after Q prepared without seeing P |
| A proposal is shown before it is on disk, or dropped before its record is | A restart loses an answered swap |
| A restarted replica forgets its promises | P and Q are both chosen |

These come from a randomised model of one key, which is not in this repository and was not run again for this entry. With all the rules, 52 million histories at f = 1 to 3 were linearizable. With any one
removed, it failed within 206,000 seeds. It had no rotation, listing or change of the map.

Three other ways to save a round failed in the same model:

| Idea | How it fails |
|---|---|
| Keep a promise from the client's last call on the key | A blind put needs no promise. It ends, and the swap then succeeds on the value before it |
| Let all clients share a first ballot, and skip the prepare | Two proposals split the group, and nobody can tell afterwards which had a quorum. That takes 5f−1 replicas |
| Put at a guessed version, in one round | A slow get returns the refused guess after a higher put has ended |

## Why it is not built

- **A reader could be stuck.** If a writer dies before its store and replicas then refuse the old ballot, only a writer can decide the proposal. With all writers stopped during contention, 13 to 17% of the model's
  read-only gets waited. Today no get of a key depends on its proposals.
- **A saved write could exist as a proposal only.** Listings, backups and the rotation's scan would have to name such keys. A rotation would have to carry undecided tops, and keep a closed generation's proposals to its
  end. An audit would have to sign tops. None of that has been modelled, and transactions are about to change the same code.
- **Certificates would change.** Accepts would have to be signed, under a domain that covers the ballot.
