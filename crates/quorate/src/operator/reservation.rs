//! Reserves an epoch for a draft before its map counts.
//!
//! A lock ends with its command, which may have signed a map by then and shown it to nobody, or only to a
//! liar. So each server first keeps one draft for the epoch on its disk. A later command finds that draft,
//! and signs it in place of its own, or stops if that could do harm by now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_client::admin::{Admin, Answers};
use quorate_protocol::crypto::Signed;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Draft, Map, MapBody, Node, NodeId, Phase};
use quorate_protocol::status::Status;

use super::{Ledger, PATIENCE, ServerList, ledger};

type Voters = BTreeMap<NodeId, Incarnation>;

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
/// Fails if only a rival can have a quorum, and that [`may_go_stale`] or there is no key to sign it.
pub(super) fn reserve(
    admin: &mut Admin,
    ledger: &Ledger,
    servers: &BTreeMap<NodeId, Node>,
    own: Arc<Signed<Draft>>,
    has_key: bool,
    consent: Consent,
) -> anyhow::Result<Option<MapBody>> {
    let map = ledger.newest();
    let before = voters(admin, servers);
    let mut ask = |draft: &_, is_trial| admin.reserve(servers, map, draft, is_trial, PATIENCE);
    let is_granted = |answers: &_| consent.is_given(map, &agreeing(answers, &before, &before));
    let is_genuine = |rival: &&Arc<Signed<Draft>>| {
        rival.is_by(&map.cluster, &map.cluster.operator)
            && rival.body.0.history == own.body.0.history
            && ledger::refuse_removed_keys(ledger.home(), map, &rival.body.0).is_ok()
    };
    let trial = ask(&own, true);
    let mut rivals: Vec<_> =
        trial.values().flatten().flatten().filter(is_genuine).cloned().collect();
    if consent == Consent::Assumed {
        // The operator's word that it was never signed is the only way past a draft that can't be signed.
        rivals.retain(|rival| has_key && !may_go_stale(map, &rival.body.0));
    }
    // If a quorum is free for its own draft, no rival was signed. An assumed quorum does not show that.
    let is_free = is_granted(&trial) && (consent != Consent::Assumed || rivals.is_empty());
    // A reservation lasts, so none is made for a draft that could not get enough.
    let draft = if is_free {
        Some(own.clone())
    } else {
        rivals.into_iter().find(|it| is_granted(&ask(it, true)))
    };
    let Some(draft) = draft else { return Ok(None) };
    if !is_free && !has_key {
        anyhow::bail!(
            "the servers have reserved epoch {} for another map, so the one that was signed here does \
             not count. Finish that other change where it was begun, and apply again. If its map was \
             never handed out, and never will be, add --assume-newest. Its server list is:\n\n{}",
            draft.body.0.epoch(),
            ServerList::of(&draft.body.0).to_toml(|_| String::new())?.trim_end()
        );
    }
    if !is_free && may_go_stale(map, &draft.body.0) {
        anyhow::bail!(
            "a command that was interrupted has reserved epoch {} for another map, which may no \
             longer be safe, so nothing was signed. If no other directory has signed that epoch, \
             add --assume-newest. Otherwise repeat that command, whose server list was:\n\n{}",
            draft.body.0.epoch(),
            ServerList::of(&draft.body.0).to_toml(|_| String::new())?.trim_end()
        );
    }
    let answers = ask(&draft, false);
    let is_reserved = consent.is_given(map, &agreeing(&answers, &before, &voters(admin, servers)));
    // A server may have shown a newer map meanwhile, which no assumption outweighs.
    Ok((is_reserved && admin.map().epoch() == map.epoch()).then(|| draft.body.0.clone()))
}

/// The servers that vote, each with its incarnation.
fn voters(admin: &mut Admin, servers: &BTreeMap<NodeId, Node>) -> Voters {
    let voter = |(id, answer): (NodeId, Result<Status, _>)| {
        let standing = answer.ok().map(|status| status.standing).filter(|it| it.is_voting())?;
        Some((id, *standing.incarnation(id)?))
    };
    admin.statuses_of(servers.clone(), PATIENCE).into_iter().filter_map(voter).collect()
}

/// The servers that agreed, and that voted in one incarnation both before and after. One that was merging
/// may not have regained a rival yet. One that has lost its disk since may have merged before its peers had
/// this draft.
fn agreeing<T>(answers: &Answers<Option<T>>, before: &Voters, after: &Voters) -> BTreeSet<NodeId> {
    let agrees = |id: &NodeId| matches!(answers.get(id), Some(Ok(None)));
    before.keys().copied().filter(|id| agrees(id) && before.get(id) == after.get(id)).collect()
}

/// Whether `draft` begins, alters or ends a switch. Such a map is safe only in the state that its command
/// checked, so only a command that drafts it anew may sign it.
fn may_go_stale(map: &MapBody, draft: &MapBody) -> bool {
    [map, draft].iter().any(|it| matches!(it.phase, Phase::Switching { .. }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voting(nonces: &[(u32, u64)]) -> Voters {
        let voter = |&(id, nonce)| (NodeId(id), Incarnation { node: NodeId(id), number: 1, nonce });
        nonces.iter().map(voter).collect()
    }

    #[test]
    fn a_server_that_merges_during_a_reservation_does_not_count() {
        let answers: Answers<Option<()>> = (0..4).map(|id| (NodeId(id), Ok(None))).collect();
        // Server 1 has just ended a merge, 2 has just begun one, and 3 has done both.
        let (before, after) =
            (voting(&[(0, 0), (2, 0), (3, 0)]), voting(&[(0, 0), (1, 0), (3, 2)]));
        assert_eq!(agreeing(&answers, &before, &after), [NodeId(0)].into());
    }
}
