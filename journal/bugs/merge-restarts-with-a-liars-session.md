# A merge under load does not end beside f liars that drop their sessions

This bug is open. A model that [ran the black-box checks](../checks-after-the-switch.md) found it with `tests/promises/run transactions unknown-outcomes`.
With f = 3 and three `mixed` liars, one honest member is rebooted under load, and `status` does not call it voting 90 s later. That happened in all four runs, on six busy cores. The old core passed both stages whole in under 70 s.
`storm` ends with a member that still merges too, but it was not traced.

The member's log says `needed=1`, and that the three liars are missing. Only six other members are honest, so the seventh that it needs is a liar, as on the old core.
A liar may always refuse that, so no promise of safety is broken. But these liars change their attack twice a second, and each drops its session about every 21 s.

The likely cause is that a listing must end within one session. A new session lists from the start, where the old core's feed went on from its cursor. That was not confirmed.
Both stages pass with `--attack amnesiac`, whose liars keep their sessions.

A first guess was that the whole merge starts again, since the log goes back to `needed=7`. That is only how it shows an undecided key.
Giving listings every other request, with no wait for fresh keys, did not make `unknown-outcomes` pass.
