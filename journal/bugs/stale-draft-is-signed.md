# A command signed a draft that was no longer safe

**Found by** an independent tester of the operator's commands, a model, within an hour of [the reservation](killed-apply-lets-the-map-fork.md). No release had it.

## How it showed

- A truthful `apply --never-started` was stopped between its reservation and its signature. The servers that it would have dropped then started, and saved writes. A plain `apply` signed the reserved swap, and those writes were lost.
- `apply` was stopped in the same way before a switch, and the new servers were shut down. `abandon` signed the switch, and half of the keys became unavailable.

## Cause

A command that found another's draft signed it with no check. The checks that made the draft safe belonged to the dead command, and to its moment.

The same mistake lay in `apply --never-started` itself. It looked for started servers once, and could then wait for a quorum, which came just when those servers started.

## Fix

A command signs another's draft only if neither that draft nor the map before it is switching. Such a draft changes addresses, or begins, redirects or abandons a copy, and moves no key from its owners.
For any other draft, the command stops and prints that draft's server list. The operator can repeat the interrupted command, which drafts the same map and checks it anew.
Or `--assume-newest` affirms that no directory signed it, and the command signs its own.

`--never-started` looks for started servers again among those that give it their locks.

| Rejected | Why |
|---|---|
| Check the other draft again, and sign it if it passes | `abandon` would still switch whenever the new servers answered, and no check replaces the operator's word that a silent server never ran |
| Ignore a draft that is unsafe | Another directory may have signed it, so this forks the map |

At first, a map that `--assume-newest` signed past such a draft had no reservation where that draft was held. If its command died too, another directory that repeated the first command forked the map.
Now a server keeps the second draft beside the first, [as in a merge](rebuilt-servers-forget-a-reservation.md), and agrees to neither. The command's status request afterwards is answered only once that is on disk.
`a_map_that_is_signed_past_a_reserved_switch_is_reserved_too` failed before that, and the mutant is `assumed-draft-is-not-kept`. The cost is that a third command needs `--assume-newest` too.

## Cost

Nothing on the data path changed, and no round was added.

## Tests

`reserved_drafts` in `crates/quorate/tests/commands`, on real processes. All three failed without the fix. The mutant is `stale-draft-signed`.
