# An expired writer's unfinished write blocks its key

This is open. A second reader, a model, found that the lists of bugs lacked it, and that the tests' helper `appears` hid it by restarting the silent server.

**How it shows.** One member holds a write of a credential that has been expired for a minute, or whose sessions alone were ended. While another member is down, the key's gets and puts fail, and so does every scan.
With two such writes on two members, they fail although all four are up and honest. A `revoke` of the credential frees the key.

**The cause** is [the fix that keeps a liar from planting such writes](expired-writer-plants-through-a-liar.md). A client takes the write only from f+1 holders, and can pass over it only if 2f+1 members show nothing that high.

**Why it stays.** That file shows that a get with one member silent must either wait or believe a planted write. Undoing the fix would trade a stall for a wrong answer.
The argument does not cover two writes with every member answering, where neither can have been saved. A rule that passes over both changes the register, and was not tried. Nor were the certified ceilings that the other file proposes, which should end both stalls.

**The tests** are `known_issue_an_expired_writers_unfinished_write_blocks_its_key_while_a_member_is_down` and `known_issue_two_unfinished_writes_of_an_expired_writer_block_their_key_with_no_fault`.
