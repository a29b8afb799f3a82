//! Who is at the other end of each session, and what it has been told.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::budget::Account;
use crate::sync::sets::SetId;
use crate::{Output, SessionId};
use quorate_protocol::allowance::Allowance;
use quorate_protocol::credential::{Caller, Credential, Grant, Holder, Role};
use quorate_protocol::crypto::{PublicKey, Signed, Verified};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::{Bounds, Ceiling};
use quorate_protocol::formats::era::EraSummary;
use quorate_protocol::formats::head_start::HeadStarts;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::record::Namespace;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{Denial, Refusal, Reply, RequestId, Shortage};

/// How long a session may last without a credential or a key that the map knows.
const STRANGER_PATIENCE: Micros = 10 * SECOND;
/// How many costly requests of one session are served between polls. Honest callers have one in
/// flight, and a few more after timeouts.
const COSTLY_PER_TURN: usize = 4;
/// A peer needs one session, but the end of an earlier one may not have been noticed yet.
const SESSIONS_PER_PEER: usize = 4;
/// How many writers a client's session is remembered to have been shown. Past that, credentials are
/// sent again, or many sessions and many writers would multiply in memory.
const INTRODUCED_PER_CLIENT: usize = 256;
const INTRODUCED_PER_PEER: usize = 1 << 16;

pub(crate) struct Session {
    pub(crate) key: PublicKey,
    /// Present once it has shown a valid credential.
    pub(crate) grant: Option<Grant>,
    pub(crate) credential: Option<Arc<Verified<Credential>>>,
    /// Whether the replica keeps that credential, as it must before the session writes.
    pub(crate) is_admitted: bool,
    /// A ceiling that came before there was room for that. Its client does not send it again.
    pub(crate) early_ceiling: Option<Box<Signed<Ceiling>>>,
    pub(crate) told: Told,
    /// Whether it has listed or surveyed. Tools do that on sessions of their own, which ignore offers.
    pub(crate) is_tool: bool,
    /// The era certificates that it has been sent.
    pub(crate) eras_told: BTreeMap<Namespace, EraSummary>,
    /// How many of the evictions it has been sent.
    pub(crate) evictions_told: usize,
    /// The newest map that it has. Present once it has said hello.
    pub(crate) epoch: Option<Epoch>,
    /// When its last request came.
    pub(crate) heard: Micros,
    /// For how many batches it has been asked to forward votes, and has not.
    pub(crate) votes_wanted: u64,
    /// The count of commits at which the revocations, orders and drafts that it has offered are on disk.
    pub(crate) saved_at: u64,
    pub(crate) allowance: Allowance,
    /// Present once it has been admitted.
    caller: Option<Caller>,
    opened: Micros,
    introduced: BTreeSet<Holder>,
}

/// What a session has last been sent.
#[derive(Default)]
pub(crate) struct Told {
    /// The serial number of the standing.
    standing: u64,
    /// Its namespace's bounds, if it has had any under that standing.
    pub(crate) bounds: Option<Vec<(SetId, Bounds, HeadStarts)>>,
    /// Whether its namespace is short of room.
    pub(crate) shortage: Option<Shortage>,
    /// The highest ceiling that it has carried, either way.
    pub(crate) ceiling: Ballot,
}

/// Every reply passes through here, so none leaves before the standing that it is given under.
pub(crate) struct Sessions {
    open: Table<SessionId, Session>,
    /// The sessions that have been granted a costly request since the last poll.
    costly: BTreeMap<SessionId, usize>,
    /// Each peer's open sessions, oldest first.
    of_peers: BTreeMap<NodeId, VecDeque<SessionId>>,
    /// Lets a revocation or a rotation find its sessions without a pass over all.
    of_clients: BTreeMap<Namespace, BTreeSet<(PublicKey, SessionId)>>,
    /// The operator's session that may sign maps.
    lock_holder: Option<SessionId>,
    map: Map,
    standing: Arc<Standing>,
    serial: u64,
    pub(crate) refused: u64,
    pub(crate) outputs: Vec<Output>,
}

impl Sessions {
    pub(crate) fn new(map: Map, standing: Standing, seed: u64) -> Self {
        let standing = Arc::new(standing);
        Self {
            open: table(seed),
            costly: BTreeMap::new(),
            of_peers: BTreeMap::new(),
            of_clients: BTreeMap::new(),
            lock_holder: None,
            map,
            standing,
            serial: 1,
            refused: 0,
            outputs: Vec::new(),
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn standing(&self) -> &Standing {
        &self.standing
    }

    pub(crate) fn get(&mut self, id: SessionId) -> Option<&mut Session> {
        self.open.get_mut(&id)
    }

    /// Whom to charge for a client's request.
    pub(crate) fn account(&self, session: SessionId) -> Option<Account> {
        Some(Account { session, namespace: self.open.get(&session)?.grant.as_ref()?.namespace })
    }

    pub(crate) fn opened(&mut self, id: SessionId, key: PublicKey, now: Micros) {
        let session = Session {
            key,
            grant: None,
            credential: None,
            is_admitted: false,
            early_ceiling: None,
            is_tool: false,
            eras_told: BTreeMap::new(),
            evictions_told: 0,
            epoch: None,
            heard: now,
            votes_wanted: 0,
            saved_at: 0,
            allowance: Allowance::default(),
            caller: None,
            opened: now,
            told: Told::default(),
            introduced: BTreeSet::new(),
        };
        self.open.insert(id, session);
        self.recognise(id);
    }

    /// Admits a stranger whose key is the operator's, or is in the map.
    fn recognise(&mut self, id: SessionId) {
        let Some(session) = self.open.get_mut(&id).filter(|s| s.caller.is_none()) else { return };
        let caller = match self.map.node_with_key(&session.key) {
            Some(peer) => Caller::Peer(peer),
            None if session.key == self.map.cluster.operator => Caller::Operator,
            None => return,
        };
        session.caller = Some(caller);
        self.outputs.push(Output::Admit(id, caller));
        if let Caller::Peer(peer) = caller {
            let latest = self.of_peers.entry(peer).or_default();
            latest.push_back(id);
            if latest.len() > SESSIONS_PER_PEER
                && let Some(oldest) = latest.pop_front()
            {
                self.close(oldest);
            }
        }
    }

    /// Admits a session whose credential has been checked.
    pub(crate) fn admit_client(&mut self, id: SessionId, holder: Holder) {
        let Some(session) = self.open.get_mut(&id) else { return };
        self.of_clients.entry(holder.namespace).or_default().insert((holder.key, id));
        // A server or the operator keeps its own place, whatever credential it shows.
        if session.caller.is_none() {
            session.caller = Some(Caller::Client(holder));
            self.outputs.push(Output::Admit(id, Caller::Client(holder)));
        }
    }

    /// How many of `peers` have a session.
    pub(crate) fn reached_by(&self, peers: impl Iterator<Item = NodeId>) -> u32 {
        peers.filter(|peer| self.of_peers.contains_key(peer)).count() as u32
    }

    /// Grants a request that reads a page of the store or signs many times.
    pub(crate) fn allow_costly(&mut self, id: SessionId) -> Result<(), Refusal> {
        let granted = self.costly.entry(id).or_default();
        *granted += 1;
        if *granted <= COSTLY_PER_TURN { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    pub(crate) fn end_turn(&mut self) {
        self.costly.clear();
    }

    /// Gives the lock on signing maps to this session, unless another has it.
    pub(crate) fn lock(&mut self, id: SessionId) -> Result<(), Refusal> {
        if *self.lock_holder.get_or_insert(id) == id { Ok(()) } else { Err(Refusal::Inapplicable) }
    }

    pub(crate) fn closed(&mut self, id: SessionId) {
        self.lock_holder.take_if(|holder| *holder == id);
        let Some(session) = self.open.remove(&id) else { return };
        if let Some(Caller::Peer(peer)) = session.caller
            && let Entry::Occupied(mut latest) = self.of_peers.entry(peer)
        {
            latest.get_mut().retain(|&other| other != id);
            if latest.get().is_empty() {
                latest.remove();
            }
        }
        if let Some(holder) = session.grant.map(|grant| grant.holder())
            && let Entry::Occupied(mut clients) = self.of_clients.entry(holder.namespace)
        {
            clients.get_mut().remove(&(holder.key, id));
            if clients.get().is_empty() {
                clients.remove();
            }
        }
    }

    fn close(&mut self, id: SessionId) {
        self.closed(id);
        self.outputs.push(Output::Close(id));
    }

    /// Changes the standing. News of other replicas alone goes out with each session's next reply.
    pub(crate) fn announce(&mut self, map: &Map, standing: Standing) {
        if standing == *self.standing {
            return;
        }
        let own = |s: &Standing| (s.epoch, s.condition, s.adopting, s.behind, s.is_restored);
        let is_new_map = standing.epoch != self.standing.epoch;
        let urgent = own(&standing) != own(&self.standing) || !standing.is_voting();
        (self.map, self.standing, self.serial) = (map.clone(), standing.into(), self.serial + 1);
        if urgent {
            let ids: Vec<SessionId> = self.open.keys().copied().collect();
            for id in ids {
                if is_new_map {
                    self.recognise(id);
                }
                self.bring_up_to_date(id);
            }
        }
    }

    /// Sends the map and the standing, if the session has said hello and lacks them.
    pub(crate) fn bring_up_to_date(&mut self, id: SessionId) -> Option<&mut Session> {
        let session = self.open.get_mut(&id)?;
        let epoch = session.epoch.as_mut()?;
        if session.told.standing != self.serial {
            (session.told.standing, session.told.bounds) = (self.serial, None);
            if *epoch < self.standing.epoch {
                *epoch = self.standing.epoch;
                self.outputs.push(Output::Reply(id, Reply::Map(self.map.signed().clone())));
            }
            self.outputs.push(Output::Reply(id, Reply::Standing(self.standing.clone())));
        }
        Some(session)
    }

    pub(crate) fn reply(&mut self, id: SessionId, reply: Reply) {
        if self.bring_up_to_date(id).is_some() {
            self.outputs.push(Output::Reply(id, reply));
        }
    }

    pub(crate) fn refuse(&mut self, id: SessionId, request: RequestId, why: Refusal) {
        self.refused += 1;
        self.reply(id, Reply::Refused { request, why });
    }

    pub(crate) fn clients_of(&self, namespace: Namespace) -> Vec<SessionId> {
        self.of_clients.get(&namespace).into_iter().flatten().map(|&(_, id)| id).collect()
    }

    /// The sessions of a namespace's writers.
    pub(crate) fn writers_of(&self, of: Namespace) -> impl Iterator<Item = (SessionId, &Session)> {
        let all = self.clients_of(of).into_iter().filter_map(|id| Some((id, self.open.get(&id)?)));
        all.filter(|(_, open)| open.grant.as_ref().is_some_and(|grant| grant.role == Role::Writer))
    }

    /// Sends a writer's credential, unless the session has had it.
    pub(crate) fn introduce(&mut self, id: SessionId, writer: Holder, verifier: &Verifier) {
        if let Some(session) = self.open.get_mut(&id)
            && !session.introduced.contains(&writer)
            && let Some(credential) = verifier.writer(&writer)
        {
            let limit =
                if session.grant.is_some() { INTRODUCED_PER_CLIENT } else { INTRODUCED_PER_PEER };
            if session.introduced.len() >= limit {
                session.introduced.clear();
            }
            session.introduced.insert(writer);
            self.reply(id, Reply::Writer(Box::new(credential.clone())));
        }
    }

    pub(crate) fn deny(&mut self, id: SessionId, why: Denial) {
        if self.open.contains_key(&id) {
            self.outputs.push(Output::Reply(id, Reply::Denied(why)));
            self.close(id);
        }
    }

    fn deny_each(&mut self, verdict: impl Fn(&Session) -> Option<Denial>) {
        let denied: Vec<_> =
            self.open.iter().filter_map(|(&id, s)| Some((id, verdict(s)?))).collect();
        denied.into_iter().for_each(|(id, why)| self.deny(id, why));
    }

    pub(crate) fn revoke(&mut self, holder: Holder) {
        let Some(clients) = self.of_clients.get(&holder.namespace) else { return };
        let own = clients.range((holder.key, 0)..=(holder.key, SessionId::MAX));
        let ids: Vec<SessionId> = own.map(|&(_, id)| id).collect();
        ids.into_iter().for_each(|id| self.deny(id, Denial::Revoked));
    }

    /// Ends the sessions of strangers and of expired credentials.
    pub(crate) fn sweep(&mut self, now: Now) {
        // One that has not said hello may be a paused client, whose credential is good.
        let is_mute = |session: &Session| {
            session.epoch.is_none() && now.steady > session.opened + STRANGER_PATIENCE
        };
        let mute: Vec<_> =
            self.open.iter().filter(|(_, s)| is_mute(s)).map(|(&id, _)| id).collect();
        mute.into_iter().for_each(|id| self.close(id));
        let map = self.map.clone();
        self.deny_each(|session| match &session.grant {
            Some(grant) => grant.has_expired(now.wall).then_some(Denial::Expired),
            None => (now.steady > session.opened + STRANGER_PATIENCE
                && session.key != map.cluster.operator
                && map.node_with_key(&session.key).is_none())
            .then_some(Denial::BadCredential),
        });
    }
}

#[cfg(test)]
mod tests;
