//! What writers and replicas sign and store, when every write is a ballot.
//!
//! | Module | Its format |
//! |---|---|
//! | [`ballot`] | The one order of a key's writes |
//! | [`write`](mod@write) | A write, its header and its fingerprint |
//! | [`batch`] | Writes under one writer's signature |
//! | [`votes`] | What replicas sign for the writes that they accept |
//! | [`certificate`] | The evidence that a call is saved |
//! | [`bounds`] | The ballots that a replica keeps for a whole namespace |
//! | [`unsettled`] | Whether a credential that has ended may have left a write unfinished |
//! | [`messages`] | What a client and a replica say about one key |
//! | [`era`] | The statements that begin eras |
//! | [`horizon`] | Endorsements, and the certificate of a horizon |
//! | [`ledger`] | What a replica stores about a whole namespace |
//! | [`pass`] | What a follower and its peer say |

pub mod ballot;
pub mod batch;
pub mod bounds;
pub mod certificate;
pub mod era;
pub mod head_start;
pub mod horizon;
pub mod ledger;
pub mod messages;
pub mod pass;
pub mod unsettled;
pub mod votes;
pub mod write;
