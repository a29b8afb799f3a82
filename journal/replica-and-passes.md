# The replica on passes

## The problem

[Passes](passes.md) serve one set of slots in one group. A replica also starts on any disk, merges credentials, follows changes of the map, and obeys overrides. `replica/sync/` does that, and [the manual](../crates/quorate-member/README.md) says how.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which sets of slots are there? | They follow from the map. Slots share a set if they have the same old and new group, so a settled map has one | Sets that each member joins when it is ready. Members then disagree on scopes, and a joined one can't follow a split one |
| How is a set split or joined? | It is made anew from its ledgers on disk, as after a restart. A join takes the highest ceiling, and the lowest watermark and horizon | Splitting live acceptors. That saves writers one preemption, and needs a second path |
| When may sets be joined? | At once. Slots with a higher horizon keep it as a [head start](bugs/undecided-key-blocks-a-drain.md) | Once the lowest watermark has reached the highest horizon. One undecided key then held up a change for all |
| How do newcomers back the old group's horizon? | After the switch, a merge may raise its watermark as far as f+1 leavers claim, or as the old group has certified | A fourth map, in which the old group stops endorsing. A newcomer that skips the copy or is swapped in would miss it, so that phase was deleted |
| What if a disk is lost in a switch? | A newcomer merges from the old group and then from the new. A member that stays merges from the new one alone | Both groups for everyone. At most f honest voters of the new group lack a saved write, so 2f+1 others include a holder |
| When may a namespace's merge end? | After the replica has merged its peers' facts, which name the namespaces and their eras | |
| Who knows of an override? | `declare` also signs an *emergency*, which spreads as a fact. It ends when the declared servers leave the map, or with `undeclare` | Ending it when they return, which is just when their last copies need it. A salvage hears every member, so it needs none |
| Are dead keys dropped? | At first only with a setting, and [now always](dropping-dead-keys.md) | On from the start. This is the only code that destroys records on purpose, so it first needed an independent record of faults |

A merge first ignored what the owner's charter had disowned, so that no owner could hold up a change. That [lost a write](bugs/rival-charter-loses-a-write.md).

## The upgrade discards open proposals

A get of 0.3.0 looked only at records, and returned one only once 2f+1 members held it or a higher one. An update was reported saved only after its store round. So whatever a caller saw is a record, or is below one, on f+1 honest disks, and no
current candidate is lower. A proposal that was chosen and never stored had an unknown outcome, and now never takes effect. The same may happen to a record on too few disks, which no get can have returned.
This is an argument from the old code. The archives test it only for kills of gateways and servers, with no liar.

## What went wrong

All of these were found before the new core was released.

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| The commands' tests, and chaos runs | A rebuild never ended while `cluster status` was polled | Each check reads in a made-up namespace, which the replica opened and began to merge | Such a *guest* has no ledger, and no merge waits for it |
| The hostile tests | A merge never ended if peers did not know a namespace | They sent no report of it | They report it as empty |
| The simulator | **A saved write was lost** when a disk was lost in a switch | A merge from everyone counted a newcomer that had yet to merge from the leaver | A newcomer feeds nobody |
| The hostile tests, and the simulator | One top with an unknown signer, or an unreadable one, stopped a merge from everyone | Every member had to agree, and nobody could copy it | Its holders count as having lost it, if at most f are then lost |
| The simulator | One namespace kept a whole replica from voting | The replica waited for every merge | A namespace that waits for a writer goes on merging alone |
| The lab's attacks | A merge waited for ever after its peers began to answer again | An ignored request was never repeated | Requests have deadlines, which double |
| The lab's recovery test | A saved write stayed undecided after one voter came back on an old disk | Its forwarded vote was dropped as superseded | Votes that are a certificate by themselves count |
| The hostile tests | A damaged disk waited until its peers' minimum ballots reached its own ceiling | Its tops were suspect up to that ceiling | They are suspect until the watermark enters the era, which still takes a whole comparison |
| The author, by reading | A salvage with one survivor could not pass a horizon | Lost members showed the survivor's horizon, and so disagreed with its older tops | Their horizons don't count, and what all survivors hold as final is decided |

A wrong guess: the first of these was sought in the rules that end a merge. One stalled seed was the simulator's own fault, since its cold cache had a fixed point.

## Costs

With f = 3 and three mixed liars, the functions of the passes took 3% of one replica's samples under steady puts, and 9% under the gets that followed. That was one run on a busy machine, and leaves out the store's work for them.
[Pipelined sessions](pipelined-sessions.md) times rebuilds and changes of the map.
