//! Revoking credentials and rotating the data key, as a namespace's owner. `quorate namespace` is built on this.
//!
//! ```
//! # #[allow(dead_code)]
//! # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
//! # let cluster = fixture::TestCluster::start(1);
//! # let (owner, map) = (&cluster.owner, cluster.map.clone());
//! use quorate_client::keys::Role;
//! use quorate_client::rotation::Rotator;
//!
//! let [kept, stolen] = [(); 2].map(|()| owner.issue(Role::Writer, None).key.public());
//! let mut rotator = Rotator::open(owner, map, Default::default(), None)?;
//! rotator.revoke(&[stolen])?;
//! rotator.rotate(&[kept])?;
//! # anyhow::Ok(())
//! ```
//!
//! Keep the last [certificate](Rotator::certificate), and open the next `Rotator` with it. Servers whose
//! disks are restored from an earlier time have forgotten it, and serve the namespace only once the owner has
//! called [`Rotator::reopen`].

mod erased;
mod headway;
mod job;
mod register;
mod revocations;
mod signing;

use std::time::{Duration, Instant};

use quorate_protocol::crypto::{PublicKey, Verified};
pub use quorate_protocol::formats::ballot::Era;
pub use quorate_protocol::formats::era::{Charter, CharterError, EraCertificate, Holdup};
use quorate_protocol::formats::era::{Edition, EraReport};
use quorate_protocol::map::{GroupId, Map};
use quorate_protocol::rules::eras::{Eras, era_after, is_complete};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::status::WHY_CLOSED;
use quorate_protocol::time::Now;

use self::erased::{Seen, past_erased_eras};
use self::headway::Headway;
pub use self::job::Bookmark;
use self::register::Register;
use crate::admin::{Admin, Surveys};
use crate::keys::Owner;
use crate::{Client, Error, OpenError, Options};

/// How much longer than a call's timeout an era may take to complete. Replicas first wait some seconds for
/// a silent member.
const COMPLETION: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

/// Why a revocation or a step of a rotation did not succeed. It is always safe to try again.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum RotationError {
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Charter(#[from] CharterError),
    #[error("{0} is not a valid public key")]
    BadKey(PublicKey),
    #[error("the owner's own key can't be revoked")]
    OwnKey,
    #[error("another copy of the owner's file has changed the data key or its holders meanwhile")]
    Overtaken,
    #[error("the namespace is closed, because {WHY_CLOSED}")]
    Closed,
    #[error(transparent)]
    File(#[from] quorate_files::Error),
    #[error("the servers' clocks are past the year 2099, or the last era has the highest number")]
    NoEraLeft,
    #[error("too few servers of group {group} have followed the change: {}", describe(.holdups))]
    Incomplete { group: GroupId, holdups: Vec<(String, Holdup)> },
}

fn describe(holdups: &[(String, Holdup)]) -> String {
    Vec::from_iter(holdups.iter().map(|(name, why)| format!("{name}: {why}"))).join("; ")
}

/// The owner's client.
pub struct Rotator {
    owner: Owner,
    timeout: Duration,
    client: Client,
    admin: Admin,
    register: Register,
    /// What the cluster has, or is to be given.
    eras: Eras,
    seen: Seen,
    /// The charters that the owner had recorded.
    records: Vec<Charter>,
    /// The last charter that said all that it had seen.
    kept: Option<(Charter, EraCertificate)>,
    /// Whether its charter is one that the cluster has had, and not just the one that it was opened with.
    has_delivered: bool,
    /// Whether it has found the namespace open. Until then the servers' charter may be from restored disks, and must
    /// not pass for the owner's latest.
    has_found_open: bool,
    recorder: Box<dyn Fn(&EraCertificate) + Send + Sync>,
}

impl Rotator {
    /// If the cluster has lost `known`, its first call repeats what that says.
    pub fn open(
        owner: &Owner,
        map: Map,
        options: Options,
        known: Option<&EraCertificate>,
    ) -> Result<Self, OpenError> {
        let mut rotator = Self {
            owner: owner.clone(),
            timeout: options.timeout,
            admin: Admin::as_client(map.clone(), &owner.own_access())?,
            register: Register::open(owner, map.clone(), options.clone())?,
            client: Client::new(map, &owner.own_access(), options)?,
            eras: Eras::new(owner.namespace()),
            seen: Seen::default(),
            records: Vec::new(),
            kept: None,
            has_delivered: false,
            has_found_open: false,
            recorder: Box::new(|_| {}),
        };
        known.map(|known| rotator.recall(known)).transpose()?;
        Ok(rotator)
    }

    /// Adds a certificate to the one that it was opened with, if the owner has kept several. Call it before any step.
    pub fn recall(&mut self, known: &EraCertificate) -> Result<(), OpenError> {
        let verified = self.verify(known.clone()).ok_or(OpenError::ForeignCharter)?;
        let Some(charter) = verified.charter() else { return Ok(()) };
        self.seen.add(&charter);
        if self.records.iter().all(|it| it.precedence() < charter.precedence()) {
            self.kept = Some((charter.clone(), known.clone()));
        }
        self.records.push(charter);
        Ok(())
    }

    /// Has it give `recorder` each new [certificate](Self::certificate) before any server gets that, so that a step
    /// which is killed leaves no record out of date.
    #[doc(hidden)]
    pub fn record_with(&mut self, recorder: impl Fn(&EraCertificate) + Send + Sync + 'static) {
        self.recorder = Box::new(recorder);
    }

    /// The latest charter that it knows.
    pub fn charter(&self) -> &Charter {
        let opened_with = self.kept.as_ref().filter(|_| !self.has_delivered);
        opened_with.map_or(self.eras.charter(), |(charter, _)| charter)
    }

    /// The same, with the owner's signature. There is none before the first revocation or rotation. After a restore
    /// it stays the erased one, until [`reopen`](Self::reopen) has repeated that. It is never one that the rotator has
    /// only learned from a closed namespace.
    pub fn certificate(&self) -> Option<&EraCertificate> {
        self.kept.as_ref().map(|(_, certificate)| certificate)
    }

    /// Learns the latest charter, and makes sure that 2f+1 of every group have it on disk. That includes one
    /// which an interrupted call had agreed on. If another known charter says more, a new one repeats that.
    ///
    /// It fails if a restore or a salvage has closed the namespace, since only [`reopen`](Self::reopen) says whom
    /// the owner still trusts.
    pub fn latest(&mut self) -> Result<&Charter, RotationError> {
        loop {
            self.catch_up()?;
            if !self.eras.unanswered().is_empty() {
                return Err(RotationError::Closed);
            }
            self.has_found_open = true;
            self.keep_charter();
            match self.repeat_erased() {
                Err(RotationError::Overtaken) => {}
                repeated => return repeated.map(|()| self.charter()),
            }
        }
    }

    /// Exchanges certificates with the replicas, and delivers the register's plan if that is later.
    fn catch_up(&mut self) -> Result<(), RotationError> {
        let agreed = self.register.read()?;
        self.deliver()?;
        if let Some(plan) = agreed {
            self.seen.add(&plan);
            // A later recovery may have erased it.
            let is_in_time = self.eras.last_recovery() < Some(plan.era)
                && self.eras.unanswered().last() <= Some(&plan.last_reopened());
            if is_in_time && plan.precedence() > self.charter().precedence() {
                self.learn(self.owner.sign(plan)?);
                self.deliver()?;
            }
        }
        Ok(())
    }

    /// Makes a whole rotation: [`begin`](Self::begin), and then [`finish`](Self::finish).
    pub fn rotate(&mut self, keep: &[PublicKey]) -> Result<(), RotationError> {
        self.latest()?;
        self.begin(keep)?;
        self.finish(None, |_, _| {}).map(drop)
    }

    /// Begins an era with a new data key, which only the owner and `keep` get, even if the last rotation has not
    /// finished. It fails if the charter has changed since [`latest`](Self::latest).
    pub fn begin(&mut self, keep: &[PublicKey]) -> Result<(), RotationError> {
        let last = self.charter().clone();
        self.check_unrevoked(keep)?;
        let era = self.next_era()?;
        if self.charter().edition() != last.edition() {
            return Err(RotationError::Overtaken);
        }
        let members = keep.iter().copied().chain([self.owner.key.public()]);
        self.publish(last.rotate(era, members.map(|key| (key, Default::default())).collect())?)
    }

    /// Gives the data key to more credentials. Until the first rotation, every credential has it.
    pub fn share(&mut self, holders: &[PublicKey]) -> Result<(), RotationError> {
        self.amend(|rotator| {
            rotator.check_unrevoked(holders)?;
            let last = rotator.charter();
            let mut new = holders.iter().filter(|key| !last.allows(key, last.era));
            Ok(new.try_fold(last.clone(), |next, key| next.add_member(*key, Default::default()))?)
        })
    }

    fn verify(&self, certificate: EraCertificate) -> Option<Verified<EraCertificate>> {
        let own = Some(certificate).filter(|it| it.namespace() == self.owner.namespace());
        own?.verify(&self.owner.cluster)
    }

    fn learn(&mut self, certificate: EraCertificate) {
        if self.eras.certificates().any(|known| *known == certificate) {
            return;
        }
        let Some(verified) = self.verify(certificate) else { return };
        verified.charter().inspect(|charter| self.seen.add(charter));
        self.eras.learn(verified);
        self.keep_charter();
    }

    fn keep_charter(&mut self) {
        let charter = self.eras.charter();
        if self.has_found_open
            && self.seen.is_said_by(charter)
            && let Some(signed) = self.eras.signed_charter()
        {
            (self.recorder)(signed);
            self.kept = Some((charter.clone(), signed.clone()));
        }
    }

    /// Publishes what `edit` makes of the latest charter, and starts over if another copy was first.
    fn amend(
        &mut self,
        mut edit: impl FnMut(&mut Self) -> Result<Charter, RotationError>,
    ) -> Result<(), RotationError> {
        loop {
            self.latest()?;
            let last = self.charter().edition();
            let next = edit(self)?;
            if next == *self.charter() {
                return Ok(());
            }
            if self.charter().edition() == last {
                match self.publish(next) {
                    Err(RotationError::Overtaken) => {}
                    published => return published,
                }
            }
        }
    }

    /// Makes `next` the one successor of its charter, and puts it into effect.
    fn publish(&mut self, next: Charter) -> Result<(), RotationError> {
        self.succeed(self.charter().edition(), next)
    }

    /// The same after the edition `last`, which may never have come into effect.
    fn succeed(&mut self, last: Edition, next: Charter) -> Result<(), RotationError> {
        let next = Charter { serial: Now::read().wall.max(last.1.saturating_add(1)), ..next };
        let certificate = self.owner.sign(next.clone())?;
        self.register.replace(last, next)?;
        // A reopening is its owner's word, although the namespace has yet to be found open.
        (self.recorder)(&certificate);
        self.learn(certificate);
        self.deliver().map(drop)
    }

    fn next_era(&mut self) -> Result<Era, RotationError> {
        let clock = self.deliver()?.unique_time(self.admin.map());
        let last = self.eras.latest().max(self.seen.edition.0);
        let is_closed = !self.eras.unanswered().is_empty();
        let last = if is_closed { past_erased_eras(last, clock) } else { last };
        era_after(last, clock).ok_or(RotationError::NoEraLeft)
    }

    /// Exchanges certificates with the replicas, until 2f+1 voters of every group have them all on disk.
    fn deliver(&mut self) -> Result<Surveys, RotationError> {
        let surveys = self.wait_until(self.timeout, |faults, _, reports| {
            faults.is_quorum(reports.iter().map(|(member, _)| *member))
        })?;
        self.has_delivered = true;
        Ok(surveys)
    }

    /// Returns once no value of a signer that the charter voids can appear any more.
    ///
    /// That takes two eras. Until the first is complete, an honest call can find a thief's write and repeat it
    /// under its own signature. The second ends any such write that was left unfinished.
    fn shut_out(&mut self) -> Result<(), RotationError> {
        self.client.invite_offers(self.admin.map());
        self.complete_era()?;
        self.begin_era()?;
        self.complete_era()
    }

    fn begin_era(&mut self) -> Result<(), RotationError> {
        self.amend(|rotator| {
            let era = rotator.next_era()?;
            Ok(rotator.charter().clone().revoke(era, &[])?)
        })
    }

    /// Waits until the charter's era is complete.
    fn complete_era(&mut self) -> Result<(), RotationError> {
        loop {
            // A member that heard of a recovery first may have taken a void signer's write in that era.
            self.wait_until(self.timeout.saturating_add(COMPLETION), |faults, eras, reports| {
                let bounds = reports
                    .iter()
                    .filter_map(|(at, it)| Some((*at, it.known.charter_era(), it.bounds?)));
                eras.is_in_recovery()
                    || is_complete(faults, eras.charter().era, &Vec::from_iter(bounds))
            })?;
            if !self.eras.is_in_recovery() {
                return Ok(());
            }
            self.begin_era()?;
        }
    }

    /// Surveys until `is_enough` holds of each group's voters that have all of its certificates. It gives up after
    /// `patience` with no headway.
    fn wait_until(
        &mut self,
        patience: Duration,
        is_enough: impl Fn(Faults, &Eras, &[(usize, EraReport)]) -> bool,
    ) -> Result<Surveys, RotationError> {
        let (began, mut offered) = (Instant::now(), Vec::new());
        let mut headway = Headway::default();
        loop {
            // Slow members get ever more time, so that quick liars can't keep them from counting.
            let (known, waited) = (vec![self.eras.summary()], began.elapsed());
            let mut surveys = self.admin.survey(offered, known, (self.timeout, waited / 4))?;
            surveys.certificates.drain(..).for_each(|it| self.learn(it.into_inner()));
            let (map, eras) = (self.admin.map(), &self.eras);
            let lag = surveys.lag(map, eras, |reports| {
                let voters = Vec::from_iter(reports.iter().copied().filter(|(_, it)| it.is_voting));
                is_enough(Faults(map.faults()), eras, &voters)
            });
            match lag {
                None => return Ok(surveys),
                Some((group, holdups)) => {
                    if headway.stalled_for(waited, map.faults(), (group, &holdups)) >= patience {
                        return Err(RotationError::Incomplete { group, holdups });
                    }
                }
            }
            offered = eras.certificates().filter(|_| surveys.is_missed(eras)).cloned().collect();
            std::thread::sleep(POLL.min(waited));
        }
    }
}

impl std::fmt::Debug for Rotator {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Rotator")
            .field("namespace", &self.owner.namespace())
            .finish_non_exhaustive()
    }
}
