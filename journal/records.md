# TLS records without copies

## Problem

A profile with call graphs put 21% of a replica's loop in receiving 16 KiB values. Of that, the system call took 6.2 and AES-GCM 5.7. The other 8.8 were rustls's buffers.
It takes in 4 KiB at a time, decrypts in a buffer of its own, and copies each record into a new allocation, from which the stream copied it again.
Small messages paid too, since a replica that shares a core wakes with cold caches, and the path through rustls is long: 4.7% of the loop to receive, besides the system call.

## Options

| Option | Why not, or why |
|---|---|
| rustls's unbuffered interface for the whole session | In 0.23 it still allocates and copies each record, in both directions. Not built |
| The kernel's TLS | It needs a module that a server may lack, so this path would have to stay beside it. Not built |
| **rustls's `kernel` interface, with the records framed here** | Chosen. rustls runs the handshake and derives every key, and AWS-LC seals and opens |

The price is 150 lines that number records, build their nonces and replace a worn key. A mistake there would be serious, so three things guard it. The sealing key is AWS-LC's kind for TLS 1.3, which refuses a nonce that does not rise.
The tests run these records against rustls's own, through updates of both keys. And only one cipher suite exists.

It is stricter than the RFC in two ways, which no release of Quorate meets. A key must have opened 256 records before it is replaced, and a session ticket ends the session.

A frame is now encoded straight into its record, and sealed in place. A record is opened straight into the buffer that frames are decoded from.

## Result

These are shares of a thread's time under the wallet mix at 8,000 calls a second, from one profile of each build on a crowded machine, without the system calls.

| | Before | After |
|---|---|---|
| A replica's loop, receiving | 4.7% | 1.4% |
| The same, sealing | 2.2% | 1.6% |

What is left is AES-GCM itself and the kernel's copy. A batch's ciphertexts are still copied once more as they are decoded, since they outlive the buffer.
