# Exports that begin at once

## The problem

An export read the whole namespace into temporary files before its first line, and a kill kept nothing. At two billion keys that is hours with no output.

## What can't be done

An export is a snapshot with one line for each key. If its instant is its start, it needs the old value of a key that changes before it is read, and replicas keep none. If its instant is its end, it must take back lines that it has written.
A pipe can't, so **an export to a stream still needs its copy**. Lines that correct earlier ones would break every program that reads 0.4.1's exports.

## The options for a file

| Option | Verdict |
|---|---|
| Replicas keep replaced values while an export runs | No. Any reader could make a server keep hours of writes |
| Make the temporary copy resumable | It would still be a copy, with no line until its end |
| Scan into the file, and blank the outdated lines with spaces | No rewriting, but tools that match the start of a line would miss lines, and 0.4.1 refuses 8 MiB of spaces |
| Scan into one file, and copy it to a second while punching holes | It needs twice the room on a file system that can't punch |
| Leave a gap at the start, so that lines can move without overwriting unsaved ones | The unfinished file would begin with zeros, and `import` could not say that it was cut short |
| **Scan into the file, and move its lines in place through a journal** | Chosen. It writes the part after the first outdated line twice more |

It is a backup's design with one range: a mark, a scan, and increments. Those run each minute, so an export may outlast the grace. A gap makes it begin anew.

| Rule | Without it |
|---|---|
| The last increment is on disk before any line is removed | An increment also gives unchanged keys, such as an intent's premises. After a kill the next may not, and their lines would be gone |
| An increment's record outranks the scan's, whichever was put aside first | A scan reads ahead. The first version let the later record win, and an export of over a minute had old long lists and torn transactions |
| Heads and pages wait in `FILE.aside` | A page can be swept between the instant and its reading |
| A run that resumes hashes what it keeps | An edited or replaced file would become part of a snapshot |
| Its increments need the clocks only if a key has a deadline | An export from a machine with a wrong clock worked before |

## What it costs

A key that was written in the 15 s before the export is read twice, since a mark trails the writes. Directly after a restore of a million keys, which is all of them, an export so ran at 65,000 keys a second, where the old one did 133,000.
Long lists take their room three times at the end, in `FILE.aside` and in two temporary files. A run that resumes reads its own file once, and no key again.
