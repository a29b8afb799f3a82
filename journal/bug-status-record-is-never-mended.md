# Nothing mends a corrupted status record

**Found by** the developers, who admitted it in the journal. It stays a limit.

**How it shows.** A stolen writer's credential stores something unreadable under the id of one of the 256 status records. New transactions pass over that record. A key whose lock names it fails every get and update until a put replaces it,
and a backup needs `--skip-unreadable`.

**Why it stays.** No server can cause it, since records are signed. It takes a writer's credential, which can as well overwrite every value, and so lies outside the threat model.

A repair was weighed on paper. Writing an empty record would abort every lock that names it, and some of those belong to transactions that committed and have cleaned up their other keys. That turns an error into half a transaction.
Servers keep no older version from which the decisions could be learned.

## Cost

Nothing changed.
