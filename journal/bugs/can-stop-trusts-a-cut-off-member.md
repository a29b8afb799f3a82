# `can-stop` relied on members that could not help

An independent tester, a model, found it. 0.4.0 has it.

A firewall cut one member of four off from its peers and the gateway, but not from the operator. With a quiet namespace's credential, `status --strict` exited with 0 while it noted "reached by only 0 peers".
`can-stop` then allowed another member to stop, which stopped the group.

## Cause and fix

The commands judged a member by its answers to them, and only printed what it said of its sessions. A member is now `cut_off` if fewer than 2f peers reach it, or it reaches fewer, while that many run.
It then adds nothing to its group's margin, and the cluster is degraded.

Each other field of a replica's status was then checked against the verdict. One more was ignored in part. A replica votes without a namespace that waits for a writer, so that one tenant can't stop the others.
`can-stop` and `status --strict` were not fooled, since it called itself behind. But the margin counted it, and `/readyz` called it ready, which is what a rolling replacement of disks waits for. It is now `merging`, and does neither.

The tests are `a_member_that_is_cut_off_in_either_direction_is_not_relied_on`, `a_member_that_has_yet_to_merge_a_namespace_adds_no_margin` and `a_voter_is_not_ready_while_it_has_a_namespace_to_merge`.
They were not run without the fix. The tester's script failed on 0.4.0, and then passed three times. Its control passed too.

| Option that lost | Why |
|---|---|
| The threshold of the note, which was f+1 peers | Both halves of a group of ten that is split evenly would pass |
| Count sessions however few peers run | The survivors of an outage would get the blame for it |
| Vote in no namespace until all are merged | One tenant's undecided key would keep the server from every other |

## Cost

A restarted server is `cut_off` until its peers have dialled it, which takes up to half a second. A path that fails only between a gateway and a server shows only in that gateway's checkups.
