//! Keeps one provider from hosting more of a group than the group can lose.

use std::collections::BTreeMap;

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
    /// Fails if `draft` puts more of a group's members past their providers' f than `current` does. So
    /// a cluster that has such a group can still replace a server.
    pub(super) fn check(self, current: Option<&MapBody>, draft: &MapBody) -> anyhow::Result<()> {
        let excess = |map: &MapBody, group| -> usize {
            shares(map, group).values().map(|share| share.saturating_sub(map.faults())).sum()
        };
        for &group in target(draft).groups.keys() {
            let is_worse = excess(draft, group) > current.map_or(0, |map| excess(map, group));
            let largest = shares(draft, group).into_iter().max_by_key(|&(_, share)| share);
            if let Some((provider, share)) = largest.filter(|_| is_worse && !self.trust_providers) {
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

/// How many of the group's members each provider hosts, once the map's change has ended.
pub(super) fn shares(map: &MapBody, group: GroupId) -> BTreeMap<&str, usize> {
    let mut shares = BTreeMap::new();
    for id in target(map).groups.get(&group).into_iter().flatten() {
        *shares.entry(map.nodes[id].provider.as_str()).or_default() += 1;
    }
    shares
}
