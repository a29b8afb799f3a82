# A call waited for an answer that it had dropped

The simulator found both forms during the switch of cores. No release had them.

A client counts a member's "absent" only once f+1 members have shown its horizon. So when a horizon rises, the first honest
answer is dropped. With f members silent or lying, the call needs that member, and it never asked again.

| Form | Cause | Fix | Schedule |
|---|---|---|---|
| An update of an absent key | The member was also asked for the value, and so counted as having been sent the prepare | It is sent both | `repeat-beside-a-silent-server` |
| A get's second round | The member still counted as owing its answer | A dropped answer counts as a refusal, and is asked for again after a timeout | `horizon-rises-under-a-get` |

Each call ended only at its deadline. The second fix costs such a get one timeout.
