# A limit of one command splits a transaction

**Found by** the independent tester. No release had it.

**How it showed.** `MULTI`, `BITOP OR year` of 365 days, `DEL` of the days, `EXEC`. Valkey stores the union. The gateway refused the `BITOP` for its limit of 64 MiB, and still deleted the days.

**Cause.** A value that is too long already failed its whole transaction, since a program that is right on Redis expects no such error. The five limits on work and replies came later, and each returned a plain error.

**Fix.** All of them use one constructor, `Reply::past_limit`, and the one place that runs a command's function notes any such reply. A new limit can't forget to.

**Test.** `a_short_request_gets_no_boundless_work` checks the note for each limit. The tester's script showed the fault, and passes now. The fix costs nothing.
