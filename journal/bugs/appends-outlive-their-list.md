# `changes --appends` built on a list that its consumer had let expire

**Found by** an independent tester, a model, who renewed lists 30 ms before their deadlines. Of 20 copies, 17 to 19 were wrong.

**Cause.** The stream compared a head with the last one that it had given, whatever that one's deadline. The line came after that deadline, and told the consumer to keep elements that it no longer had.

**Fix.** A change that puts the deadline off, or removes it, gives the whole list. Doing that only near the deadline would rest on timing, since a consumer may read its lines at any later time.

**Cost.** A list whose lifetime is renewed at each append gains nothing from `--appends`.

**Test.** `a_stream_of_appends_has_each_element_once_and_follows_any_other_edit`, with the mutant `tail-outlives-its-list`.
