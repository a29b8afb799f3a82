# A lost disk said that it votes while most of its keys were missing

The stage `storm` of `tests/promises` found this, for the model that was mending [stalled merges](merge-restarts-with-a-liars-session.md). No release had it.
The stage harms a disk only while fewer than f are harmed, and counts one as recovered once its server votes. It ended with five of ten disks lost in the busy namespace, and so needed a salvage.

A namespace that waits for a writer must hold up no other, so a replica votes without it. The test for that was too easy to pass: the watermark had not risen for 2 s, and the namespace either lacked voters or had one undecided key.
A watermark does not rise during a rebuild, and liars that come and go cause both of the others. So a replica said that it votes with 1,300 keys still to fetch. It answered for none of that namespace's keys, so no answer was wrong.
But an operator who replaces disks in turn would have taken the next one.

A namespace is now blamed only after 2 s, or 5 s on a lost disk, in which both of these held throughout.

- Its merge stored no key that more than f peers had listed.
- The replica had sessions with 2f+1 peers that vote as replicas, or with everyone.

`sessions::a_lost_disk_does_not_blame_a_namespace_for_a_lack_of_voters`, in `tests/register/passes`, is the test. The price is that a tenant's undecided key delays each of a lost disk's two merges by 5 s, where it was 2 s.
