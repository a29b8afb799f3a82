//! Shares out an endpoint's connections and buffer memory.

use std::time::{Duration, Instant};

use quorate_protocol::credential::Caller;
use quorate_protocol::wire::SessionId;

use super::shares::{Account, Party, Shares, Tie};
use super::{Endpoint, Phase};
use crate::stream::Failure;

/// Every caller starts as a stranger, so strangers are sure of one part in this many of each limit.
const STRANGERS_PART: usize = 8;
/// How long a caller is safe from later callers on its own host.
const GRACE: Duration = Duration::from_millis(200);

/// The connections that may have to give way. Those of peers and the operator never do.
pub(super) struct Places {
    strangers: Shares,
    clients: Shares,
}

impl Places {
    pub(super) fn new() -> Self {
        Self { strangers: Shares::new(Tie::Oldest), clients: Shares::new(Tie::Newest) }
    }

    pub(super) fn insert(&mut self, account: Account, connection: u64) {
        match account.party {
            Party::Strangers(_) => self.strangers.insert(account, connection, 1),
            Party::Namespace(_) => self.clients.insert(account, connection, 1),
            Party::Server(_) | Party::Operator => {}
        }
    }

    pub(super) fn remove(&mut self, account: Account, connection: u64) {
        self.strangers.remove(account, connection);
        self.clients.remove(account, connection);
    }
}

impl Endpoint {
    /// Says who a session's caller has proved to be. If admitted callers then have more than their
    /// part of the connections, the client that holds most loses one, which may be this one.
    pub fn admit(&mut self, session: SessionId, caller: Caller) {
        if self.connections.get(&session).is_none_or(|c| c.phase == Phase::Closing) {
            return;
        }
        self.charge(session, Account::of(caller));
        let most = self.limits.connections - self.limits.connections.div_ceil(STRANGERS_PART);
        while self.connections.len() - self.places.strangers.total() > most
            && let Some(victim) = self.places.clients.victim()
        {
            self.shared.traffic.displaced += 1;
            self.fail(victim, Failure::Crowded);
        }
    }

    /// Moves a connection to another account.
    pub(super) fn charge(&mut self, id: u64, account: Account) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        self.places.remove(std::mem::replace(&mut connection.account, account), id);
        self.places.insert(account, id);
    }

    /// The time before which new callers should stay in the kernel's backlog, if there is one.
    ///
    /// Ranking can't tell apart the callers of one host, so a burst from it would displace each
    /// before it had shown who it is. Only a host with half of the strangers is waited for. The
    /// backlog then still moves quickly, by that many places in each [`GRACE`].
    pub(super) fn full_until(&self) -> Option<Instant> {
        let strangers = &self.places.strangers;
        let is_full = self.connections.len() >= self.limits.connections;
        let victim = &self.connections[&strangers.victim().filter(|_| is_full)?];
        (2 * strangers.weight_of(victim.account) >= strangers.total()).then(|| victim.began + GRACE)
    }

    /// Frees a place for a new caller if need be, and says whether there is one.
    pub(super) fn make_room(&mut self) -> bool {
        self.connections.len() < self.limits.connections
            || self.places.strangers.victim().map(|id| self.fail(id, Failure::Crowded)).is_some()
    }

    /// Drops connections until their buffers are well under the limit. Ranking them takes a pass
    /// over all, which the margin makes rare. Keeping them ranked would slow every reply.
    #[cold]
    pub(super) fn shed_buffers(&mut self) {
        let (mut strangers, mut known) = (Shares::new(Tie::Oldest), Shares::new(Tie::Newest));
        for (&id, connection) in &self.connections {
            let shares = if connection.account.is_stranger() { &mut strangers } else { &mut known };
            shares.insert(connection.account, id, connection.counted);
        }
        let part = self.limits.max_buffered / STRANGERS_PART;
        while self.buffered > self.limits.max_buffered - part {
            let shares = if strangers.total() > part { &mut strangers } else { &mut known };
            let Some(victim) = shares.victim() else { return };
            shares.remove(self.connections[&victim].account, victim);
            self.fail(victim, Failure::Backlog);
        }
    }
}
