# Keeping freed memory

## Problem

Profiles of every process had the kernel clearing pages, long after the heaps had stopped growing. Each second, mimalloc 3 gives back all that is free at that moment, however lately it was used.
It does so in pieces of 64 KiB, which also splits the huge pages that it asked for. A batch's buffers come and go hundreds of times a second, so they were faulted in again and again.

## Options

| Option | CPU of a `SET`, after over before | Why not |
|---|---|---|
| Never give memory back | 0.86, 0.90, 0.90 | A burst, or the loading of an index, would hold its memory for good |
| Give back only whole huge pages | Of a put: 0.87, 0.94, 0.96, 1.01 | It still frees the largest buffers each second |
| **Whole huge pages, each minute or once the process is idle** | As the first, between two purges | |

The first two rows are earlier measurements, made with mimalloc's environment variables, which still override the choice. A thread looks at the process's CPU time every two seconds, since mimalloc purges only when it is called.
A process never holds more than it once had in use, rounded to huge pages, so no stated bound changes.

## What is left

A page that a process touches for the first time costs far more in a virtual machine whose host has yet to back it: 5 ms for a huge page, against 76 µs. That is paid once for each page of the heap, and once for each page that a growing log adds to the page cache.
