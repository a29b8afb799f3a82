//! Challenges replicas with their old votes, to check that no honest one can be framed.

use quorate_protocol::audit::{Challenge, Finding, Testimony, weigh};
use quorate_protocol::crypto::Signed;
use quorate_protocol::map::NodeId;
use quorate_protocol::wire::{Request, RequestId};

use super::env::Host;
use super::oracle::Check;
use super::world::World;

/// Audits are numbered from here, which is above any request of the client's own. The rest of the
/// number says which certificate.
const FIRST_AUDIT: RequestId = 1 << 48;

impl World {
    /// Sometimes sends a challenge in one of the user's sessions.
    pub fn maybe_audit(&mut self, user: usize) {
        // A session that audits is offered no key, and the owner's must take offers.
        let may_audit = !self.plan.directed && user != crate::sim::owner::OWNER;
        if !may_audit || self.oracle.certificates.is_empty() || !self.env.chance(0.02) {
            return;
        }
        let index = self.env.below(self.oracle.certificates.len());
        let certificate = &self.oracle.certificates[index];
        let Some(vote) = self.env.pick(&Vec::from_iter(certificate.all_votes().cloned())) else {
            return;
        };
        let challenges = vec![Challenge::new(&certificate.key, &vote)];
        let request = Request::Audit { request: FIRST_AUDIT + index as u64, challenges };
        self.network.send(&mut self.env, Host::User(user), vote.node, request);
    }

    pub fn judge_testimony(&mut self, node: NodeId, request: RequestId, given: &Signed<Testimony>) {
        let index = request.wrapping_sub(FIRST_AUDIT) as usize;
        let Some(certificate) = self.oracle.certificates.get(index) else { return };
        let finding =
            weigh(&self.operator.maps[certificate.epoch as usize - 1], certificate, given, &[]);
        self.env.count(match finding {
            Finding::Kept => "audit: kept",
            Finding::Dropped => "audit: dropped",
            Finding::Excused => "audit: excused",
            Finding::Perjured => "audit: perjury proved",
            Finding::Invalid => "audit: invalid testimony",
        });
        let is_damning = matches!(finding, Finding::Perjured | Finding::Invalid);
        // A copy that has yet to hear of its restore can't excuse itself.
        if is_damning
            && !self.oracle.restores.is_under_way()
            && !self.servers[&(node.0 as usize)].liar
        {
            self.oracle.fail(Check::Unframed, format!("an audit finds honest {node} {finding:?}"));
        }
    }
}
