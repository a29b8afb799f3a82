//! Keeps one provider from hosting more of a group than the group can lose.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use quorate_protocol::map::{GroupId, MapBody};
use quorate_protocol::placement::target;

#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct Providers {
    /// Let one provider host more than f members of a group. If it fails, the group stalls, and if it
    /// lies, the group's keys are not safe
    #[arg(long)]
    trust_providers: bool,
}

impl Providers {
    /// Fails if `draft` gives a provider more than f members of a group, and more than it has in `current`. So a
    /// cluster that has such a group can still replace a server.
    pub(super) fn check(self, current: Option<&MapBody>, draft: &MapBody) -> anyhow::Result<()> {
        for &group in target(draft).groups.keys() {
            let is_new_risk = |&(provider, share): &(&str, usize)| {
                let had = current.map_or(0, |map| earlier_share(map, draft, group, provider));
                share > had.max(draft.faults()) && !self.trust_providers
            };
            if let Some((provider, share)) = shares(draft, group).into_iter().find(is_new_risk) {
                bail!(
                    "{provider} would host {share} members of group {group}, which can bear the \
                     loss or the lies of only {}. Spread the servers over more providers, or add \
                     --trust-providers",
                    draft.faults
                );
            }
        }
        Ok(())
    }
}

/// How many of the group's members a provider of `draft` hosts in `current`. One that has only been renamed has all
/// the members of a name that is gone, at the same addresses.
fn earlier_share(current: &MapBody, draft: &MapBody, group: GroupId, provider: &str) -> usize {
    let machines = |map: &MapBody, provider: &str| {
        let members = target(map).members(group).iter().map(|id| &map.nodes[id]);
        let hosted = members.filter(|node| node.provider == provider);
        BTreeSet::from_iter(hosted.map(|node| (node.key, node.address.clone())))
    };
    let is_same = |name: &str| {
        name == provider
            || machines(draft, name).is_empty()
                && machines(current, name) == machines(draft, provider)
    };
    let same = shares(current, group).into_iter().filter(|(name, _)| is_same(name));
    same.map(|(_, share)| share).max().unwrap_or(0)
}

/// How many of the group's members each provider hosts, once the map's change has ended.
pub(super) fn shares(map: &MapBody, group: GroupId) -> BTreeMap<&str, usize> {
    let mut shares = BTreeMap::new();
    for id in target(map).groups.get(&group).into_iter().flatten() {
        *shares.entry(map.nodes[id].provider.as_str()).or_default() += 1;
    }
    shares
}
