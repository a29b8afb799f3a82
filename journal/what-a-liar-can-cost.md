# What a liar can cost an honest program

The aim is that no liar's message makes an honest program spend time, memory or traffic beyond a bound. A developer, a model, read the places that take one server's word, and tried three leads on real processes.

## Where I looked

| Place | Bound | Verdict |
|---|---|---|
| A follower's listings, lookups, fetches and pulls | The share, and its ration | [Partly fixed](bugs/a-followers-pulls-starve-a-copy.md) |
| A peer's requests for facts | Four in each turn, of up to 1 MiB each | [Fixed](bugs/liars-ask-and-tell-without-end.md) |
| A peer's pages of reports and receipts | A rest of 20 µs and 4 µs for each | [Fixed](bugs/liars-ask-and-tell-without-end.md) |
| Its pages of facts | They must be in order, and one that brings nothing is followed by 2 ms of rest | Holds |
| Its standings, incarnations and fences | The allowance, and 50 ms between fences | Holds |
| Its maps, drafts, ceilings and other facts | What is known costs no check. A forgery ends the session, or is followed by a second in which those go unread | Holds |
| Its overrides | A forged one costs a check and is only refused, but only while the replica waits for an override | Left |
| A fetch that it trickles | Its claim ends after 500 ms. A lookup with a key that nobody else can give waits 70 s in place of 1.5 s | Bounded |
| Endorsements in its reports | 100 µs of rest for each check, and now the ration | Bounded |
| An old owner's answers to an heir | One page for each request, outside the pace | Left, as a flood |
| In a client: standings, maps, credentials, revocations, eras and ceilings | The allowance. What is known costs no check, and a ceiling is checked only when it is needed | Holds |
| In a client: answers, tells and offers | `retained_reply_bytes`, and the tests of `hostile/chatter.rs` | Holds |
| In a client: sessions that come and go | The dialler's backoff. Each new one costs the kept promises | Bounded |

I did not read the feeds of backups and streams again, nor the operator's commands.

## The leads

All ran on four servers with one liar, on debug builds and busy cores, once for each variant.

| Lead | What was run | Result |
|---|---|---|
| A voter that gives no facts keeps restarted replicas from taking writes | The attacks `omitting-feed`, `endless-feed` and `silent`. Each honest server was killed and started in turn, and then all three together | Refuted. A write succeeded within 0.8 s of each of the 12 starts. A restarted voter needs 2f peers, which the honest ones are. If one of those is down too, silence stalls the group anyway |
| A server that trickles bytes slows every large read | A relay gave each of its callers 20 kB, 400 kB or 4 MB a second, beside gets of 200 kB, and then a copy of 100,000 keys to its replacement | Refuted. The p99 was 25 to 31 ms against 32 ms, no get failed, and the copy took 1.7 to 2.4 s against 1.9 s |
| Liars during a group's restore | The attacks `mixed`, `stale` and `hiding`. The liar kept its later disk and was not marked | `cluster restore` and `reopen` ended within 14 s, and all 2,000 keys could be read. The liar brought back 1,700 to 2,000 of the erased writes, as the threat model says that it can |

## What is left

A liar can send cheap requests, refused ones, or replies that nobody asked for, as fast as its link allows. Each turn takes only so much of a session, so clients keep their turns, but the server is never idle.
`known_issue_a_peers_requests_outside_repair_keep_to_no_pace` shows it. Ending the session of a liar would gain little, since any stranger can spend as much on handshakes.
A bound would have to be on the time that each server's input takes in `quorate-net`. It would need to tell solicited replies from others, or it would slow every honest copy.
