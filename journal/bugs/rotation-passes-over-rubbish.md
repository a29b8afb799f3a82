# A rotation passed over a key whose record did not decrypt

[A review](../review.md) had admitted it. It is fixed.

## How it showed

A kept writer signed a record of the new generation that does not decrypt, and only one server had it. The owner's prepare found it, failed, and went on to the next key. The saved value beneath it was
never carried. So once the rotation had ended, the key read as absent or as unreadable, by which servers answered.

## Fix

The owner now treats that record as any other that its update finds. If it is not saved, a get follows, and if the get finds the old record, the update stores what its prepare found.
So the key ends either carried or with that record saved, and a backup names it. The review had rejected this because a liar could show the record to prepares and hide it from gets.
[A later fix](liar-stops-a-rotation.md) had already dealt with that, so the change is one line.

## Test

`the_owner_saves_a_write_that_does_not_decrypt` hides the record from gets. It fails under the old rule, which is the mutant `rubbish-passed-over`.

## Cost

Nothing on the data path changed.
