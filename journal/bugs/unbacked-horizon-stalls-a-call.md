# A call waited for an answer that it had dropped

The simulator found three forms during the switch of cores. No release had them.

A client counted a member's "absent" only once f+1 members have shown its horizon. So when a horizon rose, the first honest
answer was dropped. With f members silent or lying, the call needed that member, and it never asked again.

| Form | Cause | Fix | Schedule |
|---|---|---|---|
| An update of an absent key | The member was also asked for the value, and so counted as having been sent the prepare | It is sent both | `repeat-beside-a-silent-server` |
| A get's second round | The member still counted as owing its answer | A dropped answer counts as a refusal, and is asked for again after a timeout | `horizon-rises-under-a-get` |
| A get whose other members had answered just before the rise | Only the dropped member was asked again, so the client never saw the others' new horizons | See below | `an_absent_key_waits_until_its_horizon_is_backed…`, a hostile test |

Each call ended only at its deadline.

The first two fixes each patched one way of losing an answer. The third form showed that dropping it was the fault, so that is gone, with the second fix. Every answer is now kept, and "absent" is no candidate until the horizon that it would report is backed.
A call with no candidate already asks everyone again. Columns also check one horizon for a run of absent keys, where they checked each member's.
