# A rotation that overtakes another

## The problem

A rotation encrypts every key again, which takes hours at two billion. If a credential that had its new key was stolen meanwhile, `rotate` first finished that pass. Until then a liar could hand the thief every new write to decrypt.

## The design

A charter may begin a rotation while the last is unfinished. Nothing else in the protocol changes: a nonce names its key's era, a charter wraps the retired keys, and reopening a namespace already began such a rotation.

| Rule | Without it |
|---|---|
| At most 128 keys since the last finished rotation are retired. Then the command finishes a pass first | A charter keeps 256, and forgets the oldest. Only the owner could read what is still under that. The other half is for reopenings, which can't be refused |
| The new pass begins with the slots that the last had not finished, and then takes the others | Frequent rotations never reach the last slots, which are under the oldest key |
| The new key needs no lock. Only the pass does, and the old one gives it up when its client learns of the new charter | The command that is still at work keeps the owner from acting |

## Choices

| Question | Chosen, and why |
|---|---|
| Does every `rotate --keep` overtake? | Only if a revoked credential has the current key. Running the same command again must still resume, and not begin anew |
| Is the list of credentials trimmed as soon as the new era is complete, and not at the pass's end? | No. That would split `is_rotating` in two, in a signed format. If the list is full, the command finishes the last pass first, as it always did |
| Does the charter say which key is the oldest in use? | It needs no new field. `members_only_from` is the last finished rotation's era, or the first rotation's |

In the simulator, half of the rotations that are due while another encrypts now overtake it.

## What is left

The pass has no `--shard`. A key that is stolen stays good for the records that no pass has reached, and for every ciphertext that a liar has kept.
