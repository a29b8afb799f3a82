//! What an attack can see and use when it makes up a lie.

use std::sync::Arc;

use quorate_protocol::certificate::{Vote, VoteRoot, VoteTree};
use quorate_protocol::crypto::{Digest, PublicKey, SecretKey, Signature, Signed};
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::formats::pass;
use quorate_protocol::incarnation::{Incarnation, Standing};
use quorate_protocol::map::{Map, NodeId, SlotSet};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{Lookup, Reply, Request};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::memory::Memory;

/// The least time between two of a session's lies that cost the liar much to tell.
pub(super) const COSTLY_LIE_GAP: Micros = 20 * MILLISECOND;

/// What attacks need to know of a request, beyond what its reply says.
#[derive(Clone)]
pub(super) enum Question {
    /// With the range of keys whose values it wants.
    Lookup(Arc<Lookup>, (u16, u16)),
    Pass(Box<pass::Request>),
    Fence,
    Status,
    Other,
    /// There was none, or it is of a kind that only garbling attacks.
    Unseen,
}

impl Question {
    /// The request's gist, if liars attack its kind.
    pub fn of(asked: &Request) -> Option<Self> {
        Some(match asked {
            Request::Lookup { lookup, values, .. } => Self::Lookup(lookup.clone(), *values),
            Request::Pass { message, .. } => Self::Pass(message.clone()),
            Request::Fence { .. } => Self::Fence,
            Request::Status { .. } => Self::Status,
            Request::Ask(..)
            | Request::Write { .. }
            | Request::Facts { .. }
            | Request::List { .. }
            | Request::Override { .. } => Self::Other,
            _ => return None,
        })
    }
}

/// What a liar lies with.
pub(super) struct Props {
    pub key: SecretKey,
    /// The same on liars that collude.
    pub shared_seed: u64,
    pub rng: Xoshiro256PlusPlus,
    pub memory: Memory,
    /// The last incarnation that it made up.
    pub incarnation: Option<Signed<Incarnation>>,
}

/// Who is at the other end of a session, and what the honest replica last told them of itself.
pub(super) struct Caller {
    pub key: PublicKey,
    /// A client's. Peers and the operator have none.
    pub namespace: Option<Namespace>,
    pub standing: Option<Arc<Standing>>,
    pub bounds: Option<Arc<[(SlotSet, Bounds)]>>,
    next_costly_lie: Micros,
}

impl Caller {
    pub fn new(key: PublicKey) -> Self {
        Self { key, namespace: None, standing: None, bounds: None, next_costly_lie: 0 }
    }
}

/// One request, or its reply, and all around it.
pub(super) struct Scene<'a> {
    pub now: Now,
    pub map: &'a Map,
    pub props: &'a mut Props,
    pub question: &'a Question,
    pub session: &'a mut Caller,
    /// Whether the caller is a peer that does not vote on all its keys.
    pub is_merging: bool,
}

impl Scene<'_> {
    /// Whether it is time for another lie that costs the liar much to tell.
    pub fn can_afford(&mut self) -> bool {
        let due = self.now.steady >= self.session.next_costly_lie;
        if due {
            self.session.next_costly_lie = self.now.steady + COSTLY_LIE_GAP;
        }
        due
    }

    /// One of `options`, at random.
    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.props.rng.random_range(0..options.len())]
    }

    /// The client's key with this id.
    pub fn key(&self, id: Id) -> Key {
        Key { namespace: self.session.namespace.unwrap_or(Namespace([0; 8])), id }
    }

    /// The liar, if the map still has it.
    pub fn node(&self) -> Option<NodeId> {
        self.map.node_with_key(&self.props.key.public())
    }

    /// The replica's true standing.
    pub fn standing(&self) -> Option<&Standing> {
        self.session.standing.as_deref()
    }

    pub fn tell(&self, id: Id, tell: Tell) -> Reply {
        Reply::Tell { id, tell, clock: self.now.wall }
    }

    /// Signs a vote for `subject`, as the replica would.
    pub fn vote(&self, subject: Digest) -> Option<Vote> {
        let (node, standing, layout) = (self.node()?, self.standing()?, &self.map.layout);
        let incarnations = standing.numbers(layout.members(layout.group_with(node)?));
        let tree = VoteTree::new([subject].into_iter(), standing.incarnation(node)?);
        let root =
            VoteRoot { epoch: standing.epoch, incarnations: &incarnations, root: tree.root() };
        let signature = self.props.key.sign(&self.map.cluster, &root);
        Some(Vote { node, incarnations: incarnations.into(), path: tree.path(0), signature })
    }
}

/// Keeps a signature well formed, so that only the full check rejects it.
pub(super) fn spoil(signature: &mut Signature) {
    signature.0[40] ^= 1;
}
