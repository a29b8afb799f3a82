//! Finds the emergencies that the servers hold, which a new one must outrank.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Emergency;
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::wire::{Reply, Request};

use super::{Admin, Step};

impl Admin {
    /// Each group's latest emergency that the operator has signed, as far as any server shows it. It does not
    /// wait for the `silent` servers. Only the operator may ask.
    pub fn emergencies(
        &mut self,
        silent: &[NodeId],
        timeout: Duration,
    ) -> BTreeMap<GroupId, Emergency> {
        let (request, cluster) = (self.next_request(), self.map.cluster);
        let (mut nodes, mut latest) = (self.map.nodes.clone(), BTreeMap::<_, Emergency>::new());
        nodes.retain(|node, _| !silent.contains(node));
        let list = |after| Request::Facts { request, after, since: None };
        self.ask(nodes, &[list(None)], timeout, |reply| match reply {
            Reply::Facts { request: answered, facts, more, .. } if answered == request => {
                for fact in &facts {
                    if let Fact::Emergency(it) = fact
                        && latest.get(&it.body.group).is_none_or(|own| own.serial < it.body.serial)
                        && it.is_by(&cluster, &cluster.operator)
                    {
                        latest.insert(it.body.group, it.body.clone());
                    }
                }
                match facts.last().filter(|_| more) {
                    Some(last) => Step::Ask(list(Some(last.topic()))),
                    None => Step::Finish(()),
                }
            }
            _ => Step::Ignore,
        });
        latest
    }
}
