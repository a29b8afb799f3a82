# A script's first calls never went home

**Found by** the runs at full size, as payments that failed when 16 gateways began under full load. It needs no fault, and no answer was wrong.

**Cause.** It was taken for the wait of a merged attempt. A trace showed instead that each gateway's first one or two payments stayed in the merchant's line until their timeouts, and that the home waited behind them all.
A gateway recalls a transaction once its key has a home, if it can be sent there. But a script's first calls begin before any has run, so they lock no key and count as likely to use undeclared ones. Either kept them at their origin for good.

**Fix.** The recall goes by what is known of the script by then. It is also tried until a third of the timeout is left, and not half. A call that strays at its home comes back, as any other does.

**Test.** `a_scripts_first_call_can_go_home_once_it_has_written_only_its_own_keys`.

**What is left.** The line is now empty after 400 to 600 ms, where it took the whole timeout of 1,500. That is the time that the gateways need to meet, list themselves and read the roster, and the first payments have only the rest.
With a round trip of 30 ms, on eight cores of which the host took half, ten of twelve starts still failed between 10 and 2,380 of their 2,400 payments. In one traced start two gateways learned of the home too late, and why was not found. So the known issue stays.
