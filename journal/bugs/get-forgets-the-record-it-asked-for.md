# A get forgot the record that it had asked for, and never ended

## Found

A model found it while it replayed [nine seeds](../sweep-failures.md#the-nine-seeds-that-were-left) that had failed `Liveness`. With the two fixes that end the eight others, seed 30742701 no longer failed after a second.
Its get ran for all of its 45 s.

## Cause

Two members had a newer record than the two others, and it was not in their caches. The get wrote the older record back to them, and a little later asked them for their own. Both requests waited for
the same read of the disk, and were answered in one turn. The answer to the write-back showed the newer record, and used up the session's room for that turn. So the second request was refused as overloaded.

A refusal makes a round forget all that the member has said, so that it can be asked afresh. The get forgot the record that it had just been given, and did the same again every 200 ms.

The seed's sessions have room for one record a turn. At the default of 8 MiB, a client's other reads must leave just that much on every try.

## Fix

A get ignores a refusal for overload from a member that has shown it a whole record, and that holds all that was written back to it. Nothing is left to ask of that member.

## The same mistake elsewhere

A prepare also asks members for their records, and forgets a member that refuses. It asks a member only once that has answered, so the two requests never meet in one turn.

## Rejected

Keeping a member's answers after every refusal would let a liar add one more large record with each, since a member that refused is asked again.

## Tests

`a_get_keeps_a_record_whose_member_refuses_to_show_it_twice` failed before the fix, and the mutant is `refusal-voids-a-shown-record`. With the fix added to 0.2.0's source, the seed's get ends after 0.14 s.

## Cost

A get that a lookup did not settle keeps a short list of members. No message changed, and it was not timed.
