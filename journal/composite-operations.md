# Operations that start other operations

## Problem

The envelope and the scan lived in the library, beside threads and `Instant`. The simulator could not run them, so it had a loop of its own around the real listing, and its values had no envelope. Resuming,
and the rotation's real carry, were never simulated. Transactions, expiry and a consistent `MGET` would all have been written in the same place.

## Options

These were weighed on paper.

| Option | Why, or why not |
|---|---|
| A state machine inside the client for each composite | A transaction has five phases and a recovery path, which is a long enum for what is a page of async code |
| An executor inside the client, which polls async blocks | A transaction awaits its caller's function, which must not run on the client's thread. And a scan uses four clients, since one thread is slower than a group |
| **Plain futures over a `Runtime` trait, polled by whoever awaits them** | Chosen. The core has the logic and no executor. The library polls it in the caller's task, and the simulator with a waker that does nothing |

The price is a hop between threads for each round of a composite. And work that outlives its caller, such as a transaction's clean-up, still needs somebody to poll it.

## What it changed

The simulator's values are real envelopes, and its scans are the real ones. It drops a scan after one entry in five and resumes another from the position. In runs with a lister, the owner carries the keys with
that scan too. 700 plain and 700 rotating seeds completed 3,743 scans and resumed 1,436, and found nothing.

Sorting a large group's ids needs files, so that stays in the library, behind `Lists`.

A rotation used to run four scans side by side, and an export one group at a time, because a position could name only one unfinished slot. A position now has a list of them, and every scan reads four groups at
once. The list's count is one byte, so the `Option` in a released position reads as a list of none or one.

## An update whose function is async

A get and a swap take four rounds, and the swap loses its place whenever it fails. To make the prepare the read, the client has to wait for the caller in the middle of a turn.

| Option | Why, or why not |
|---|---|
| Ask all of a key's waiting functions about the base, and take the first answer | A hot key would do one update an instance, and call each function once for every update before it |
| Wait for each function for as long as it takes | A function that uses its own key waits for itself. And an accept under a ballot that replicas have forgotten can end as unknown |
| Park a slow function in the client | It would keep a place in the flow controller, and the key's state would need one more phase |
| **Wait 100 ms, and then count a function with no answer as writing nothing** | Chosen. The composite sees that, and begins again with its answer ready for the same value. The retry skips admission, and a timer bounds the function |

A version is what a get or the first of an instance's updates found. Updates that are applied together have one stored version, so writes return none: it could name a later update's value.

## The library's surface

| Question | Answer |
|---|---|
| A crate for operators' calls? | No. The released manual shows `quorate_client::admin`, and a crate that depends on the library can't be exported by it again. Those calls are already in `admin`, `keys` and `rotation`, and not at the root |
| How to tell an unset timeout from 5 s? | The default is 5 s and a nanosecond. An `Option` is plainer, and would break every program that sets the field |
| How to export every type? | The common ones are at the root, and the core crate is `quorate_client::protocol`. A list of all would fall out of date with each new field |
