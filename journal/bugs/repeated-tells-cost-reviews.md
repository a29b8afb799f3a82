# Repeated tells made a client go over a call again

A second reader of the fault tests, a model, [found it](../second-reading-of-fault-tests.md).

## How it showed

A liar sent small messages about one key a thousand times, and the client went over the waiting call a thousand times. A get that had left its lookup, and repeated refusals, had the same fault.

## The cause

Every message that concerned a call woke it.

## The fix

Each member may wake a round eight times between two questions. Its further messages are still taken in. A write goes over them every 2 ms, and a get at its next timeout.

Dropping a message that repeats the member's last was turned down. A liar need only alternate between two, and dropping an honest member's verdict by mistake would hold up a hot key.

A second reader then asked that an exact repeat wake nothing. A write now keeps a hash of the start of each member's last message of each kind (`writes/repeats.rs`). It takes a repeat in, and goes over it within 2 ms, so a mistake drops nothing.
A liar that varies its messages still gets its eight, since those look like news.

## Tests and cost

`repeated_tells_do_not_make_a_client_go_over_a_prepare_again`, `changing_refusals_do_not_make_a_client_go_over_a_write_again` and `changing_tells_do_not_make_a_client_go_over_a_get_again` each counted a thousand reviews before.
The first allows one review, and was an expected failure until repeats were told apart.

A call whose turn is recalled more than three times may wait 2 ms longer for each further one. A client still decrypts and decodes whatever a liar sends.
