# The procedure for rescuing moved keys left an intact group lost

An independent tester of the operator's tools, a model, found it by following the manual word for word.

The procedure swaps the disks of groups that are not being restored, and did not say to empty `runtime_dir`. A server whose marker there does not match its disk counts as `lost`. So the backup failed, and the
intact group then needed `salvage`. No data was lost.

Both steps now say to empty it. The tester's script, whose control does that, passes with it. No code changed, so it cost nothing.
