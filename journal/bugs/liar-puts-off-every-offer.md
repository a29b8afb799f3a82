# One liar could keep an unfinished write open for good

Simulator seeds failed to converge during the switch of cores. No release had the bug.

A replica offers an undecided key to a writer, unless a newer write is still on its way. It took any one member's word for
such a write. So a liar that showed a top far ahead put off every offer, and the namespace's watermark stood still.

A newer write now counts only if the replica has it or f+1 members show it. The cost is an early offer, and so one get, when
only one honest member has a new write. The schedule is `liar-shows-a-newer-write`.
