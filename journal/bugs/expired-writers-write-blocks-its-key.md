# An expired writer's unfinished write blocked its key

**Found by** a second reader, a model. The tests' helper `appears` had hidden it by restarting the silent server. No release had it.

**How it showed.** One member held a write of a credential that had been expired for a minute, or whose sessions alone were ended. While another member was down, the key's gets and puts failed, and so did every scan.
With two such writes on two members, they failed although all four were up and honest.

**The cause** was [the first fix against planted writes](expired-writer-plants-through-a-liar.md). A client took the write only from f+1 holders, and can pass over it only if 2f+1 members show nothing that high.

**The fix.** A member that may have promised the write's ballot before the credential ended now counts like a holder. [Unsettled ballots](../unsettled-ballots.md) has the rule, its argument, the options that lost and the cost.

**The tests** are in `hostile/ended_signers.rs`. Four of those that end in or contain `no_key` failed before. `two_unfinished_writes_of_an_expired_writer_block_no_key` was expected to fail, and now passes unchanged.
`a_put_that_its_credentials_end_cut_short_blocks_no_key_while_a_member_is_down` has a real client and real stores.

**What is left.** The old test with a member down made its write ten minutes after the expiry, with no prepare. Only a thief does that, and a thief can stop its namespace anyway until it is revoked.
The other members see exactly what they see of a planted write, so believing it would undo the fix against those. Nor can a get pass over it. The holder may have overwritten a write that it, the silent member and a liar have saved.
That test stays as `known_issue_an_expired_thiefs_unprepared_write_blocks_its_key_while_a_member_is_down`.
