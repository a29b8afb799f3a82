# Ending a write whose outcome is unknown

## The problem

Two habits of applications gave wrong results, though every history was linearizable.

- A gateway was killed with increments in flight. The application read each key, and repeated the increments that were
  absent. Up to half were applied twice, because the repeat's prepare found the old proposal and finished it first.
- Puts ended as unknown in an outage. With one replica still down, the keys were deleted by an update, which found them absent
  and wrote nothing. When that replica returned, half held their value again.

The tests missed both because linearizability lets an unknown write take effect at any later time, and that was the only
thing checked. The simulator now has a `Settled` check, which judges only what callers saw.

## Updates: settle

A get never looks at proposals, and a prepare can miss one that a single replica accepted. Only a chosen successor closes an
instance. So `settle` is an update that always writes: the same value, or a delete for an absent key. It needed no new rule in
Paxos, and crosses a rotation like any update.

Making every update that writes nothing do this was rejected on paper. It would turn each failed comparison from one round
into three, and leave a record for every absent key that was ever compared.

One case is left. A proposal can sit on a put that only a minority holds, above the settle's base. Saving each base before
proposing on it would remove that, but the put itself could still land, so the caller would gain nothing.

## Puts: keep them, and finish them at once

These were weighed on paper.

| Option | Verdict |
|---|---|
| One high-water counter for the whole client | It orders the client's own puts, and does nothing for a delete that is an update. One key with a huge counter would also raise every key that the client writes, up to failing all its puts |
| Keep each unknown put, and store it only before an update of its key | The table never empties. And the put lands at the worst time: a counter that other gateways have raised for an hour is reset by this gateway's next increment |
| The same, and forget the oldest when full | The promise would end without notice, in the very outages that it is for |
| **Keep it, send it again until it is saved, and sign no new put while 16 MiB wait for that group** | Chosen |

The counter is kept for each key, in the same entry. Once the put or a higher record is saved, probes see it, so the entry can go.
The counter of an unknown update is not kept. It is that of a put, which is either saved or can land without the update.

The price is that an unknown put now almost always takes effect. Before, one that had reached no replica never did. To make that
rarer, a put counts as unknown only from the moment that it is signed, and no longer from the end of its probe. One that times out
in the outbox is not applied.

Deletes have an allowance of their own, and resends go in batches of their own, since a replica refuses a batch whole. Otherwise a
namespace whose puts are refused for room could not delete its way out.

A put that a rotation left behind used to begin again as an update. Its outcome could then be an open proposal, which this table
does not hold. It now begins again as a put.
