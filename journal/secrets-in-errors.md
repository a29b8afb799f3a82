# Keeping secrets out of errors, and names usable

## The problem

An error about a file names its path, and people paste a secret where its path belongs. In 2c4042e only `restore --identity` guarded
against that. The argument parser, the TOML parser and the JSON parser also quoted what they refused, such as a card number, and
`--help` printed the values of environment variables. The tests had checked that errors name their cause, and not what else they say.

## Refuse at the door

| Option | Why not, or why |
|---|---|
| A guard at each message | Dozens of places print a path, and the next one would be forgotten |
| Filter standard error and the log | It misses library callers, and `keygen "$SECRET"` would still make a file with that name |
| Refuse a secret where arguments and TOML are read, and in the file error type | Chosen. No later code sees it, and the message can name the setting |

A secret is recognised by its marker, or by being 72 or more hex digits, since a double click selects only those. Keys, values and
prefixes are exempt, because storing a secret is what the product is for.

A value or a password has no form to recognise. So where one is the likely slip, the word is never shown: an unexpected argument, the
path of `--file`, and the data in a parser's message. A short word of letters that follows `--`, or stands as a field's name, is still
shown, since that is nearly always a typing mistake that the user needs to see.

## Names that `list` prints

`list` escaped backslashes and control characters, and no command undid that. So `del` on a listed name deleted another, absent key and
succeeded. Printing raw names fails for a newline or a NUL, and lets a writer send escape codes to a terminal. Unescaping every
argument would change the meaning of each existing key that has a backslash. A prefix that marks the few awkward names changes only
keys that start with it. Just the spelling that `list` prints is decoded, so a script that checks a plain name can't be given an alias for it.

`put flag -h` was the same kind of fault: help exits with 0. Help is now an error when a key is given too.
