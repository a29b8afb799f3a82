//! Asking the replicas how far eras have got.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::credential::{Holder, Revocation};
use quorate_protocol::crypto::{PublicKey, Verified};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::formats::era::{EraCertificate, EraReport, EraSummary, Holdup};
use quorate_protocol::map::{GroupId, Map, NodeId};
use quorate_protocol::record::Namespace;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::Admin;
use crate::rotation::RotationError;
use crate::{Client, Error};

/// What at least 2f+1 members of each group have answered.
pub(crate) struct Surveys {
    answers: BTreeMap<NodeId, (Micros, Vec<EraReport>)>,
    /// The valid ones that they sent meanwhile.
    pub(crate) certificates: Vec<Verified<EraCertificate>>,
    pub(crate) last_loss: Option<Era>,
}

/// A group that is not done, and what its members say that they wait for.
pub(crate) type Lag = (GroupId, Vec<(String, Holdup)>);

/// The time nearest to `own` that f+1 of a quorum's `clocks` have reached, and f+1 have not passed.
/// If the whole group has answered, f liars and one wrong clock leave it right.
fn agreed_time(own: Micros, mut clocks: Vec<Micros>, faults: usize) -> Micros {
    clocks.sort_unstable();
    own.clamp(clocks[faults], clocks[clocks.len() - 1 - faults])
}

impl Surveys {
    pub(crate) fn report(&self, node: NodeId, namespace: &Namespace) -> Option<EraReport> {
        self.answers.get(&node)?.1.iter().find(|it| it.known.namespace == *namespace).copied()
    }

    /// Whether any server lacks one of these certificates.
    pub(crate) fn is_missed(&self, eras: &Eras) -> bool {
        let own = eras.summary();
        self.answers
            .keys()
            .filter_map(|it| self.report(*it, &own.namespace))
            .any(|it| !it.known.covers(&own))
    }

    /// The first group that is not done, by the reports of its members that have these certificates.
    pub(crate) fn lag(
        &self,
        map: &Map,
        eras: &Eras,
        is_done: impl Fn(&[(usize, EraReport)]) -> bool,
    ) -> Option<Lag> {
        let own = eras.summary();
        let report = |node: &NodeId| self.report(*node, &own.namespace);
        let (group, members) = map.layout.groups.iter().find(|(_, members)| {
            let each =
                members.iter().enumerate().filter_map(|(at, node)| Some((at, report(node)?)));
            !is_done(&Vec::from_iter(each.filter(|(_, it)| it.known.covers(&own))))
        })?;
        let holdup = |node| Some((map.nodes[node].name.clone(), report(node)?.holdup));
        Some((*group, members.iter().filter_map(holdup).collect()))
    }

    /// The time by one group of `map`.
    pub(crate) fn time(&self, map: &Map) -> Micros {
        let members = map.layout.members(map.layout.slots[0]).iter();
        let clocks = members.filter_map(|node| Some(self.answers.get(node)?.0)).collect();
        agreed_time(Now::read().wall, clocks, map.faults())
    }

    /// The same, for an era's number. It returns once that second has passed, so that no later era reads the same.
    pub(crate) fn unique_time(&self, map: &Map) -> Micros {
        let now = self.time(map);
        std::thread::sleep(Duration::from_micros(SECOND - now % SECOND));
        now
    }
}

impl Admin {
    /// Offers certificates to every server of the newest map, and asks about the namespaces that are `known`.
    /// The last f members of a group get `extra` time beyond the usual.
    pub(crate) fn survey(
        &mut self,
        offered: Vec<EraCertificate>,
        known: Vec<EraSummary>,
        (timeout, extra): (Duration, Duration),
    ) -> Result<Surveys, Error> {
        let mut certificates: Vec<Verified<EraCertificate>> = Vec::new();
        let mut last_loss = None;
        let (patience, asked) = ((timeout, super::quorums::GRACE + extra), Cell::new(0));
        let requests = |request| {
            asked.set(request);
            let question = Request::Survey { request, known: known.clone() };
            offered.iter().cloned().map(Request::Era).chain([question]).collect()
        };
        let answers = self.in_newest_map(|admin| {
            admin.ask_until_quorums(requests, patience, |map, _, reply| match reply {
                Reply::Survey { request, clock, reports } => (request == asked.get()
                    && reports.len() == known.len())
                .then_some((clock, reports)),
                Reply::Era(new) if certificates.iter().all(|it| **it != new) => {
                    certificates.extend(new.verify(&map.cluster));
                    None
                }
                Reply::Loss(loss) if Some(loss.body.0) > last_loss => {
                    if loss.is_by(&map.cluster, &map.cluster.operator) {
                        last_loss = Some(loss.body.0);
                    }
                    None
                }
                _ => None,
            })
        })?;
        Ok(Surveys { answers, certificates, last_loss })
    }
}

impl Client {
    /// Blocks this thread for the era of the last restore or salvage that may have erased its writes.
    #[doc(hidden)]
    pub fn last_recovery(&self) -> Result<Option<Era>, RotationError> {
        let (eras, last_loss) =
            self.survey_eras(&mut Admin::as_client(self.map(), self.access())?)?;
        Ok(eras.last_recovery().max(last_loss))
    }

    /// Blocks this thread to learn whether its namespace's owner has revoked `key`.
    #[doc(hidden)]
    pub fn is_revoked(&self, key: PublicKey) -> Result<bool, RotationError> {
        let (access, mut is_revoked) = (self.access(), false);
        let mut admin = Admin::as_client(self.map(), access)?;
        if self.survey_eras(&mut admin)?.0.charter().has_revoked(&key) {
            return Ok(true);
        }
        let wanted = Revocation(Holder { namespace: self.namespace(), key });
        let owner = access.credential.admission.body.owner;
        let ask = |request| vec![Request::Revoked { request, keys: vec![key] }];
        admin.ask_quorums(ask, Duration::from_micros(self.timeout_micros()), |map, _, reply| {
            let Reply::Revoked { revocations, .. } = reply else { return None };
            let shown = revocations.iter().find(|it| it.body == wanted);
            is_revoked |= shown.is_some_and(|it| it.is_by(&map.cluster, &owner));
            Some(())
        })?;
        Ok(is_revoked)
    }

    /// Its namespace's certificates, and the last era in which writes may have been lost.
    fn survey_eras(&self, admin: &mut Admin) -> Result<(Eras, Option<Era>), Error> {
        let mut eras = Eras::new(self.namespace());
        let patience = (Duration::from_micros(self.timeout_micros()), Duration::ZERO);
        let surveys = admin.survey(Vec::new(), vec![eras.summary()], patience)?;
        let own = surveys.certificates.into_iter().filter(|it| it.namespace() == self.namespace());
        own.for_each(|certificate| _ = eras.learn(certificate));
        Ok((eras, surveys.last_loss))
    }
}

#[test]
fn a_liar_and_one_wrong_clock_do_not_move_the_time() {
    assert_eq!(agreed_time(100, vec![900, 100, 900, 100], 1), 100);
    assert_eq!(agreed_time(100, vec![0, 100, 0, 100], 1), 100);
    assert_eq!(agreed_time(900, vec![900, 100, 100, 100], 1), 100);
}
