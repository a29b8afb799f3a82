# Calls that could not end kept a client's room for replies

The simulator found two such stalls, with that room shrunk to one reply. No release had them. The room goes to the oldest calls, on the assumption that they can end by themselves.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A transaction never got the turn of its last key | Its other keys waited with their turns, and kept the room | A call that has its turn frees what it was shown, and keeps only the promises | `a_call_that_waits_with_its_turn_leaves_its_room_to_others` |
| An offered key was never decided | Each repeated offer began another get. Ten gets of one key took turns with its write, whose ballot had lapsed each time | Offers of a key share the get or write that is under way | `repeated_offers_of_a_key_share_one_get` |
