//! Reserves an epoch for a draft before that is signed.
//!
//! A lock ends with its command, which may have signed a map by then and shown it to nobody, or only to a
//! liar. So each server first keeps one draft for the epoch on its disk. A later command finds that draft,
//! and signs it in place of its own, or stops if that could do harm by now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_client::admin::{Admin, Answers, Problem};
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::map::{Draft, Map, MapBody, Node, NodeId, Phase};
use quorate_protocol::wire::Refusal::Unsupported;

use super::{Ledger, PATIENCE, ServerList, ledger};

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
/// Fails if only a draft that [`may_go_stale`] can have a quorum.
pub(super) fn reserve(
    admin: &mut Admin,
    (ledger, key): (&Ledger, &SecretKey),
    servers: &BTreeMap<NodeId, Node>,
    own: &MapBody,
    consent: Consent,
) -> anyhow::Result<Option<MapBody>> {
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
    let mut rivals: Vec<_> =
        trial.values().flatten().flatten().filter(is_genuine).cloned().collect();
    if consent == Consent::Assumed {
        // The operator's word that it was never signed is the only way past such a draft.
        rivals.retain(|rival| !may_go_stale(map, &rival.body.0));
    }
    // If a quorum is free for its own draft, no rival was signed. An assumed quorum does not show that.
    let is_free = is_granted(&trial) && (consent != Consent::Assumed || rivals.is_empty());
    // A reservation lasts, so none is made for a draft that could not get enough.
    let draft =
        if is_free { Some(own) } else { rivals.into_iter().find(|it| is_granted(&ask(it, true))) };
    let Some(draft) = draft else { return Ok(None) };
    if !is_free && may_go_stale(map, &draft.body.0) {
        anyhow::bail!(
            "a command that was interrupted has reserved epoch {} for another map, which may no \
             longer be safe, so nothing was signed. If no other directory has signed that epoch, \
             add --assume-newest. Otherwise repeat that command, whose server list was:\n\n{}",
            draft.body.0.epoch(),
            ServerList::of(&draft.body.0).to_toml(|_| String::new())?.trim_end()
        );
    }
    let is_reserved = is_granted(&ask(&draft, false));
    // A server may have shown a newer map meanwhile, which no assumption outweighs.
    Ok((is_reserved && admin.map().epoch() == map.epoch()).then(|| draft.body.0.clone()))
}

/// Whether `draft` begins, alters or ends a switch. Such a map is safe only in the state that its command
/// checked, so only a command that drafts it anew may sign it.
fn may_go_stale(map: &MapBody, draft: &MapBody) -> bool {
    [map, draft].iter().any(|it| matches!(it.phase, Phase::Switching { .. }))
}
