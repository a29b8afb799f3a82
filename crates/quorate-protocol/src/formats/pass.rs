//! What a follower asks of a peer, and what the peer answers.
//!
//! A session keeps its order. Each request gets exactly one reply, and several may be in flight.

mod runs;
mod writes;

use std::borrow::Borrow;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::{Ballot, Rank};
use super::batch::{Batch, SignedWrite};
use super::bounds::{Bounds, Ceiling, State};
use super::head_start::{HeadStart, HeadStarts};
use super::horizon::{Certificates, Endorsement};
use super::ledger::Ledger;
use super::votes::Bitmap;
use crate::bounded;
use crate::crypto::{Digest, HashDomain, PublicKey, Signed};
use crate::incarnation::Condition;
use crate::map::{Epoch, MAX_GROUP, MAX_MATES, NodeId, SlotSet};
use crate::record::{Fingerprint, Id, Namespace};
use crate::time::Micros;
use crate::wire::Cursor;

/// How many keys of a lookup share one digest of the expected answers.
pub const RUN: usize = 32;
/// The most keys or batches in one request.
pub const MAX_ASKED: usize = 1024;
const MAX_RUNS: usize = MAX_ASKED.div_ceil(RUN);
/// The most receipts in one page, and the most entries.
pub const MAX_PAGE: usize = 4096;
/// The most reports in one page.
pub const MAX_REPORTS: usize = 256;
/// The most namespaces in one request.
pub const MAX_NAMESPACES: usize = 1 << 14;
/// The most requests of one session that are unanswered at a time.
pub const MAX_IN_FLIGHT: usize = 16;

/// One namespace's part in a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    /// The namespace.
    pub namespace: Namespace,
    /// Tops below this ballot may be left out.
    pub least: Ballot,
    /// So may those before this place, which an earlier listing has reached.
    pub from: Option<Cursor>,
    /// If that place came with a page's receipts, [how many those were](Page::receipted). The peer may then repeat the
    /// later ones in place of a listing.
    pub receipts: Option<u64>,
}

/// What a follower asks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Begins the session anew, for these slots. Answered by a page.
    Open(SlotSet),
    /// Asks for a page.
    Pull {
        /// Namespaces to report again, with all their evidence. A peer takes [`MAX_REPORTS`] at most.
        #[borsh(deserialize_with = "bounded::list::<MAX_NAMESPACES, _>")]
        again: Vec<Namespace>,
        /// Unless it is empty, a listing of these namespaces' tops begins.
        #[borsh(deserialize_with = "bounded::list::<MAX_NAMESPACES, _>")]
        list: Vec<Wanted>,
        /// How many more tops of the listing the page may have.
        entries: u32,
    },
    /// Asks for the tops of some keys.
    Lookup {
        /// Their namespace.
        namespace: Namespace,
        /// The keys.
        #[borsh(deserialize_with = "bounded::list::<MAX_ASKED, _>")]
        ids: Vec<Id>,
        /// The [digest](run_digest) of each [`RUN`] of tops, if they are as expected. Without these, the
        /// peer gives exact ballots, even if it must read its disk.
        #[borsh(deserialize_with = "bounded::optional::<MAX_RUNS, _>")]
        expected: Option<Vec<Digest>>,
        /// Whether it is put to the group that held the keys until a switch. A member then shows
        /// its later accepts as copies.
        is_for_old_group: bool,
    },
    /// Asks for these keys' writes.
    Fetch(Namespace, #[borsh(deserialize_with = "bounded::list::<MAX_ASKED, _>")] Vec<Id>),
    /// Asks for the batches with these roots.
    Batches(#[borsh(deserialize_with = "bounded::list::<MAX_ASKED, _>")] Vec<(Namespace, Digest)>),
}

/// Stands for some final tops.
pub fn run_digest(tops: &[Fingerprint]) -> Digest {
    Digest::of(HashDomain::Run, tops)
}

/// Says that a member has durably accepted some writes of a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The batch's namespace.
    pub namespace: Namespace,
    /// Its root.
    pub root: Digest,
    /// Which writes, unless it is all of them.
    pub accepted: Option<Bitmap>,
}

/// Tops of one namespace, in a listing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entries {
    /// The namespace.
    pub namespace: Namespace,
    /// None of them has a higher ballot.
    pub bound: Ballot,
    /// In the log's order.
    #[borsh(deserialize_with = "bounded::list::<MAX_PAGE, _>")]
    pub tops: Vec<(Id, Fingerprint)>,
}

/// What backs a stance. A session carries each of the long parts once.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    /// For the member's ceiling.
    pub ceiling: Option<Signed<Ceiling>>,
    /// For its horizon.
    pub certificates: Certificates,
    /// Its latest.
    pub endorsement: Option<Signed<Endorsement>>,
    /// Its slots that are ahead of its stance. Nobody has signed these.
    pub head_starts: Option<HeadStarts>,
    /// As much of its horizon's clock as its own clock and a writer's have now reached. Every report has it.
    pub present: Micros,
}

/// How many more reports' room this evidence takes: one for each head start, and each certificate beyond the usual three.
pub fn extra_parts(head_starts: &[HeadStart], certificates: &Certificates) -> usize {
    head_starts.len() + certificates.0.len().saturating_sub(3)
}

/// What a member says of itself in one namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stance {
    /// Whether it votes, or did until its slots moved.
    pub condition: Condition,
    /// Its bounds. The watermark is its *claim*.
    pub bounds: Bounds,
    /// The first ballot of the last restore that it has entered.
    pub restored: Ballot,
}

impl Stance {
    /// That of a member that does not hold the slots, and will accept nothing in them.
    pub fn vacant() -> Self {
        let Ledger { condition, ceiling, restored, .. } = Ledger::new(Condition::Lost);
        let bounds = Bounds { ceiling, minimum: Ballot::MAX, ..Bounds::default() };
        Self { condition, bounds, restored }
    }
}

/// A member's stance in one namespace, and what backs it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The namespace.
    pub namespace: Namespace,
    /// The stance. In a page, its minimum ballot follows every receipt below that.
    pub stance: Stance,
    /// What the session has yet to carry.
    pub evidence: Evidence,
}

/// The news since the last page.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// In order.
    #[borsh(deserialize_with = "bounded::list::<MAX_PAGE, _>")]
    pub receipts: Vec<Receipt>,
    /// The next part of the listing.
    #[borsh(deserialize_with = "bounded::list::<MAX_PAGE, _>")]
    pub entries: Vec<Entries>,
    /// Whether the listing has reached the log's end. Every change of stance has then been reported.
    pub ends_listing: bool,
    /// The listing has shown every wanted top before this place.
    pub cursor: Option<Cursor>,
    /// The session has given the receipts of all that was accepted before this place, and the next has this number.
    pub receipted: Option<(Cursor, u64)>,
    /// Whether its receipts go back to those that the listing asked for, and so are all of that listing.
    pub is_replay: bool,
    /// About how many tops it has yet to pass. No answer depends on that.
    pub remaining: u64,
    /// Whether receipts or reports were left for the next page.
    pub has_more: bool,
}

/// What a reply holds. A follower replaces `W` and `B` once it has checked their signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body<W = SignedWrite, B = (PublicKey, Batch)> {
    /// The peer has no such session, and the follower must open one.
    Closed,
    /// Answers an opening or a pull.
    Page(Page),
    /// For each run of a lookup, its tops, or nothing if they are final and as expected. A ballot may be
    /// an upper bound. The namespace's report comes with them, and so do the incarnations that the accepted
    /// ones were [accepted in](super::ledger::Ledger::accepted_in).
    Answers(
        #[borsh(serialize_with = "runs::write", deserialize_with = "runs::read")] runs::Runs,
        #[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<(NodeId, u32)>,
    ),
    /// The present tops of the first one or more keys, if they have readable ones.
    Writes(
        #[borsh(
            serialize_with = "writes::write",
            deserialize_with = "writes::read",
            bound(serialize = "W: Borrow<SignedWrite>", deserialize = "W: From<SignedWrite>")
        )]
        Vec<Option<W>>,
    ),
    /// The first one or more batches with their signers, if they are still in memory.
    Batches(#[borsh(deserialize_with = "bounded::list::<MAX_ASKED, _>")] Vec<Option<B>>),
}

impl Body {
    /// Answers a lookup of so many keys, none of which has a top.
    pub fn absent(keys: usize) -> Self {
        let tops = vec![(Rank::ABSENT, State::Final); keys];
        Self::Answers(tops.chunks(RUN).map(|run| Some(run.to_vec())).collect(), Vec::new())
    }
}

/// What a peer answers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply<W = SignedWrite, B = (PublicKey, Batch)> {
    /// The epoch that it has on disk.
    pub epoch: Epoch,
    /// The incarnation numbers that it has on disk. The signed incarnations travel ahead of the reply.
    #[borsh(deserialize_with = "bounded::list::<MAX_MATES, _>")]
    pub incarnations: Vec<(NodeId, u32)>,
    /// The namespaces in which something has changed, or the one of a lookup.
    #[borsh(deserialize_with = "bounded::list::<MAX_REPORTS, _>")]
    pub reports: Vec<Report>,
    /// The rest.
    #[borsh(bound(
        serialize = "Body<W, B>: BorshSerialize",
        deserialize = "Body<W, B>: BorshDeserialize"
    ))]
    pub body: Body<W, B>,
}
