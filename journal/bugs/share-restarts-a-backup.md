# Sharing the data key restarted a backup

An independent tester of the operator's tools, a model, found it in [the snapshots](backup-holds-half-of-a-transaction.md). No release had it.

## How it showed

Credentials were issued and shared while an export ran. It exited with 3, and said that the key had been rotated again and again.

## Cause

A snapshot begins again when a rotation starts or ends, since that changes which records count. It compared the decrees' whole ranks, which a share raises too.

## Fix

It compares only the generation, and whether the rotation is complete.

## Test and cost

`sharing_the_data_key_does_not_restart_a_snapshot` shares the key in every round, and failed before the fix. It cost nothing.
