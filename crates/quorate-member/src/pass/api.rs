//! What goes into the passes and what comes out.

use super::check::Check;
use crate::acceptor::{self, Notice, Top};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::horizon::{Certificates, Scope};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::{Reply, Request};
use quorate_protocol::formats::unsettled::Ending;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
pub use quorate_protocol::status::Cause;
use quorate_protocol::storage::writes::{Update, WriteStore};
use quorate_protocol::storage::{Position, Usage};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// What passes need of the rest of their replica.
pub trait Host {
    /// Its store.
    fn store(&self) -> &dyn WriteStore;

    /// What [`Storage::fingerprints`](quorate_protocol::storage::Storage::fingerprints) gives.
    fn fingerprints(&self, keys: &[Key]) -> Vec<Fingerprint> {
        let entries = keys.iter().map(|key| self.store().entry(key));
        entries.map(|it| it.map_or(Fingerprint::ABSENT, |it| it.fingerprint)).collect()
    }

    /// Whether it knows that `era` has begun, and that `signer` may sign the namespace's writes and ceilings in it.
    fn may_sign(&self, namespace: &Namespace, signer: &PublicKey, era: Era) -> bool;

    /// Whether the namespace's quota admits more writes. Those that are decided need no room in it.
    fn is_within_quota(&self, namespace: &Namespace) -> bool;

    /// Whether the disk has lately had no room for a write of the namespace, in the set that has `slot`.
    fn is_full(&self, namespace: &Namespace, slot: usize) -> bool;

    /// Takes room on the disk for a write that is about to be staged, if there is any. A merge may take more.
    fn take_room(&self, write: &HashedWrite, is_merge: bool) -> bool;

    /// Whether `signer` may sign in `era`, or could under an earlier charter. A merge copies what it has signed
    /// there, since that may have been saved.
    fn could_sign(&self, namespace: &Namespace, signer: &PublicKey, era: Era) -> bool {
        self.may_sign(namespace, signer, era)
    }

    /// How a writer's credential has ended, unless it has not or a charter voids it.
    fn ending(&self, _: &Holder) -> Option<Ending> {
        None
    }

    /// Whether a writer's credential has long expired or may have been revoked, so that its batches get no vote.
    fn has_ended(&self, _: &Holder) -> bool {
        false
    }

    /// See [`Eras::is_erased`](quorate_protocol::rules::eras::Eras::is_erased).
    fn is_erased(&self, _: &Namespace, _: Ballot) -> bool {
        false
    }

    /// Whether a rotation before 0.4.0 has voided the namespace's records at `ballot`.
    fn is_left_behind(&self, _: &Namespace, _: Ballot) -> bool {
        false
    }

    /// Whether its whole group is being restored, which may have undone any rotation.
    fn is_marked(&self) -> bool {
        false
    }

    /// Whether a peer says that it votes, though perhaps not in every namespace.
    fn is_voting(&self, peer: NodeId) -> bool;

    /// Whether a peer has long answered nothing that passes have asked it.
    fn is_silent(&self, _: NodeId) -> bool {
        false
    }

    /// Where its store's feed ends. Whatever it stores later comes at or after that.
    fn feed_end(&self) -> Position;

    /// What all its namespaces take.
    fn usage(&self) -> Usage;

    /// A steady clock that runs on during an event. It only times repair's share.
    fn stopwatch(&self) -> Micros;
}

/// Durations and bounds. No answer depends on one.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Those of each namespace's acceptor.
    pub acceptor: acceptor::Settings,
    /// How long a follower rests between pages.
    pub period: Micros,
    /// How long it waits for a missed batch to come from its writer, and at least for a slow peer.
    pub patience: Micros,
    /// How late receipts may be before it asks the writer for votes, or looks a missed write up.
    pub lateness: Micros,
    /// The longest pause before a key is looked up or offered again.
    pub longest_pause: Micros,
    /// How long a watermark that all members have claimed waits to be endorsed.
    pub grace: Micros,
    /// How long a hurried era waits for all members' claims.
    pub hurried_wait: Micros,
    /// How often every key is compared while an override lasts.
    pub comparison_pause: Micros,
    /// The keys in a lookup or in a page of a listing, and a quarter of the receipts in a page.
    pub page: usize,
    /// The hints against one peer in one namespace. Its other namespaces may hold four times as many.
    pub hints: usize,
    /// The receipts that may wait for one follower.
    pub unsent_receipts: usize,
    /// The writes of the batches whose receipts one namespace tallies.
    pub tallied_writes: usize,
    /// A reply with writes ends once it has this many bytes.
    pub reply_bytes: usize,
    /// No write is fetched while this many bytes of fetched ones wait for the disk.
    pub unlanded_bytes: usize,
    /// The most of its time that a replica which serves clients gives to its followers. It gives its own repair three
    /// times as much, since all that its peers do for it ends there.
    pub repair_percent: u32,
    /// The keys in a peer's ration, beyond three whole merges of the store.
    pub least_ration: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            acceptor: acceptor::Settings::default(),
            period: 250 * MILLISECOND,
            patience: 100 * MILLISECOND,
            lateness: SECOND,
            longest_pause: 16 * SECOND,
            grace: 24 * 3600 * SECOND,
            hurried_wait: 5 * SECOND,
            comparison_pause: 600 * SECOND,
            page: 512,
            hints: 1 << 16,
            unsent_receipts: 1 << 16,
            tallied_writes: 1 << 21,
            reply_bytes: 128 << 10,
            unlanded_bytes: 32 << 20,
            repair_percent: 25,
            least_ration: 1 << 20,
        }
    }
}

/// How far a move of the slots away from their group has gone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The group votes and endorses. A replica outside it makes its first copy, which never ends.
    Serving,
    /// The group has stopped voting and endorsing. Its minimum ballots say nothing of the next group's writes,
    /// so a merge from it raises a watermark only as far as the group's own had got.
    Switched {
        /// Its members that vote on in the next group.
        staying: Vec<NodeId>,
    },
}

/// The group that a replica follows for one set of slots, by the map on its disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// The map's epoch. Only peers in the same one count.
    pub epoch: Epoch,
    /// The members and the slots. The replica is not among them while it takes the slots over.
    pub scope: Scope,
    /// The other scopes that have held these slots, or some of them beside others. Their horizons hold too.
    /// The first is that of the group from which a change takes them.
    pub other_scopes: Vec<Scope>,
    /// How far the slots have moved.
    pub phase: Phase,
    /// The members that [may have been swapped in](quorate_protocol::map::MapBody::may_be_swapped_in).
    pub swapped_in: Vec<NodeId>,
}

/// What the disk holds of a namespace.
#[derive(Clone, Debug)]
pub struct Stored {
    /// Its ledger.
    pub ledger: Ledger,
    /// The evidence for its horizon.
    pub certificates: Certificates,
    /// Its open tops in these slots.
    pub open: Vec<(Id, Top)>,
}

impl Stored {
    /// For a namespace with no top here.
    pub fn empty(ledger: Ledger) -> Self {
        Self { ledger, certificates: Default::default(), open: Vec::new() }
    }
}

/// One namespace's part of a commit.
#[derive(Clone, Debug)]
pub struct Part {
    /// The namespace.
    pub namespace: Namespace,
    /// For the store's tops.
    pub update: Update,
    /// To be kept in a note, if it has changed.
    pub ledger: Option<Ledger>,
    /// To be kept in another, since they are longer and seldom change.
    pub certificates: Option<Certificates>,
}

/// What the replica must do.
#[derive(Debug)]
pub enum Output {
    /// Send this on its session to a peer.
    Ask(NodeId, Request),
    /// Send this on a follower's session.
    Answer(NodeId, Reply),
    /// Run this, on any thread, and hand back what it returns.
    Check(Box<Check>),
    /// What a namespace's acceptor has to say, or a request for a writer's votes.
    Notice(Namespace, Notice),
    /// Ask a writer of the key's namespace to decide it.
    Offer(Key),
    /// Ask a writer of the namespace to sign its clock, in a ceiling.
    WantClock(Namespace),
    /// Send a peer the certificates of the namespace's eras, and its signed ceiling.
    TellCeiling(NodeId, Namespace),
    /// A peer has sent what no honest one would.
    Offence(NodeId, Offence),
}

/// How a namespace's pass stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Whether the replica has yet to merge it.
    pub is_merging: bool,
    /// The watermark on disk.
    pub watermark: Ballot,
    /// When the watermark last rose, or had nowhere to rise to, on the steady clock.
    pub moved_at: Micros,
    /// What holds the merge or the watermark back, or else the endorsements. One that is seconds old is normal.
    pub cause: Option<Cause>,
    /// If some members claim less than a voter's watermark, the lowest claim and who makes it.
    pub lowest_claim: Option<(Ballot, Vec<NodeId>)>,
    /// How many keys are known to wait for a lookup or a writer.
    pub unsettled_keys: usize,
}
