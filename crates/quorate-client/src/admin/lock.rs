//! The lock that keeps two copies of the operator's directory from signing maps at once.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::status::Status;
use quorate_protocol::wire::Request;

use super::{Admin, Answers};

impl Admin {
    /// [`Admin::statuses_of`], but each server first gives its lock to this session, or refuses if
    /// another has it. The lock lasts until the session ends. Only the operator may ask.
    pub fn lock(&mut self, nodes: BTreeMap<NodeId, Node>, timeout: Duration) -> Answers<Status> {
        let request = self.next_request();
        self.reports(nodes, Request::Lock { request }, timeout)
    }

    /// Ends every session, which gives back their locks.
    pub fn unlock(&mut self) {
        std::mem::take(&mut self.sessions).into_keys().for_each(|id| self.endpoint.disconnect(id));
    }
}
