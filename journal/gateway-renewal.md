# Renewing a gateway's credential, and naming silent replicas

## Renewal

A credential with an expiry could be replaced only by a restart, which closes every connection. Stock clients then send their
unanswered writes again.

| Option | Verdict |
|---|---|
| Change the key inside the running client | Signed batches, ballot ceilings and sessions all belong to the old key, so this adds a case to every write path. Not built |
| Open a second client, try a read, and switch | Chosen. The protocol sees only another client, which the simulator already covers |

The price is that the new client does not know the old one's puts of unknown outcome, as after a restart. The old client lives for another
minute to finish them. A credential of another namespace or role is refused, since open connections would silently change their meaning.

## Silent replicas

The first plan was a counter of unanswered requests. It was dropped before it was built: a client holds back from a replica that does not
answer, so the counter's rate would fall while the fault lasts. A gauge says whether an answer has been owed for 2 s with none given.
It is kept by the driver, which sees every message, so that it depends on no choice of the flow controller.
