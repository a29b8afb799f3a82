# A write that began below a quota passed it

The developer who [made puts take turns](../no-blind-puts.md), a model, found this in 0.3.0. It needs no fault.

## How it showed

Under a quota of 1 MB, ten puts of 100 KB succeeded one after another, though only nine fit.

## The cause

A write must be refused before it is signed, or its outcome is unknown. But a prepare carries no size, and a replica told writers only whether the namespace was full already.

## The fix

Once less room is left than the largest record takes, a replica tells writers how many bytes are left. A client goes by the least figure that f+1 members are down to, so liars can't refuse a write.
It then reads the parent, as it does in a full namespace, and refuses a write that grows its key by more than that.

Sending the size with the prepare was rejected, since an update knows its size only after it has read the parent.

## What is left

Writes that are under way together each see the same figure, and a transaction checks only whether the namespace is full. The [overdraft](../quotas.md#the-overdraft-as-built) bounds both.

## Cost

In the last few megabytes of a quota, a put reads the old value and keeps no promise, and a prepare's answer may have 15 B more.

## Test

[a_put_that_would_pass_the_quota_is_refused_and_a_smaller_one_is_not](../../crates/quorate/tests/commands/space.rs) failed before the fix.
