//! What an attack is, the list of them all, and the count of their lies.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use quorate_protocol::wire::{Reply, Request};

use super::garble::{self, Garbles};
use super::scene::Scene;
use super::script::ScriptError;
use super::tops::Poses;
use super::{bounds, columns, feeds, paxos, reads, sessions, votes};

/// One way to misbehave. Each hook returns `None` to leave things to the honest replica.
pub(super) trait Attack: Sync {
    /// Sees a request before the replica does.
    fn divert(&self, _scene: &mut Scene, _request: &Request) -> Option<Diversion> {
        None
    }

    /// Sees the replica's reply before the requester does.
    fn tamper(&self, _scene: &mut Scene, _honest: &Reply) -> Option<Lie> {
        None
    }

    /// What the liar must remember for this attack's sake.
    fn needs(&self) -> Option<Need> {
        None
    }
}

/// What becomes of a request that the replica never sees.
pub(super) enum Diversion {
    /// The liar answers it.
    Answer(Reply),
    /// The replica is asked this instead, which is no lie by itself.
    Ask(Request),
    /// The replica is asked for less, and its answer passes for the whole.
    Shirk(Request),
}

/// What becomes of an honest reply.
pub(super) enum Lie {
    Withhold,
    /// The same, but a reply to a pass goes out once the attack has stopped.
    Shelve,
    Delay,
    Instead(Vec<Reply>),
    /// This goes first, and the honest reply follows.
    Before(Reply),
}

impl Lie {
    pub fn instead(reply: Reply) -> Self {
        Self::Instead(vec![reply])
    }
}

/// Work that a liar does only if an attack calls for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    OldestWrites,
    PreviousWrites,
    Batches,
    Incarnations,
    /// It is shown even the replies that no other attack may change.
    EveryReply,
}

/// Where several attacks run at once, the first in this order that has a lie to tell tells it.
const CATALOG: &[(&str, &dyn Attack)] = &[
    ("false-promises", &paxos::FalsePromises),
    ("false-outbid", &paxos::FalseOutbid),
    ("false-forgotten", &paxos::FalseForgotten),
    ("hidden-proposals", &Poses(reads::hidden_proposals, Some(Need::PreviousWrites))),
    ("replayed-proposals", &Poses(reads::replayed_proposals, Some(Need::Batches))),
    ("raised-ballots", &Poses(reads::raised_ballots, Some(Need::Batches))),
    ("proposal-as-record", &Poses(reads::proposal_as_record, Some(Need::Batches))),
    ("false-finals", &Poses(reads::false_finals, None)),
    ("hoarded-accepts", &votes::HoardedAccepts),
    ("false-tails", &paxos::FalseTails),
    ("false-notices", &paxos::FalseNotices),
    ("false-offers", &paxos::FalseOffers),
    ("stale", &Poses(reads::stale, Some(Need::OldestWrites))),
    ("lagging", &Poses(reads::lagging, Some(Need::PreviousWrites))),
    ("absent", &Poses(reads::absent, None)),
    ("forged-values", &Poses(reads::forged_values, None)),
    ("inflated-versions", &Poses(reads::inflated_versions, Some(Need::OldestWrites))),
    ("self-signed", &Poses(reads::self_signed, None)),
    ("swapped-records", &Poses(reads::swapped_records, Some(Need::PreviousWrites))),
    ("withheld-values", &Poses(reads::withheld_values, None)),
    ("bad-columns", &columns::BadColumns),
    ("stalled-values", &columns::StalledValues),
    ("bad-signatures", &votes::BadSignatures),
    ("hollow-votes", &votes::HollowVotes),
    ("endless-feed", &feeds::Endless),
    ("false-feed", &feeds::FalseEntries),
    ("omitting-feed", &feeds::Omitting),
    ("hiding", &feeds::Hiding),
    ("slow-feed", &feeds::Slow),
    ("stonewall-fetches", &feeds::StonewallFetches),
    ("forged-fetches", &feeds::ForgedFetches),
    ("stonewall-merges", &feeds::StonewallMerges),
    ("false-watermarks", &bounds::FalseWatermarks),
    ("forged-horizons", &bounds::ForgedHorizons),
    ("false-bounds", &bounds::FalseBounds),
    ("false-standings", &sessions::FalseStandings),
    ("incarnation-churn", &sessions::IncarnationChurn),
    ("false-refusals", &sessions::FalseRefusals),
    ("false-denials", &sessions::FalseDenials),
    ("duplicates", &sessions::Duplicates),
    ("mismatched", &sessions::Mismatched),
    ("omitted-replies", &Garbles(garble::omit)),
    ("replayed-replies", &Garbles(garble::replay)),
    ("padded-replies", &Garbles(garble::pad)),
    ("mutated-replies", &Garbles(garble::mutate)),
    ("silent", &sessions::Silent),
    ("slow", &sessions::Slow),
];

/// Names an attack. It parses from, and prints as, the name that scripts use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AttackId(usize);

impl AttackId {
    /// Every attack.
    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..CATALOG.len()).map(Self)
    }

    /// The name that scripts use.
    pub fn name(self) -> &'static str {
        CATALOG[self.0].0
    }

    pub(super) fn attack(self) -> &'static dyn Attack {
        CATALOG[self.0].1
    }

    pub(super) fn garbles(self) -> bool {
        self.attack().needs() == Some(Need::EveryReply)
    }
}

impl FromStr for AttackId {
    type Err = ScriptError;

    fn from_str(name: &str) -> Result<Self, ScriptError> {
        Self::all().find(|id| id.name() == name).ok_or_else(|| ScriptError::Unknown(name.into()))
    }
}

impl fmt::Debug for AttackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A set of attacks, which iterates in the catalog's order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct AttackSet(u64);

const _: () = assert!(CATALOG.len() <= u64::BITS as usize);

impl AttackSet {
    pub fn insert(&mut self, id: AttackId) {
        self.0 |= 1 << id.0;
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = AttackId> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let lowest = (rest != 0).then(|| AttackId(rest.trailing_zeros() as usize))?;
            rest &= rest - 1;
            Some(lowest)
        })
    }

    /// The first of these that has `need`.
    pub fn needing(self, need: Need) -> Option<AttackId> {
        self.iter().find(|id| id.attack().needs() == Some(need))
    }
}

impl FromIterator<AttackId> for AttackSet {
    fn from_iter<I: IntoIterator<Item = AttackId>>(ids: I) -> Self {
        Self(ids.into_iter().fold(0, |bits, id| bits | 1 << id.0))
    }
}

/// The lies really delivered: replies that differed from the honest one, or were withheld or late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lies([u64; CATALOG.len()]);

impl Default for Lies {
    fn default() -> Self {
        Self([0; CATALOG.len()])
    }
}

impl Lies {
    pub(super) fn count(&mut self, id: AttackId) {
        self.0[id.0] += 1;
    }

    /// Over all attacks.
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    /// By the attack's name, leaving out those that told none.
    pub fn by_kind(&self) -> BTreeMap<&'static str, u64> {
        AttackId::all().map(AttackId::name).zip(self.0).filter(|(_, count)| *count > 0).collect()
    }
}
