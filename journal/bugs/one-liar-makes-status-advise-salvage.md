# One liar makes `status` advise a salvage

An independent tester of lying servers, a model, had one server report a made-up wait. `status` told the operator of a healthy group to run `salvage`, which can lose writes.

The advice came from that server's report alone, and `apply` had the same mistake. Both now advise a salvage only if f+1 members report a lost disk or the need for one. Otherwise they say that too few bear the claim out.
The server's own row still quotes what it claims to wait for. The cost is that the advice is withheld while the members that could confirm it are down.

`it_takes_f_plus_1_members_to_advise_a_salvage` shows it.
