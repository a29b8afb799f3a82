# Calls while a machine fails

The aim is that no call fails, and that the payments' p99 at most doubles, while a server or a gateway fails, returns or is changed. `bench/failures` has the cases.

These runs had four cores of a machine whose load was 70 to 130, so **a p99 can be off by a factor of two or three**. They had f = 1, no liar, three gateways, a round trip of 2 ms, 2,000 customers, and 1,200 operations a second.
Cells give the p99 of payments and of gets in ms, and then the failed calls. For a home, they are those of the other gateways' callers.

| Case | 0.4.1 | Now | The slowest calls |
|---|---|---|---|
| None | 225, 48, 0 | 179, 38, 0 | Not traced |
| A server is killed | 76, 15, 0 | 213, 43, 0 | Within the noise |
| A server is frozen | 162, 36, 0 | 131, 27, 0 | The same |
| A server is rebuilt | 122, 31, 0 | 188, 37, 0 | The same |
| A provider leaves and returns | 145, 31, 0 | 185, 43, 0 | The same |
| A rolling restart | 360, 62, 0 | 260, 51, 0 | Not traced |
| A server is replaced | 97, 17, 0 | 162, 29, 0 | Not traced |
| A group is added | 305, 64, 0 | **971, 145, 13**; 623, 92, 0; 246, 51, 0 | Payments to the hottest merchants just after the switch |
| A home is killed | 121, 20, 0 | 215, 42, 0 | Those under way at that moment: 364 ms |
| A home is frozen | 446, 21, 0 | 204, 42, 0 | The same: about 200 ms |
| A home is restarted | 99, 23, 0 | 130, 31, 0 | No pause showed |

Runs with ten servers told nothing, since even the case with no failure failed calls on those cores, with or without these changes.

## Causes

A timeline of single payments gave these.

- **A new group** changes the homes of its hot keys. One gateway reached the new home 350 ms after another, since each took up the map only when it next read the roster. They now do so [within a tick](homes.md#shares). The table is from before that.
- **A killed home** leaves an attempt open. The pause fits that attempt's patience of 250 ms and a few rounds, which misses the aim of 300 ms and ten round trips by about 40 ms. The origins resolve only the attempts that they have consented to.
- **A frozen gateway** refuses the writes that reached it during the pause, since it can't tell their age. Its return delayed no other gateway's callers.

[Restarting a gateway](restarting-a-gateway.md) and [changing the map under load](switching-under-load.md) have entries of their own.
