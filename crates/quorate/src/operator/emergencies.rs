//! The orders that begin and end a group's emergency. Servers keep the one with the highest serial.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::incarnation::Emergency;
use quorate_protocol::map::{GroupId, Map, NodeId};
use quorate_protocol::time::Now;

/// The latest orders that the servers hold. A machine that signs offline knows of none.
#[derive(Default)]
pub(super) struct Held(pub(super) BTreeMap<GroupId, Emergency>);

impl Held {
    /// The members of a group that are declared faulty, and have not been replaced.
    pub(super) fn declared(&self, map: &Map, group: GroupId) -> BTreeSet<NodeId> {
        let absent = self.0.get(&group).into_iter().flat_map(|it| &it.absent);
        absent.copied().filter(|node| map.nodes.contains_key(node)).collect()
    }

    /// The order that ends the group's emergency.
    pub(super) fn end(
        &self,
        map: &Map,
        key: &SecretKey,
        group: GroupId,
    ) -> anyhow::Result<Signed<Emergency>> {
        self.sign(map, key, group, Vec::new())
    }

    /// One order for each group that has a `faulty` member. Those who were declared earlier stay so.
    pub(super) fn declare(
        &self,
        map: &Map,
        key: &SecretKey,
        faulty: &[NodeId],
    ) -> anyhow::Result<Vec<Signed<Emergency>>> {
        let group_of = |node: &NodeId| map.layouts().find_map(|layout| layout.group_with(*node));
        let of_group = |group| {
            let earlier = self.0.get(&group).into_iter().flat_map(|it| &it.absent);
            let absent = faulty.iter().chain(earlier).filter(|node| group_of(node) == Some(group));
            self.sign(map, key, group, Vec::from_iter(BTreeSet::from_iter(absent.copied())))
        };
        BTreeSet::from_iter(faulty.iter().filter_map(group_of)).into_iter().map(of_group).collect()
    }

    fn sign(
        &self,
        map: &Map,
        key: &SecretKey,
        group: GroupId,
        absent: Vec<NodeId>,
    ) -> anyhow::Result<Signed<Emergency>> {
        // The clock puts it above an earlier order that reached only servers that are down now.
        let known = self.0.get(&group).map_or(0, |it| it.serial);
        let serial =
            Now::read().wall.max(known.checked_add(1).context("no serial number is left")?);
        Ok(Signed::new(&map.cluster, key, Emergency { group, serial, absent }))
    }

    /// Fails if the servers would ignore `order` for a later one that does not have its effect.
    pub(super) fn check(&self, order: &Emergency) -> anyhow::Result<()> {
        let Some(later) = self.0.get(&order.group).filter(|it| it.serial >= order.serial) else {
            return Ok(());
        };
        ensure!(
            later.absent.is_empty() == order.absent.is_empty()
                && order.absent.iter().all(|node| later.absent.contains(node)),
            "group {} has a later order, which is dated {}; sign this one again online, or with a \
             clock that is past that time",
            order.group,
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(later.serial))
        );
        Ok(())
    }
}
