# A second machine opened a store that was in use

**Found by** a tester of 0.5.0's assumptions, a model, with two FUSE mounts of one directory.

## How it showed

A second process of the same server ran recovery on the live store, cut its newest segment, and only then exited as a duplicate. The first went on, and counted its disk as lost at its next start.

## Cause

The store locked only its directory. On NFS and FUSE such a lock is local to each machine.

## Fix

It also locks the format file, before it changes anything, and lists the directory again once it has the lock. A new store locks that file's draft, and a rescue locks the file's copy before it takes the name.
A file of its own for the lock was rejected: it must be created on a full disk, and nothing would notice that it had been deleted, which the store does for its format file.

The other locks of `quorate-files` are all on files that are open for writing, as NFS needs: the marker, the operator's, a rotation's, an export's and `update_public`'s. `Lock::is_held` takes an error for no lock, but only `quorate dev` asks it, which does not start where locks fail.

## Cost

Two more listings of the directory at a start. A process of 0.5.0 takes no such lock, and a mount with `nolock` or `local_lock` shares none. NFS itself was not run.

## Tests

`a_second_machine_does_not_open_a_store`, with the mutant `store-locks-only-its-directory`.
