# A newcomer refused every write, and its clients did not heed that

**Found by** a developer, a model, in a trace of `bench/failures`.

**How it showed.** Beside three liars, payments took up to 440 ms for half a second after a replaced server's successor had merged. It gave no vote in that time.

**The cause.** A newcomer's minimum ballot is the old group's ceiling, up to two seconds ahead. A client puts aside the refusals of f members, so that liars can give it no work. While the liars helped, six honest members and they were a quorum. Whenever they stopped, each call had to time out before it passed that minimum.

**The fix.** A client passes the minimum that a newcomer shows, once in a switch and as far as a ceiling bears it out. The map names the newcomers, so no other liar gains by that.

**Test.** `a_client_passes_the_minimum_ballot_of_a_newcomer_once`.
