# An override that was signed offline can't be delivered

An independent tester of the operator's tools, a model, followed the manual with the operator's key on another machine. Every replica denied `cluster deliver`, so a group that waited for a `vouch` stayed down.

A replica took an override only from a session that it knew by its key, and without the operator's key the command uses a client's credential. The only test of `deliver` had the key at hand.

Any session may now bring an override, as it may bring a map. The operator's signature and the wait's ticket were always its only authority. Maps and orders, the other things that the operator signs, were already taken from clients.
A client can make a merging replica check a signature, as it can with a forged map. A replica of 0.2.0 still denies the request.

`an_override_is_delivered_without_the_operators_key` failed before the fix.

The fix costs nothing on the data path.
