//! Finds out whether another process is running with this server's key.
//!
//! Two copies of a server would supersede each other's incarnations for ever. So each time that
//! its incarnation changes, a server dials its own address in the map. If a process there proves
//! the server's key and answers, but the call never arrived here, that is the other copy. No liar
//! can stage this, since it takes the private key. Of the two, the copy that the map's address does
//! not lead to exits.

use quorate_member::Output;
use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Request;

/// The longest that the first call may keep a server from dialling its peers.
const FIRST_CALL_TIMEOUT: Micros = SECOND;

/// The address at which another process answered with this server's key.
pub(crate) struct Duplicate(pub(crate) String);

struct Call {
    node: NodeId,
    address: String,
    has_arrived_here: bool,
    is_connected: bool,
    /// Set once the call has ended: whether it was answered.
    was_answered: Option<bool>,
}

pub(crate) struct DuplicateCheck {
    key: PublicKey,
    call: Option<Call>,
    /// The epoch and the incarnation's nonce at the last call.
    checked: Option<(u64, Option<u64>)>,
    /// Until the first call ends, its peers must not hear of its incarnation, which would supersede
    /// the original's. This holds the time at which it stops waiting, and the dials that wait.
    held: Option<(Micros, Vec<Output>)>,
}

impl DuplicateCheck {
    pub(crate) fn new(key: PublicKey, now: Micros) -> Self {
        Self { key, call: None, checked: None, held: Some((now + FIRST_CALL_TIMEOUT, Vec::new())) }
    }

    /// Begins a call, if the map or the incarnation has changed since the last.
    pub(crate) fn dial(&mut self, endpoint: &mut Endpoint, map: &Map, standing: &Standing) {
        let node = map.node_with_key(&self.key);
        let nonce = node.and_then(|node| standing.incarnation(node)).map(|own| own.nonce);
        let current = Some((map.epoch(), nonce));
        if self.call.is_some() || std::mem::replace(&mut self.checked, current) == current {
            return;
        }
        self.call = node.map(|node| {
            endpoint.connect(node, &map.nodes[&node]);
            let address = map.nodes[&node].address.clone();
            Call { node, address, has_arrived_here: false, is_connected: false, was_answered: None }
        });
    }

    /// Returns whether `event` belongs to the call, and so is not for the state machine.
    pub(crate) fn intercept(&mut self, event: &Event) -> bool {
        let Some(call) = &mut self.call else { return false };
        match event {
            Event::Opened(_, key) if *key == self.key => {
                call.has_arrived_here = true;
                return false;
            }
            Event::Connected(node) if *node == call.node => call.is_connected = true,
            Event::Reply(node, _) if *node == call.node => call.was_answered = Some(true),
            Event::Disconnected(node, _) if *node == call.node => {
                call.was_answered.get_or_insert(false);
            }
            _ => return false,
        }
        true
    }

    /// Takes the call's next step, and holds back or releases the dials among `outputs`.
    pub(crate) fn poll(
        &mut self,
        now: Micros,
        endpoint: &mut Endpoint,
        outputs: &mut Vec<Output>,
    ) -> Result<(), Duplicate> {
        if let Some(call) = self.call.take_if(|call| call.was_answered.is_some()) {
            endpoint.disconnect(call.node);
            if call.was_answered == Some(true) && !call.has_arrived_here {
                return Err(Duplicate(call.address));
            }
        }
        if let Some(call) = self.call.as_mut().filter(|call| call.is_connected) {
            call.is_connected = false;
            endpoint.send(call.node, &Request::Hello { credential: None, epoch: u64::MAX });
        }
        if let Some((deadline, held)) = &mut self.held {
            let is_dial = |o: &mut Output| matches!(o, Output::Connect(..) | Output::Disconnect(_));
            held.extend(outputs.extract_if(.., is_dial));
            if now >= *deadline || (self.checked.is_some() && self.call.is_none()) {
                outputs.append(held);
                self.held = None;
            }
        }
        Ok(())
    }
}
