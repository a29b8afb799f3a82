# Bounding the gateway's memory

## The problem

The gateway stopped reading a connection that held 64 MiB, and charged all connections to 1 GiB. Three things were wrong with that.

- It had already started up to 4,096 commands whose replies had no size yet. They were checked only against the shared 1 GiB, and only after their
  writes, so a `GETDEL` could delete a value and then drop it.
- It charged, and allocated, a request's declared length.
- A client that sends a whole pipeline before it reads was still sending when the gateway stopped reading. Neither could go on.

The tests missed these because their floods were `ECHO`s, whose replies are as large as their requests and known at once, and their long pipeline had five-byte replies.

## Room for a reply of unknown size

| Option | Verdict |
|---|---|
| Reserve 1 MiB for each read | Strict, but a whole gateway could have only 1,024 reads in flight |
| Tell replicas the largest value wanted | Strict and cheap, but it changes the protocol. Untried |
| Reserve the true size once the value has been read, and put back the commands that don't fit | Chosen |

A read can be repeated. An update's function sees the value before anything is written, so it reserves there, and applies only the commands whose
replies fit. That bounds what is kept. To bound what is on its way, a connection expects values as large as its recent ones, and a new connection expects
1 MiB. That costs a new connection's first deep pipeline two more round trips. A connection that turns from small values to large ones escapes the bound once.

## Who gives way

Closing the largest holder was rejected: among 2,000 connections that each hold half a megabyte, the largest is the honest one with a whole value.
Pipelines may use only half of the budget, and the rest is for each connection's oldest command. While the first half is full, a holder that has not moved
for 2 s is closed.

## Clients that send before they read

Requests are far smaller than their replies, so the gateway reads on into a backlog of unparsed bytes. It does so only while its replies are not being taken, so a
streaming loader is still slowed by TCP. Past 32 MiB, closing the connection would make redis-py send the whole pipeline again. So the gateway counts the
remaining commands, which takes no memory, and answers each with `NOTAPPLIED`.

## Results

One run each, with f = 1, on a machine whose load average was near 30, so the times are rough. A bystander kept setting and getting values of one byte and of 1 MiB.

| Load | Peak memory, MiB: `2c4042e`, now | The bystander's errors | Its slowest command, ms |
|---|---|---|---|
| 4,000 `GET`s of one 1 MiB value, never read | 1,832, 92 | 0, 0 | 5,488, 15 |
| The same over 300 values | 1,670, 70 | 6, 0 | 2,519, 201 |
| The same, after 300 small reads | 1,662, 109 | 8, 0 | 3,319, 417 |
| 2,000 headers of a 1 MiB `SET` | 1,278, 209 | 158, 0 | 160, 431 |
| 50 connections that never read | Now 258 | 0 | 534 |
| 2,000 that never read | Now 1,174 | 1 of 276 | 1,744 |
| 2,000 that stop after 1,000,000 bytes of a `SET` | Now 1,371 | 66 of 476 | 64 |

In the last two the budget is really exhausted, and bystanders notice. redis-py's 200,000 `GET`s of 1,000 bytes used to time out, and took 2.1 s. Of
4,000,000, the first 35,066 were answered and the rest refused, with a peak of 145 MiB.

The accounting costs the serving thread some CPU. In two runs of redis-benchmark with 16 connections, 128 deep, a `GET` took 1.6 and 1.8 µs against 1.4 and 1.2, and a `SET`
2.7 and 2.8 against 2.4 and 2.3.
On the wallet mix with 8,192 in flight, three alternating runs gave that thread 1.85 to 1.96 µs an operation, against 1.70 to 1.81. Its profile is still flat.
