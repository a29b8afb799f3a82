//! Reserves an epoch for a draft before that is signed.
//!
//! A lock ends with its command, which may have signed a map by then and shown it to nobody, or only to a
//! liar. So each server first keeps one draft for the epoch on its disk. A later command finds that draft,
//! and signs it in place of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_client::admin::{Admin, Answers, Problem};
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::map::{Draft, Map, MapBody, Node, NodeId};
use quorate_protocol::wire::Refusal::Unsupported;

use super::{Ledger, PATIENCE, ledger};

/// Who must agree before a map is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Consent {
    /// 2f+1 of every group, for a command's first map.
    EveryGroup,
    /// 2f+1 of some group, for the later maps of a change. Any command would draft the same next step, and
    /// one that drafts anything else needs that group too.
    OneGroup,
    /// Whoever answers, on the operator's word.
    Assumed,
}

impl Consent {
    pub(super) fn is_given(self, map: &Map, by: &BTreeSet<NodeId>) -> bool {
        let has_quorum =
            |ids: &Vec<NodeId>| ids.iter().filter(|id| by.contains(id)).count() >= map.quorum();
        match self {
            Self::EveryGroup => map.layout.groups.values().all(has_quorum),
            Self::OneGroup => map.layout.groups.values().any(has_quorum),
            Self::Assumed => true,
        }
    }
}

/// Returns the draft that `servers` have reserved, which is `own` unless another command came first.
pub(super) fn reserve(
    admin: &mut Admin,
    (ledger, key): (&Ledger, &SecretKey),
    servers: &BTreeMap<NodeId, Node>,
    own: &MapBody,
    consent: Consent,
) -> Option<MapBody> {
    let map = ledger.newest();
    let mut ask = |draft: &_, is_trial| admin.reserve(servers, map, draft, is_trial, PATIENCE);
    let is_granted = |answers: &Answers<Option<_>>| {
        // A server of release 0.2.0 has only its lock to give.
        let agrees = |id: &_| matches!(answers[id], Ok(None) | Err(Problem::Refused(Unsupported)));
        consent.is_given(map, &answers.keys().copied().filter(agrees).collect())
    };
    let is_genuine = |rival: &&Arc<Signed<Draft>>| {
        rival.is_by(&map.cluster, &map.cluster.operator)
            && rival.body.0.history == own.history
            && ledger::refuse_removed_keys(ledger.home(), map, &rival.body.0).is_ok()
    };
    let own = Arc::new(Signed::new(&map.cluster, key, Draft(own.clone())));
    let trial = ask(&own, true);
    let rivals = trial.values().flatten().flatten().filter(is_genuine).cloned().collect::<Vec<_>>();
    // If a quorum is free for its own draft, no rival was signed. An assumed quorum does not show that.
    let is_free = is_granted(&trial) && (consent != Consent::Assumed || rivals.is_empty());
    // A reservation lasts, so none is made for a draft that could not get enough.
    let draft =
        if is_free { own } else { rivals.into_iter().find(|it| is_granted(&ask(it, true)))? };
    let is_reserved = is_granted(&ask(&draft, false));
    // A server may have shown a newer map meanwhile, which no assumption outweighs.
    (is_reserved && admin.map().epoch() == map.epoch()).then(|| draft.body.0.clone())
}
