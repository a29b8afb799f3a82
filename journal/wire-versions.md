# Changing the wire without stopping the cluster

## The problem

Each side named one wire version in its TLS handshake, and a frame that did not decode ended the session. So adding one message meant
stopping every client and replica, as the upgrade from 0.1.0 does.

| Option | Verdict |
|---|---|
| Ignore unknown messages and trailing fields, as Protocol Buffers do | A request that is silently half understood can break a safety rule, and its sender learns nothing. It also gives each value several encodings |
| A version in `Hello` and in the first standing | The client would wait a round trip before it used anything new, and six places that say hello would each need the logic |
| Offer every version as an application protocol, and let TLS choose | Chosen. It costs no round trip, and the handshake authenticates the choice |

An addition is a new variant, and `Message::since` gives its version. The endpoint holds it back from a session of an older version, and
reports such a request as refused. So a state machine needs no knowledge of versions: it treats an old replica as one that refuses, and a
feature starts to work once a quorum has it. A liar gains nothing by claiming to be old, since it could refuse anyway.

There is only one version so far. The tests in `quorate-net/tests/sessions.rs` give one end a second version and a message that this build
can't decode, in both directions.

## What went in before the wire was fixed

Backups that are snapshots will chase each member's feed, so `List` takes a cursor that the client keeps, and can give fingerprints. That
removed the position that each session kept. Peers may use a cursor of an earlier incarnation, through the disk's lineage. Clients may not,
because the backup's model allowed a cursor only in its own incarnation. Scans ask for no fingerprints, which would make an entry 40 bytes in
place of 16.

A lookup's reply has the replica's clock, at 8 bytes a batch. Expiry will need it, since a client's own clock may be wrong.
