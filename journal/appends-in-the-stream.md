# Giving only an append's elements

## The problem

`changes` read and printed all of a long list at each change, so a busy history cost the square of its length. It printed 195 MB for 2,030 payments.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Hash what was printed, and print only what follows | It is plainly right, but still reads every page |
| Keep each list's length in the cursor | The cursor would grow with the keys, and a length does not show an edit |
| Give pages as events of their own | Each consumer would have to join them |
| **Remember the last head that was given for each list, and compare heads** | Chosen. A saved page never changes, so two runs that begin at one place of one series have the same elements |

The stream reads only the pages after the common prefix. Those begin with the elements that the old head held itself, so it compares them with that head, and gives exactly the new ones.
If a page has been swept meanwhile, it gives the whole of a later value, and forgets the head. It remembers 16 to 32 MiB of heads for each group.

A line says how many elements to keep, and not only what to add. So it also serves a trim or an edit, and a consumer that applies it twice is still right.

## What is left

A list's first change in a run is whole. So millions of histories that each change seldom gain nothing, and a merchant's gains all. A list that grows at its front gains nothing either.
The library has no such event, since a new variant of `Event` would break programs that match on it.
