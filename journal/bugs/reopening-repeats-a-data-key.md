# `reopen` could repeat the data key of an erased rotation

**Found by** the author of [the closure](../closing-a-namespace.md), a model, who listed it as left.

**How it showed.** With eras an hour ahead of the clocks, a restore erased three rotations that had kept a thief. With no record of those, `reopen --keep` took the number of the second, and so its key. A liar could then have given the thief new values to decrypt.

**The cause.** A data key is derived from its era, and eras that are ahead of the clocks count by one.

**The fix.** If the last era is over a minute ahead, a reopening leaps by 65,536, and by a random number below 196,608 more. No restore erases that many. Two restores of the same copies meet with a chance of about one in 200,000 for each era between them.

Deriving the key from the last recovery too would be exact. It lost, since nothing in a charter says how its key was derived. Two copies of different releases could sign one plan with different keys, and lose data.

**What stays.** If clocks were fast only after the copies were made, nothing that is left shows it. A later rotation then repeats an erased key if it begins in the very second of that one's number.

**The test** is `a_reopening_repeats_no_erased_data_key_though_the_eras_are_ahead_of_the_clocks`, which fails with the program of 0.5.0. The mutant is `reopening-repeats-a-data-key`.

**The cost.** Such a namespace's eras stay ahead for up to three days longer.
