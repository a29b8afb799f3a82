//! Sessions that bypass the network, for parties that have no state machine of their own.

use quorate_member::Event;
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::wire::Request;

use super::env::{Host, Task};
use super::network::Wire;
use super::world::World;

/// No session of the network is numbered as high.
const FIRST_VISIT: Wire = 1 << 40;

impl World {
    /// Opens a session at a server that is running, and makes these requests.
    pub fn visit(
        &mut self,
        index: usize,
        credential: &Credential,
        requests: impl IntoIterator<Item = Request>,
    ) {
        let shown = Some(Box::new(credential.clone()));
        self.visit_with(index, (credential.holder().key, shown), requests);
    }

    /// The same, with the operator's key.
    pub fn visit_as_operator(&mut self, index: usize, request: Request) {
        let visitor = (self.operator.key.public(), None);
        self.visit_with(index, visitor, [request]);
    }

    fn visit_with(
        &mut self,
        index: usize,
        (key, credential): (PublicKey, Option<Box<Credential>>),
        requests: impl IntoIterator<Item = Request>,
    ) {
        let (host, session) = (Host::Server(index), FIRST_VISIT + self.oracle.tick());
        let (now, epoch) = (self.clock(host), self.operator.map().epoch());
        // In the calm a server is only ever busy, and a real session would wait for its turn.
        let is_awake = !self.nemesis.storming || self.process(host).paused_until <= self.env.now;
        let Some(machine) = self.server(index).machine.as_mut().filter(|_| is_awake) else {
            return;
        };
        let hello = Request::Hello { credential, epoch };
        machine.handle(now, Event::Opened(session, key));
        for request in [hello].into_iter().chain(requests) {
            machine.handle(now, Event::Request(session, request));
        }
        self.poll_soon(host);
        self.env.after(self.plan.weather.worst + 20 * self.plan.fsync, Task::Leave(index, session));
    }

    /// Ends a visit's session, so that replicas offer it no keys.
    pub fn end_visit(&mut self, index: usize, session: Wire) {
        if self.servers.contains_key(&index) {
            self.tell_server(index, Event::Closed(session));
        }
    }
}
