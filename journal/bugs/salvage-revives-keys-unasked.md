# A salvage brought deleted keys back without asking

**Found by** a reader, a model, who listed what the documents admit.

**How it showed.** `salvage` asked the operator to accept lost writes, and said nothing of deleted keys. Yet beside an old copy or restored old owners, and at most f intact members, dropped keys came back.
A restore also forgot what slots had dropped before they moved, so a `WATCH` of such a key could miss a write.

**Cause.** The servers [can't tell](salvage-erases-the-last-copy.md) a member that has dropped a key from a liar that hides its last copy, and they keep the value. Only the operator can choose.

**Fix.** The text that asks for `--accept-loss` names the risk, which a liar makes possible in every salvage. The command also looks for the case that needs no liar.
If a member has a ripe horizon, at most f are up to date, and some lost or outdated member or old owner holds keys, it names those servers and does nothing. The operator empties them, or adds `--accept-deleted-keys`.
A restore now keeps the ripe part and the clock of each head start.

| Option | Why not |
|---|---|
| Only the text | Whoever follows the manual gives the flag at once, and never sees it |
| Always demand the second flag | It would be typed as blindly, and there is no choice to make without an old copy |

`cluster restore` was read for the same gap. Its request for consent does count head starts, and a lost member merges under the others' watermarks.
A salvage that is signed offline can't look, and has only the text. A liar can cause the question, but not a refusal.

**Tests.** `a_salvage_asks_before_it_takes_dropped_keys_from_an_old_copy`, `a_salvage_gives_up_no_leftovers_on_one_members_word` and `a_restore_does_not_hide_that_keys_were_dropped_before_their_slots_moved` failed before the fix.

**Cost.** Two more rounds in the command.

**Since then** the servers find such keys themselves, and [wait for a verdict](../doubted-keys.md). The command's own check is gone.
