# A thousand `COPY`s of a long list stopped every caller's writes

An independent tester of 0.5.0, a model, found it. 0.4.1 has it too.

## How it showed

After 1,000 copies of a 10 MB list, in `MULTI` or a pipeline, another caller's writes stopped for 5 to 9 s, and some ended as unknown.

## Cause

An anchor has room for 256 owners, and each further copy gets pages of its own. `Plan::finish` built those for all 744 on the client's thread, and only then compared their sum with the limit of 32 MiB.

## Fix

It keeps the sum as it goes, and refuses at the first list that passes the limit. So one run builds at most 32 MiB and one list.

## Test

`a_run_spills_no_further_list_once_it_has_passed_its_limit` in crates/quorate-client/src/lists/plan.rs counts the lists that were planned. The mutant `every-copy-is-spilled` is the old order.
