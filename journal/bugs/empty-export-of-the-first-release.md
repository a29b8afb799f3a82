# `import` refuses 0.1.0's export of an empty namespace

**Found by** an independent tester, a model. It stays open, because no fix is possible.

Release 0.1.0 exported an empty namespace as a file with no bytes. An export that is killed before its first line leaves the same file, and to import that with success would hide a lost backup.
Nothing in the file tells them apart. The refusal loses nothing, since the file has no key, and the changelog names it.

**Cost.** No code changed.
