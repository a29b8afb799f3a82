# Changing the map under load

Adding a group failed 500 to 700 calls in each run of `bench/failures`. A timeline of every call, each server's standing and each role's CPU showed two causes.

| Cause | Fix |
|---|---|
| [The switch listed the whole store](bugs/switch-lists-the-whole-store.md) | Cursors outlast the split of a set |
| A newcomer has no clients, so nothing paced its copy. Ten of them took every core of a shared machine | It rests in proportion to its waits for a core |
