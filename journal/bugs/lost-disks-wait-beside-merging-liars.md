# Lost disks wait beside liars that are merging too

The stage `storm` of the promises found it, on real processes at f = 3. It is open, and has no test in memory.

## How it shows

After the faults had ended, three honest members of one group went on merging for 85 s, during a rotation. Each said that a key waited for a writer. Three other members also called themselves lost, as the liars do after each new incarnation.
Four members voted, so no writer had a quorum.

## What is known

This is from the logs alone. With four voters a merge needs every member, and at most f of them lost. Liars can stall that by design, and the remedy is to declare them faulty. The stage does not do that.

Two things still look wrong. The honest members named a key and not the members that they waited for. And they reported themselves as voting while their namespace had yet to merge. Nobody has checked whether the merge would have ended with quiet liars.
