# Recalled payments stayed in the merchant's line

**Found by** the runs at full size, as payments that failed when 16 gateways began under full load. [An earlier fix](first-calls-of-a-script-never-go-home.md) left most of it. No answer was wrong.

**Cause.** A trace of all gateways on one clock showed three.

- The roster lists dead gateways for a minute. A payment that had tried them all ran at its origin, and could no longer be recalled. That is why the second start failed far more than the first.
- Each payment looked for a home on its own timer. When an attempt's members had left, the next took its place in the line with those that had yet to look.
- An attempt noticed only every 60 to 125 ms that all of its members had left.

**Fix.** A transaction that finds no home can be recalled again. All look for a home as soon as a link is up, and an attempt that waits for keys is woken when its last member leaves.

**Tests.** `a_transaction_whose_homes_have_all_died_goes_to_the_next_that_is_listed`, `a_transaction_that_waits_at_its_origin_leaves_as_soon_as_a_link_is_up` and `an_attempt_leaves_its_turns_as_soon_as_it_is_given_up`.

**What is left.** The gateways still need 400 to 700 ms to find their home, so a start on busy machines can fail its first payments. [The entry on payments at the limits](../payments-at-the-limits.md) has the figures.
