# Where the documents of 0.5.0 contradicted each other

A model that wrote none of the code listed the promises of 0.5.0, and found 21 places where two documents disagreed. Mostly the manual stated a rule, and a reference had its exception.
For each we asked whether users lose by the exception. If so the code was mended. Otherwise the manual now has the exception beside its rule.

| The promise | The exception | Settled by |
|---|---|---|
| No unlock follows a failed write | A quota's refusal | The manual. Redis goes on after `OOM` too, and the deletes behind it are what frees room |
| `SETTLE` ends a gateway's writes | A waiting pop | The manual. To end those would fail every idle worker of that queue |
| Only scans, flushes and `CLIENT KILL` stay with one gateway | `SETTLE` after giving up | The manual |
| Four kinds of command outlast the timeout | Two more | The manual lists all |
| A failed script keeps its earlier writes | A refusal by its user's rights | The manual. Keeping none is the safer |
| Declare every key | One that the user may only read | The manual. Redis asks for both rights too |
| A slow script delays only its keys | Its connection's later commands | The manual. That is the order of a pipeline |
| Only two answers depend on clocks | `TIME`, `TTL`, and a forgotten restore's rank | The manual |
| `restore` checks the whole backup | A shard | The code: one that can replace anything checks it all |
| Another namespace's backup needs an option | A namespace with only that backup's keys | The manual. That lets a restore resume |
| No call finds an expired key | Exports and restore points | The code: `import` and `restore` leave such keys out |
| A salvage closes every namespace | One that is signed offline | The code: its members serve nobody until `cluster restore` |
| A copied disk is `lost` or `unproven` | `restored` | The manual |
| In a full namespace all but growth works | Pops of long lists | [The code](bugs/full-namespace-refuses-pops.md). The manual now names deletes of keys with no record, and overwrites on full disks |
| 500 million keys fit in 32 GB | The alert fires at four fifths | The example takes 40 GB |
| Pacing adds 4 and 13 ms | Twice that with four groups | The changelog |
| No secret needs a file | A restart in place with a piped one | The code: a gateway that could not start again keeps serving |
| Any number of readers | 4,096 after a rotation | The manual. More would take a new format of charters |
| An element may have 1 MiB, and a list any length | 5 bytes less, and a stack of 3 GiB | The manual has the 5 bytes. The stack stays a known issue |
| Earlier releases refuse the store | Its name had not changed | The code: it is `log-4` |
| SIGHUP reads the configuration | Only two keys may change | The manual |
