//! What a namespace's era certificates allow, and when an era is complete.
//!
//! A signature is judged only to tell whether an undecided write is authentic. A decided one needs none,
//! since an honest member vouches for it. So members that know different certificates can delay each
//! other, but never pass over a chosen write.
//!
//! Whatever a restore has erased is still validly signed, and wrong clocks may have given it any era. So a recovery
//! closes the namespace, and every later charter and ballot names that recovery. `experiments/eras/recoveries.py`
//! is a model of these rules.

use std::collections::{BTreeMap, BTreeSet};

use super::quorum::Faults;
use crate::crypto::{PublicKey, Verified};
use crate::formats::ballot::{Ballot, Era, Form};
use crate::formats::bounds::{Bounds, Horizon};
use crate::formats::era::{Charter, EraCertificate, EraSummary, Recovery, Remedy};
use crate::map::GroupId;
use crate::record::Namespace;
use crate::time::{Micros, SECOND};

/// The year 2100 begins then. No later clock numbers an era, so a wrong one leaves over 190 million numbers.
const LAST_DATED: u32 = 4_102_444_800;

/// The latest certificates that are known of one namespace. The order in which they come does not matter.
#[derive(Clone, Debug)]
pub struct Eras {
    charter: Charter,
    signed_charter: Option<EraCertificate>,
    /// A charter that has lost to that one, though its era is higher. A member may have entered that era, and can't
    /// go back, so the owner must pass it.
    erased: Option<EraCertificate>,
    /// By group, and by whether it is a restore.
    recoveries: BTreeMap<(GroupId, bool), (Recovery, EraCertificate)>,
    /// The eras of those that close the namespace, and are later than any that the charter names.
    unanswered: BTreeSet<Era>,
}

impl Eras {
    /// Those of a namespace for which nothing has been signed.
    pub fn new(namespace: Namespace) -> Self {
        Self {
            charter: Charter::first(namespace),
            signed_charter: None,
            erased: None,
            recoveries: BTreeMap::new(),
            unanswered: BTreeSet::new(),
        }
    }

    /// Takes in a certificate of its namespace. Returns whether that is news.
    pub fn learn(&mut self, certificate: Verified<EraCertificate>) -> bool {
        assert_eq!(certificate.namespace(), self.charter.namespace);
        let certificate = certificate.into_inner();
        if !self.is_news(&certificate) {
            return false;
        }
        if let EraCertificate::Recovery(signed) = &certificate {
            let recovery = signed.body;
            self.recoveries
                .insert((recovery.group, recovery.is_restore()), (recovery, certificate));
        } else {
            let loser = match certificate.charter().filter(|_| self.is_outranked_by(&certificate)) {
                Some(charter) => {
                    self.charter = charter;
                    self.signed_charter.replace(certificate)
                }
                None => Some(certificate),
            };
            let highest = self.erased.take().into_iter().chain(loser).max_by_key(|it| it.era());
            self.erased = highest.filter(|it| it.era() > self.charter.era);
        }
        let closing = self.recoveries.values().filter(|(it, _)| it.closes).map(|(it, _)| it.era);
        self.unanswered = closing.filter(|era| *era > self.charter.last_reopened()).collect();
        true
    }

    /// Whether a certificate of its namespace adds to what it knows, and so is worth a check.
    pub fn is_news(&self, certificate: &EraCertificate) -> bool {
        if let EraCertificate::Recovery(signed) = certificate {
            let (recovery, topic) = (signed.body, (signed.body.group, signed.body.is_restore()));
            return self.recoveries.get(&topic).is_none_or(|(known, _)| known.era < recovery.era);
        }
        self.is_outranked_by(certificate) || certificate.era() > self.chartered()
    }

    /// Whether a certificate would replace its charter.
    pub fn is_outranked_by(&self, certificate: &EraCertificate) -> bool {
        let known = self.signed_charter.as_ref().and_then(EraCertificate::precedence);
        certificate.precedence() > known.or(Some((self.charter.precedence(), None)))
    }

    /// Everything that it has learned, the charter first. A session must carry all of it before any
    /// ballot of the latest era, or its other end would take a revoked writer's writes in that era.
    pub fn certificates(&self) -> impl Iterator<Item = &EraCertificate> {
        let recoveries = self.recoveries.values().map(|(_, certificate)| certificate);
        self.signed_charter.iter().chain(&self.erased).chain(recoveries)
    }

    /// Names those certificates.
    pub fn summary(&self) -> EraSummary {
        EraSummary {
            namespace: self.charter.namespace,
            charter: self.charter.precedence(),
            chartered: self.chartered(),
            recovered: self.last_recovery(),
        }
    }

    /// The owner's latest charter.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// The same with its signature, unless the owner has signed none.
    pub fn signed_charter(&self) -> Option<&EraCertificate> {
        self.signed_charter.as_ref()
    }

    /// A charter that a recovery has erased, if its era is above the latest charter's.
    pub fn erased(&self) -> Option<&EraCertificate> {
        self.erased.as_ref()
    }

    fn chartered(&self) -> Era {
        self.erased.as_ref().map_or(self.charter.era, EraCertificate::era)
    }

    /// The latest era. Writers take their ballots from it, and replicas raise their minimum to it.
    pub fn latest(&self) -> Era {
        self.chartered().max(self.last_recovery().unwrap_or_default())
    }

    /// The lowest ballot at `counter` that a writer may prepare now.
    pub fn ballot(&self, counter: Micros) -> Ballot {
        Ballot::at(self.latest(), counter).after(self.charter.last_reopened())
    }

    /// Whether no client is served until the owner signs a charter. So no charter can void a write after an honest
    /// member has taken it.
    pub fn is_closed(&self) -> bool {
        !self.unanswered.is_empty() || self.erased.is_some()
    }

    /// The eras of the recoveries that the owner has yet to name.
    pub fn unanswered(&self) -> &BTreeSet<Era> {
        &self.unanswered
    }

    /// Whether a charter from before the last recovery has reached that one's era. Members may then hold writes that
    /// the recovery would void, so the operator must sign a later one before they serve.
    pub fn is_overtaken(&self) -> bool {
        self.unanswered.last().is_some_and(|recovery| *recovery <= self.chartered())
    }

    /// Whether a write at `ballot` is of no history that led to the present one. Either its era is one in which the
    /// namespace was closed, or its writer did not know of the recovery before that era.
    pub fn is_erased(&self, ballot: Ballot) -> bool {
        let last = self.charter.reopened.range(..=ballot.era).next_back();
        self.unanswered.first().is_some_and(|closed| *closed <= ballot.era)
            || last.is_some_and(|(closed, open)| ballot.era < *open || ballot.recovery() < *closed)
    }

    /// The era of the last restore or salvage of any group. Votes and receipts of transactions from
    /// before it may have been erased.
    pub fn last_recovery(&self) -> Option<Era> {
        self.recoveries.values().map(|(recovery, _)| recovery.era).max()
    }

    /// The highest ripe horizon that a restored disk may have kept. A restore's era counts the seconds until then.
    pub fn horizon_of_copies(&self) -> Horizon {
        let restores = self.recoveries.keys().filter_map(|(group, _)| self.last_restore(*group));
        let each = restores
            .map(|(era, ballot)| Horizon { ballot, clock: (Micros::from(era.0) + 1) * SECOND });
        each.fold(Horizon::default(), Horizon::join)
    }

    /// The era and the floor of this group's last restore.
    pub fn last_restore(&self, group: GroupId) -> Option<(Era, Ballot)> {
        match self.recoveries.get(&(group, true))?.0 {
            Recovery { era, remedy: Remedy::Restore { floor }, .. } => Some((era, floor)),
            Recovery { remedy: Remedy::Salvage, .. } => None,
        }
    }

    /// Whether the signature of a writer with this key counts at `ballot`. Nobody's does in an era that
    /// has not begun, or a thief could outrank that era in advance.
    pub fn may_sign(&self, signer: &PublicKey, ballot: Ballot) -> bool {
        self.admit(ballot) && self.charter.allows(signer, ballot.era)
    }

    /// The same for a write. Unlike a ceiling, that has a whole ballot.
    pub fn counts(&self, signer: &PublicKey, ballot: Ballot) -> bool {
        self.may_sign(signer, ballot) && !self.is_erased(ballot)
    }

    /// Whether the signature of a writer with this key counts in the latest era.
    ///
    /// Once it does not, its earlier signatures count even if its credential has ended. The era that voids it can't
    /// be completed until each of its writes is decided.
    pub fn still_allow(&self, signer: &PublicKey) -> bool {
        self.charter.allows(signer, self.latest())
    }

    /// Whether honest members may hold writes at `ballot` that this charter voids. Copies can be of another history,
    /// and before 0.5.0 a restored group served under whatever charter it had.
    pub fn may_have_lacked_charter(&self, ballot: Ballot) -> bool {
        self.admit(ballot) && ballot.form == Form::Write && Some(ballot.era) <= self.last_recovery()
    }

    /// Whether an honest member that took one void write was under a charter that allowed the other too. Such writes
    /// come from [before 0.5.0](Self::may_have_lacked_charter), and two rivals would else block their key for good.
    pub fn implies(&self, taken: (&PublicKey, Ballot), other: (&PublicKey, Ballot)) -> bool {
        let is_voided = |(signer, ballot): (&PublicKey, Ballot)| {
            let is_real = self.may_have_lacked_charter(ballot) && !self.is_erased(ballot);
            is_real && !self.charter.allows(signer, ballot.era)
        };
        [taken, other].into_iter().all(is_voided)
            && taken.1.era == other.1.era
            && (taken.0 == other.0 || self.charter.has_outlasted(other.0, taken.0))
    }

    /// Whether anything but its charter began the latest era. A member can be in that one without the charter.
    pub fn is_in_recovery(&self) -> bool {
        self.erased.is_some() || self.last_recovery() >= Some(self.charter.era)
    }

    /// Whether anybody's signature counts at `ballot`.
    pub fn admit(&self, ballot: Ballot) -> bool {
        // A restore or a salvage may have undone the rotation that left those records behind.
        let is_void = self.is_left_behind(ballot) && self.recoveries.is_empty();
        ballot.era <= self.latest() && !is_void
    }

    /// Whether a rotation before 0.4.0 has voided the records at `ballot`.
    pub fn is_left_behind(&self, ballot: Ballot) -> bool {
        ballot.form == Form::Record && ballot.era < self.charter.records_from
    }

    /// Whether 2f+1 votes for a write at `ballot` still show that it is chosen.
    pub fn believes_votes(&self, ballot: Ballot) -> bool {
        self.last_recovery().is_none_or(|era| era <= ballot.era) && !self.is_erased(ballot)
    }

    /// The number of a new era. `clock` is a time that an honest replica has reached, so that a restore
    /// which erases an era does not make its number repeat.
    pub fn next(&self, clock: Micros) -> Option<Era> {
        era_after(self.latest(), clock)
    }
}

/// The second that `clock` shows, or else the number after `last`.
pub fn era_after(last: Era, clock: Micros) -> Option<Era> {
    let dated = u32::try_from(clock / SECOND).ok().filter(|it| *it < LAST_DATED)?;
    Some(Era(last.0.checked_add(1)?.max(dated)))
}

/// Whether `era` is complete in a group, so that no write from before it can be planted any more. It takes
/// each member's bounds, with the latest charter's era that the member had shown by then.
///
/// Those members must be in the era of that charter. If a recovery has begun a later one meanwhile, some may have
/// taken a revoked writer's writes there, and the owner must begin yet another.
pub fn is_complete(faults: Faults, era: Era, members: &[(usize, Era, Bounds)]) -> bool {
    let first = Ballot::first_of(era);
    let has_entered = |(_, charter, bounds): &&(usize, Era, Bounds)| {
        bounds.watermark.min(bounds.horizon.ballot) >= first && bounds.ceiling.era == *charter
    };
    faults.is_quorum(members.iter().filter(has_entered).map(|(member, ..)| *member))
}
