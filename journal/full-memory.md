# An index that outgrows its memory

## The problem

Only the machine limited the index, which takes 47 to 52 B a key. With 8 B values, 600 GB of disk hold several times the keys that 32 GB of memory can index. Every member of a group has the same keys,
so all would be killed within minutes of each other, and again at each start, since a start needs the whole index.

## The design

A replica takes its memory from `memory_bytes`, or else from the least of the machine's and its cgroups' limits. That gives a count of keys. From there on, every namespace is *full*, as on a full disk:
writers are told before they sign, and refuse writes that grow a record as not applied. So clients, transactions and the gateway needed no change.

What was signed before must still be stored, or reads of its key could not finish. So new keys have an overdraft.

| A new key from | Is stored up to |
|---|---|
| A slot that another group still serves | The limit |
| A caller | A 32nd more |
| An essential write | A 16th more |
| Repair | Three 32nds more |
| An identity write | Seven 64ths more |
| A merge | An eighth more |

Writes that are staged count as new keys until their commit ends, so no burst passes these. Past its line, a namespace [still has a few keys to itself](bugs/full-index-blocks-a-revocation.md). Far from the limit a batch costs one addition, and no key is looked up.

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| What is measured? | The process's resident memory, the tables' sizes, or the count of keys | The count. Resident memory follows the load, so members would disagree and flap. Equal machines reach one count together |
| What is refused? | Only new keys, or all that grows | All that grows. The other needs a second kind of shortage in every writer and transaction, and an append to a list soon needs a new page anyway |
| What of a store that is too large to open? | Refuse to start, or try | It tries. The limit leaves over a gigabyte for other uses, so the index may well fit |

## What is left

- Namespaces have shares of the disk and not of the index, so one with many small keys can fill it for all. A quota bounds that.
- A delete frees its memory only once it is dropped, which is after a day by default.
- A member with less memory than its peers stops taking their keys, and then holds up the watermark as a full disk does. `status` names that cause `disk_full`, beside the member's state.
- No replica was run to its limit under a real cap. The gigabyte for other uses comes from the sum of the budgets in [storage](../crates/quorate-store/README.md).
