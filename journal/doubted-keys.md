# Doubted keys

## The problem

A salvage brought back a key that had been deleted and dropped, although an honest member had an intact disk from after the delete. It was the last known wrong answer of the servers.
The command [asked first](bugs/salvage-revives-keys-unasked.md) if the servers' reports suggested an old copy. But a liar could report an empty disk and still show the value, and a salvage that was signed offline asked nothing.

## Two runs that look the same

There are four members. A has a copy from when keys 1 and 2 both had values. B and C lose their disks.

| | Run 1 | Run 2 |
|---|---|---|
| After A's copy | Key 1 is deleted and dropped | Key 2 is deleted and dropped |
| D | Is honest | Lies. It erases key 1, and puts the old value of key 2 back |
| A shows | Both keys | Both keys |
| D shows | Key 2, and a certified horizon above both values | The same |
| Key 1 must be | Absent | Its value |

An endorsement names no key, so the certificates are alike. Each run has at most one liar, and keeps the operator's word that some honest member has each saved write. So a rule that decides key 1 from these disks is wrong in one run.
`a_salvage_waits_alike_for_a_dropped_key_and_for_a_last_copy_that_a_liar_hides` builds both on whole replicas.

That is a proof for the disks of every release, and for any design in which a drop leaves nothing that depends on which key went. It is no proof for a design in which members sign a digest of the live keys before each drop.

## The options

| Option | Why, or why not |
|---|---|
| Keep the value | The bug |
| Believe any intact member | [One liar erased every old key](bugs/salvage-erases-the-last-copy.md) |
| Members sign a Bloom filter of their ids for each other | A filter of all keys for each peer, renewed before each drop. About 1% would still return |
| Members sign one sum of hashes of the ids that were live at the horizon | The survivor must later list just those ids, and can't tell them from the ones made since. That takes a ballot of birth for each key, on every write's path, and does nothing for keys that have been dropped already |
| Keep the key, and have `namespace reopen` name it for the owner | The names are only readable once the namespace is open, so clients would be served the key meanwhile. The only witness may be silent by then, and `cluster restore` makes it take the value |
| Serve all other keys, and block this one | A member's watermark vouches for every key below it. One that passes the key becomes a second witness, and one that does not stops the drops and revocations of its namespace |
| **Wait for the operator's verdict** | Chosen |

## The rule

A *witness* against a write is a member that is not lost, lacks the key, and whose watermark and ripe horizon are both above the write. `witnesses` in `rules/pass.rs` has two exceptions, so that an ordinary salvage asks nothing.
The watermarks of f+1 holders may have passed that horizon, which shows that the witness lies. Or the write's own discard time may have come, as with a delete that one member has dropped a moment before another.

A write with a witness is *doubted*. The merge neither stores it nor passes it, offers it to no writer, and reports the witnesses. An honest witness tells every merging member, so no honest one ends its merge, and the namespace has no quorum.
The verdict is part of the signed override, so it works offline too.

- `--trust` names servers, where it could have been a plain "forget them". A liar that turns witness after the operator has looked then raises a new doubt, and erases nothing.
- `--accept-deleted-keys` keeps the rest, which is what every salvage did before.

Heeding horizons in a salvage, as other merges do, would have been one line. But an old copy takes the survivor's horizon by its certificate, and would then dispute every live key that it lacks. Only a watermark says that a member had the key.

## What it costs

Nothing outside a salvage. The command's guess from the servers' reports is gone, and with it two rounds and its false alarms.
A liar can make any salvage wait for a verdict, as it could already make the command ask. The wait holds up the whole group, which was down anyway. The operator sees how many keys wait but not their names, which only owners can read.

## Tests

| Test | Shows |
|---|---|
| `a_salvage_brings_back_no_key_that_only_one_member_has_dropped` | The known issue's scenario. It was expected to fail |
| `a_salvage_keeps_a_last_copy_that_one_member_calls_dropped` | The other run. It now checks the wait too, and that trusting another server does not end it |
| `a_salvage_doubts_its_own_old_copy` | Both verdicts on the holder |
| `two_old_copies_do_not_outlast_the_word_of_a_member_that_has_dropped_their_key` | That the wait holds back the watermarks which would refute the witness, and outlasts a reboot |
| `a_salvage_asks_nothing_about_a_write_that_no_drop_can_have_followed` | The exceptions |
| `commands::drops` | Both verdicts on real processes, with an old copy and with restored old owners |

The mutants are `salvage-does-not-ask` and `salvage-trusts-any-witness`. The simulator's operator knows who lies, and trusts the others.

## A second reading

A tester, a model that wrote none of this, looked for a salvage that gives a wrong answer without asking. **The rule stands, for the members that answer.**

| Attack | Result |
|---|---|
| f liars and an old copy refute an honest witness | It takes f+1 watermarks, and the old copy's is below the delete that it lacks. The wait keeps it there |
| A liar's early discard time or clock hides a doubt | The time is the writer's, and signed. A liar's clock withdraws only its own word, and an honest one's only doubts about a write that has expired |
| A harmless lower candidate hides a doubted one, since only the lowest is weighed | Both are current only if f+1 watermarks of the lower have passed the higher, which then was never chosen |
| The witness has rebooted | It still counts. Only a lost disk does not |
| **The only witness is down, and declared** | **Its keys return, and nothing asks.** With one old copy and two lost disks, all 50 dropped keys came back on real programs. With the witness running, the group waited for a verdict |

The last is no flaw of the rule, since a disk that nobody can read is as good as none. It is [the case that no design prevents](what-no-design-prevents.md#a-salvage-brings-back-a-dropped-key), and the promise allows it.
But the operator's word to `declare` is true there, and the manual spoke only of whether such a disk exists. It now says that the member must be running.
That was wrong, since the operator can be asked. A salvage beside a declared member [now waits for a verdict](bugs/salvage-beside-a-declared-witness.md).

The two runs that look the same do so. A salvage also still gives up writes that no honest member has, which is what `--accept-loss` asks.
