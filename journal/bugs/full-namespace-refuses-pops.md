# A queue that had filled its namespace could not be emptied

**Found by** a model that compared the documents. The manual said that everything but growth works in a full namespace, and the engine's reference that a pop may be refused.

**How it showed.** In a full namespace, 150 of 150 `LPOP`s of a long list were refused, and 46 of 150 `RPOP`s of another. A refused pop is refused for good, and a backlog is a likely way to fill a namespace.

**Cause.** A pop that comes to a page moves the page's other elements into the head, so that the next pops need no page. The head then grows by up to 1 KiB.

**The fix.** That does not count as growth, if the list has fewer elements and its head has gained at most a page at each end. A sweep frees the page afterwards. The engine can't read a list, so the client gives it that test as a function, which runs only in a full namespace.

| Option that lost, on paper | Why |
|---|---|
| Move no elements while the namespace is full | A namespace with less than a page of room is not full, and would still refuse the pop |
| Let any head grow by a page | Pushes would spend the overdraft, and free nothing |
| Have each command say that it has shrunk its list | The flag would pass through three kinds of function and the gateway's runs |

**Test.** `pops_empty_long_lists_although_they_move_pages_into_their_heads`, through the library, the gateway and a transaction. It failed without the fix.

**Cost.** Up to 2 KiB of the overdraft for each long list that is popped, until its pages are swept.
