# Ids from `math.random` repeated

**Found by** an independent tester, a model. Of 300,000 ids of 32 hex digits, 9 were duplicates.

**The cause.** Each script began a new sequence, so that a rerun would draw the same numbers. Its seed had 32 bits, so two of about 80,000 scripts shared one. Redis goes on with one sequence.

**The fix.** The seed has 256 bits. After `math.randomseed` a script gets POSIX's `lrand48`, and so the numbers that Redis gives it.

**Test.** `every_byte_of_the_seed_counts` could not be written for the old seed. The tester's script failed before, and passes now.
