# Reading the code against its promises

The simulator checks answers. It does not measure memory or CPU, its liars answer only when asked, and it has one
namespace and an honest operator. So the code was read, by a model that wrote none of it, for what that leaves out, and
against the documentation of the libraries that it uses. Every fix below has a test that failed first. Most are in
`crates/quorate-member/tests/hostile`. The costs of the attacks were reasoned from the code, not measured.

## Faults found and fixed

| Who | What it could do | Fix |
|---|---|---|
| The operator | Admit a second owner, and sign a rotation with its own data key. Clients would encrypt all later writes under it | A client takes a decree only under its own admission |
| A liar | Keep a key from ever being fetched. Followers left a key to the peer last asked for it, and a liar that answered promptly and listed the key again was always that peer. That stalled every merge | A follower also counts its own wait |
| A liar | Feed a rebuilding replica every proposal ever made. With no records yet, all looked live, and went to memory and into each checkpoint | Past 64 MiB, records are pulled first |
| A liar | Replay old proposals in background repair, and push out those that clients still pursue | Only a merge takes proposals |
| A liar | Send 8 MiB of absent testimonies, each a byte on the wire and about 200 in memory | The decoder takes 64 |
| A liar | Send forged maps, credentials, rotations and standings unasked, or real incarnations, at a signature check each | An allowance for each session. A standing past it is postponed, which is only a delay |
| A liar | Have honest replicas send every session a standing with every reply, by offering incarnations outside the rate limit on fences | Only fences are announced at once |
| A liar, a reader | Ask for 128 pages, fetches or audits in a turn. A liar could also open any number of sessions | 4 in a turn; 4 sessions a peer |
| Any writer | Pick ids that all collide in a replica's hash tables. Foldhash's `FixedState` multiplies by a public constant whatever its seed, and its documentation warns of this | aHash, with all four keys from the secret seed |
| Any writer | Leave proposals unstored without limit, or queue prepares from sessions that it then closes | Limits for each namespace |
| Any writer | Push another namespace's proposals out of memory, so that its updates end as unknown | That memory is kept by namespace |
| A stranger | Fill the connection table, by sending one frame on each | Any caller that has not shown who it is can be displaced |
| A stranger | Offer forged maps without end | The first ends the session |
| Nobody | Listing read only n of a standing's incarnations, though a change makes more | It reads 2n |
| Nobody | The gateway escaped label values that `prometheus-client` escapes | Once |

Refusing a proposal for lack of room looks like being outbid, item by item. Refusing the batch would have refused the
records in it too, and storing those is what makes room.

A rate limit in the network layer was considered for the floods, since delay is always safe. It fails: liars' fences
make honest replicas send standings, so the limit would have throttled honest sessions.

## Checked, with no fault found

| Area | What was checked |
|---|---|
| Signatures | Each statement has a length-prefixed domain and the cluster, so none can be taken for another or for a TLS handshake. The cache of checked roots covers the signer and the signature |
| Merkle trees | Leaves and nodes have different domains. Paths are bounded, and spare side bits refused |
| Sealing | Nonces are random. The associated data has the cluster, key and version. The name inside is compared on reading |
| TLS | Version 1.3 only, no resumption, ALPN required. Both sides' handshake signatures are verified, and the replica's key is pinned. rustls updates traffic keys itself |
| fsync | Files are synced before a rename and directories after. A failed sync poisons the writer. The marker is written between the sync and the first read |
| age | Streams are finished, and read to their end. Parts are bound by the manifest's hashes |
| Redis | Integers, inline commands, `SET` options, `HELLO`, `AUTH`, `RESET` and RESP3 types, from memory at first, and later beside real servers (below). Errors can't hold a line break |
| Namespaces | A client names keys by id alone. Write-backs and offered facts are held to the session's namespace |
| Arithmetic | Counters, steps and ballots from peers use checked or saturating operations |

## A second reading, with the documents open

The first reading took Redis, age and fsync from memory, and passed all three. A second model repeated it with the
sources below, and found faults in two. Each fix has a test that failed first.

| Read against | How | Found |
|---|---|---|
| fsync(2) and rename(2), Debian's manpages-dev 6.03 | Every call that changes a directory was listed, and commands were then run under strace | `export`, `import`, `backup` and `restore` each left a changed directory unsynced, so a finished backup or export could vanish in a power cut. The operator's ledger and `dev` made directories the same way. `export` could replace a file made while it ran |
| fallocate(2) | Each listed error was traced through the appender, and EINTR was injected with strace | EINTR failed the commit, and the replica condemned its disk and exited. Rust's standard library retries its own calls, but rustix does not |
| Redis 8.8.0 and Valkey 9.1.0, on Unix sockets | 86 written cases of login, introspection, inline quoting and broken framing, and 27,547 random replies from `differential.py` | No random reply differed. Of 28 cases that did, two kinds mattered: a form feed split an inline word, so `DEL` could name other keys, and `COMMAND` marked nothing `write` or `readonly`. The rest are the wording of errors, the server's name, and details that [the manual](../docs/gateway.md#commands) now lists |
| age 1.3.1, the reference program | It opened our backup, and we restored one made for its key | They agree. The crate calls itself a beta, which the threat model now says |
| rustls 0.23.49 | The documentation of `read_tls` and `refresh_traffic_keys`, beside `stream.rs` and `tls.rs` | Nothing. Plaintext is drained after each read, as it asks, and it renews traffic keys itself |
| aws-lc-rs 1.20, ed25519-zebra 5.0.1 | The documentation of `from_seed_unchecked` and of batches | Nothing. The hazard of the first is passing a public key, which the kinds of key file rule out |

Reading the admin code beside the replica found one more. `namespace revoke` took a status for its receipt, and a replica
answered that from memory. So a crash, or a full disk, could undo a revocation that had been reported. A new request that
waits for the disk was considered. Refusing that one session's status until the commit lands needs no new message, since
the caller already asks again when a replica is overloaded.

The tests that need strace are ignored by `cargo test`, and `tests/run` runs them. A power cut on ext4 would have been a
weaker test: its journal commits unrelated names together, which hides a missing sync of a directory.

### Mutants for the rules that had none

| Rule | Mutant | Caught by |
|---|---|---|
| Nonces are random | The nonce is made from the version | A test with two clients. The old test used one, so a counter for each client would have passed |
| A digest leaves out its signer | No digest is ever given a signer, so the mutant has that rule's effect: one's own proposal, signed anew by another, looks like a rival's | `Linearizable`, at seed 90 |
| A merge takes in revocations | A merging replica ignores them | A test that calls the replica in the millisecond in which it first votes |
| A record can always be handed on | Its writer's credential is not stored | `OneSuccessor`, in a directed schedule |
| A revoked writer's records stay valid | Repair drops them | A test. The first form of this mutant escaped, because it broke only one side of an "or" |

The last two were not known to be missing. The directed schedules take 3.4 s on one thread, and ran for each mutant in
turn. They now run for several mutants at once.

### The changes for speed

Each change that followed was read as it landed, for a wrong answer, a lost or doubled write, a queue with no bound and
a weakened test. None was found to break a promise. These took an argument:

| Change | The question | Why it holds |
|---|---|---|
| Errands | Can an origin and its agent both apply a write, across a second draft, a refusal or a rotation? | Only the agent ever proposes a draft that nobody has accepted, and only with every origin's word. Any failure to finish one is reported as unknown |
| A vote for an outranked put, unchecked | Can it save a put in a closed generation? | Its generation is still checked, and the record that covers it was verified |
| A read waits on its write-back alone | What if a rotation makes replicas refuse that? | Learning a rotation restarts every round |
| Requests are encoded before the poll | Can a get share a read that has already left? | No byte leaves before the flush, which follows the poll |
| A writer names an update's base | Can it plant a false version? | An entry counts only for its own key, and while the index holds its fingerprint |

Found on the way:

- The store's spare segment mishandled a full disk, and its read without waiting mishandled the end of a file.
- Remembered versions were looked up by fingerprint alone, which allowed a search across namespaces. They now name the key.
- One mutant's broken form was a statement, so for a while no mutant could be built. `cargo test` does not notice that.
  Its rule was caught only at seed 5283, and now has a test of its own.
- `bench/live-change` no longer prints the p99 of hot keys, which its JSON still has. The grid that aligns batches with
  commits needs wall clocks that agree within a commit interval, as they do on one machine.

## A third reading, of the five core crates

A third model read all the source of the protocol, store, network, replica and file crates. It looked hardest where the simulator
stands in for something: the endpoint, the store's limits and the ranges of settings. It found no wrong answer and no lost write.
Each fix has a test that failed first. The sizes are reasoned from the code, and the tests use smaller ones.

| Fault | Effect | Fix |
|---|---|---|
| A map changed only a server's name or provider | Clients and followers dropped their state and asked to connect again. The endpoint ignores that for the same address, so no new session ever came. Renaming more than f of a group stalled every running client, and could stop repair | They compare only the address and key |
| Only gets had a budget for values in replies | A writer could hold a key's turn, queue 131,072 prepares with turns of no length, and have a 1 MiB record read for each in one poll. Write-backs that a large record outranks did the same | 256 MiB in a turn |
| Ceilings and incarnations were staged one by one on a full disk | A writer that had filled the disk could then fill memory | Only the last of each is staged, once there is room |
| `page_records` above about 26,000 | Eight pages' worth, which a distant follower asks for, could pass the frame limit. Its session ended each time, so it never merged | A reply lists at most 131,072 |
| `max_staged_bytes` above about 440 MiB | A slow disk could gather a commit that the store can't take, and was then counted as lost | It counts as at most 240 MiB |
| No file descriptor for a new segment | The commit failed, and the disk was counted as lost. Members of a group reach that limit together | It counts as a full disk |
| `runtime_dir` inside `data_dir`, by a link or `..` | The check compared spellings. A restored copy would have brought its marker | Paths are resolved first |
| Listings had no allowance | A liar could have any number of maps and standings checked | The same allowance as other sessions |

The simulator missed the first because its network redials whenever it is asked, and its operator changes only addresses. The
interface said "asked again, for a new address", and nothing held the machines to it.

The two settings keep their ranges, since a configuration that loads today must go on loading.

The commits since the second reading were sound. The random pause after six lost ballots only delays the report of a failure that was
already decided, and gives up the place in line first.

Left alone:

- Three machines each drop the requests meant for a replaced session. Each is one `retain` over its own type of output, and a shared
  form would need a trait.
- A caller that shows a forged credential is marked as known before the credential is checked. For the 2 s in which its connection
  closes, no newcomer can displace it. Filling the table so takes 16,000 handshakes a second, or fewer under a low limit on open files.
- What rustls holds of an unfinished handshake, up to 64 KiB, is not counted toward an endpoint's buffers.

## A reading of the commands, library and gateway

These were the faults that needed a choice. The smaller ones are in [the changelog](../CHANGELOG.md). No fix here was timed.

| Fault | Choice | Why, and what it costs |
|---|---|---|
| Revoking a mistyped public key succeeded, and left the thief in | `issue` lists each key beside the owner's file, and `revoke`, `share` and `rotate --keep` refuse any other | No server knows which credentials exist, so only the owner can tell. Keys issued earlier or elsewhere need `--unlisted`. The first version lost the entry after a torn line, so each now begins with a newline |
| A restored directory learned the later maps, and its old `servers.toml` then undid them | The list is set aside before the newer map is recorded | Otherwise a second `apply` would have used it. An old list put into a current directory still looks like an edit |
| One record that did not decrypt stopped `list`, `export` and `backup` for good | They still stop, unless given `--skip-unreadable` | Copying the data is the last remedy for a theft, but a backup should not leave keys out unasked |
| A small `max_in_flight` or `max_bytes_in_flight` failed bulk work as overloaded | Each job keeps within half of both | The docs had only told users to leave room. The other half is for the client's other calls, so two jobs at once can still fill it |
| `--certificate` could save a map that arrived just after the votes | The client gives the map of the certificate's own epoch | The newer map does not verify it |
| Two callers refused to rename over a device, and the others did not | The check is in `quorate_files::replace` | It covers every file at once. A link that used to be replaced is now refused |

## Reading the fixes

A fourth model read only the 35 commits that followed those reviews. Its two serious findings were both in a fix: the guard that keeps a restored
operator's directory from signing a rival map.

| Fault | Fix, with a test that failed first |
|---|---|
| The guard took f+1 answers as proof that no newer map exists. They share one server with the 2f+1 that hold it, and that one may lie, or have lost its disk | 2f+1 voting members of a group in force. At first only `lost` ones were left out, and the independent check pointed out that a rebooted copy of an old disk may be only `unproven` |
| `apply --skip-copy` resumed a change and signed with no answer at all | The check comes before the first signature, whatever it is |

f+1 had been chosen so that a stalled group could still be given new members. No count does both: with f+1 answers, a liar and f stale
servers look the same as a stalled group. So the default is safe, and `--assume-newest` is the operator's word, like `vouch` and `declare`. The first
attempt asked before every resumed copy, which hid the advice that `apply` gives a stalled group, and stopped `dev replace` from mending one. Two existing
tests caught that.

Left alone: a backup that is killed and resumed with `--skip-unreadable` reports only the last run's count of records left out.

## Reading the second round of changes

A fifth model read the product's changes since 2c4042e: the format `log-2`, checkpoints, the bounds on facts and proposals, quotas, recovery,
adoption, settling, and the gateway's timeouts. It did not read the network crate's changes, the bulk commands or the operator's commands. It found no lost
write. Each fix has a test that failed first. No fix was timed, and the sizes are reasoned from the code.

| Fault | Why the tests missed it | Fix |
|---|---|---|
| `SETTLE` returned a value, and an earlier `SET` through the same gateway then replaced it. The gateway answers "unknown" for a client thread that is late. That thread began the settle before it noticed the put's deadline | In the simulator and the library's tests, only the client itself ever says "unknown" | An update looks for a put in doubt again when its prepare ends |
| The same, if the key's slot had moved to another client, which overload also causes | The gateway's tests have one store | Until an answered put ends, no update or settle of its key starts, on any connection |
| An update past its deadline still rode in another's proposal, after the gateway had answered it | The same as the first | It is left out, and ends as not applied |
| A plain `SET` behind an update in a pipeline joined that update, so it did not override an unknown put as the manual says | Either way is linearizable | It is always a put, which costs a burst one more operation |
| A stolen writer could stop `rotate` for good with one record that does not decrypt. The command reads one fixed id in each group. The first release had this too | The simulator's owner does not run that code | Such a read counts as answered |
| A kept writer could do the same in the new generation, and no later rotation could begin | No test stole a credential during a rotation | The carry passes over that key |
| One owner could stop every merge at f = 3. Its register had a namespace's room for proposals, and nine peers with twice 64 MiB pass the 900 MiB at which merges stop | The register and that limit were added separately | A register has 2 MiB |
| Each decree or report was sent to every session of its namespace at once. A turn of 1,024 with 2,000 sessions would take over 2 GB | Tests counted what a burst left on the disk | Sessions get the first and last decree of a burst, and its last checkpoint |
| A release overtook a prepare that waited for the disk, which later held the key for a whole turn. On a key that stayed cold, adoptions queued 3,704 of them | The simulator's check of draining found it, at one seed in 600 | A released prepare is dropped |

Ending overdue operations first in each poll would have fixed the first and third at once. But an update whose votes had just come would then end as unknown.

For the undecryptable record in the new generation, saving it before going on was considered. A thief with liars could show it to each prepare and hide it
from each read, and so stall the rotation again. Passing over it gives the thief no more than a delete does.

The first test of the late put passed against the old code. The put was sent again in the same poll as the prepare, and won the race. The test now delays it.

### Suspicions that proved wrong

These were settled by reading, with no test.

| Suspicion | Why it does not hold |
|---|---|
| A slot that comes back loses records to its old rule, or a follower's cursor skips them | The rule ends at the position of the frame that lifts it, and no record of the slot is fetched before that commit. Bookmarks narrow in the commit that drops the slot |
| A crash while an old summary is overwritten loses records | The frames rebuild it. In a store that was once salvaged, the old bad block then counts as damage, which costs a merge |
| A listing that skips pages misses a record that compaction moves meanwhile | It skips no further than the end that it read first, and the record lands after that |
| A merge counts a pass in which it skipped a record for lack of room | Such a pass is not a merge, until it has gone back to the bookmark |
| A merge passes over a saved record whose credential it once turned down | Each merge lists all credentials again, and takes them whatever their number |
| A merge from a peer that has evicted a namespace ends with those keys absent | The order comes before any page that lacks them |
| An adopter gets a long-lost proposal chosen beside the winner | The winner's ballot is later, so each replica that dropped it says "forgotten" |
| Starting ballots afresh drops a promise of the new generation | Clients' requests are refused until the decree is on disk, and the ballots are reset before that is known |
| A writer that lacks an old key carries a saved record over as rubbish | A share has the previous key, and only the owner, who has all, carries anything older |
| A `SET` whose reply does not fit is stored as a delete | A reply of no bytes always fits |

The store's calls were read against fsync(2), fallocate(2), rename(2) and truncate(2). Files are synced before their rename and the directory after it, a
failed sync is never simply repeated, and no allocation has a length of zero, which is an error.

### Tests that were changed

No assertion was found weaker without a change of behaviour behind it. Six pinned seeds for duelling proposers gave way to a directed schedule. Four gateway tests
got a timeout of 10 s because their operations take longer than the new default, and they assert the same. The bound on the log's size now leaves the reserve out.
`differential.py` no longer sends the five commands whose replies now differ from those of Redis on purpose. A bad `HELLO` option was then left with no test, and has one now.

## Left as limits

These are in [the threat model](../docs/threat-model.md).

- Sizes are not padded, so deletes can usually be told from puts.
- The map is public, since a retired server learns of its retirement with no credential.
- A testimony names a stamp with no writer's signature. Adding one would not stop a liar from claiming a new incarnation.
- Repair recognises the fingerprints of recent batches across namespaces, which allows a short multi-target search.
