# A start on the wrong directory condemns no disk

## The problem

In 2c4042e, starting all servers of a group once before their volumes were mounted stopped the group for ever, with
every key still on its disks. Three things each marked a real disk as lost, and the mark was itself written to that disk:

1. The run on the empty directory overwrote the marker with its own commits, so the real disk was then "behind the marker".
2. That run signed a new incarnation. A peer that recorded it later showed it to the real disk, which took any unknown
   later incarnation as proof that it was an old copy.
3. A failed commit set a `damaged` bit in the marker, which applied to whatever store was opened next.

With more than f lost, the merge from every member is refused. `vouch` refuses a lost replica, and `declare` lowers a
count of voters that was already out of reach. So no command helped.

No test found it because every test treated "empty" as final: a wiped disk never came back. The simulator even had a name
for a group with more than f lost disks, `overwhelmed`, and checked only safety there. That excused the very state
from which a way out was missing.

## The marker

A lost replica now leaves the marker's commit alone, and only lowers its condition. The real disk still extends that
marker, and starts as unproven. It can't vote at once, because the run on the other directory answered fences that the
real disk has never seen. The `damaged` bit is gone: the store's own flag stays with the disk that it is about. This change
removed code. The marker also names its key now, in padding that the released format left as zeros.

## The incarnation

The marker is gone after a reboot, and "fix fstab and reboot each in turn" is the likeliest repair. Options, all on paper
but the last:

| Option | Why not |
|---|---|
| Keep the empty run's incarnation number in the marker, and start above it | Does nothing across a reboot. Rebooting four servers in turn still left three lost |
| Never take a later incarnation as proof of an old disk | Safe within "liars plus old disks are at most 2f". But it gives up a real defence beyond that, and lets the operator vouch for a disk that is known to be old |
| A lost replica shows no incarnation until it sees that a merge can finish | Two empty servers of four still show theirs. A peer with a `declare` would wait for one that has not been told |
| Mark incarnations that began on a lost disk, and let them vote | A server that rebuilt on the empty directory and voted for a week would not notice that its real disk is old. The schedule `volume-mounted-too-late` has that case |
| A signed "I have voted" fact | Exact, but a new fact to store, spread and merge |
| **Mark them, and never vote in one** | Chosen |

So a lost replica merges in a *provisional* incarnation, and then takes an ordinary one and merges again. The mark is the
nonce's top byte, so no signed or stored format changed. One in 256 incarnations from the released build looks provisional,
which only means that it does not expose an old disk. The second merge begins at the ends of the feeds. In the simulator, with
links of 100 µs, it took about 60 ms, most of it the 50 ms that a peer allows between one replica's fences.

Two consequences were not obvious.

- **A vouch no longer counts a lost peer's fence.** That peer may return to its real disk and forget it. On paper, two such vouches
  then let a wiped replica take an incarnation number twice. A vouch was useless without 2f sound peers anyway.
- **The second merge hid broken rules.** Four mutants of the merge escaped 4,000 seeds and every schedule, since their
  schedules wiped the server, and the second merge mended what the broken first one missed. The schedules now also run with a
  rolled-back disk, which merges once, and catch all four. A fifth, `recovery-ignores-old-group`, escaped too. Its schedule had never tested it:
  the newcomer copied the write before the wipe.

## Salvage

Some cases still leave more than f lost: real losses, and stores that the released build has already marked. `salvage` lifts
only the count of lost members. The replica still fences and merges from every member. The simulator's operator now salvages
whenever an honest copy of each write is left, and then demands full recovery. Of 3,000 seeds, 52 remained "safety only".

A wiped member and a swapped-in newcomer also wait for each other at f = 1. Letting them go on by themselves is not safe.
If the newcomer that was swapped out had voted, a write could be on it, the wiped disk and a liar, and the replicas can't tell
that history from one in which it was dead all along. Peers could testify that they never saw its incarnation, but they drop
incarnations of servers that leave the map, and that covers only a newcomer that never started. So this stays the operator's
choice. The replica now reports which overrides fit its wait, and `status` and `apply` name only those.
