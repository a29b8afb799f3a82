//! Lies that cost others their time or their bandwidth. Each begins once the file `cue` exists.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use quorate_member::{Event, Output, SessionId};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::head_start::{HeadStart, HeadStarts};
use quorate_protocol::formats::pass::{self, Body, Evidence, MAX_REPORTS, Report, Stance};
use quorate_protocol::map::{NodeId, SLOTS, SlotSet};
use quorate_protocol::record::{Fingerprint, Id, Namespace};
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Cell, Refusal, Reply, Request, RequestId};

use crate::{Fault, Scene, lied};

fn is_cued() -> bool {
    Path::new("cue").exists()
}

/// Answers no client. Tells the map's last server of so many head starts in each namespace, and then
/// repeats its true stances to it, in pages that all say that there is more.
#[derive(Default)]
pub struct InventsHeadStarts {
    count: usize,
    stances: BTreeMap<Namespace, Stance>,
    /// How many reports it has added in each of that server's sessions.
    added: BTreeMap<SessionId, usize>,
}

impl InventsHeadStarts {
    pub fn new(count: usize) -> Self {
        Self { count, ..Self::default() }
    }
}

impl Fault for InventsHeadStarts {
    fn admit(&mut self, scene: &mut Scene, event: &mut Event) -> bool {
        let last = scene.replica.map().nodes.values().next_back();
        if let Event::Opened(session, key) = event
            && last.is_some_and(|node| node.key == *key)
        {
            self.added.insert(*session, 0);
        }
        true
    }

    fn tamper(&mut self, scene: &mut Scene) {
        let is_cued = is_cued();
        let own_slot = SLOTS - 200 - usize::from(scene.key.public().0[0]);
        let invent = |number| HeadStart {
            slots: SlotSet::from_fn(|slot| slot == SLOTS - 1 - number || slot == own_slot),
            watermark: Default::default(),
            horizon: Horizon { clock: u64::MAX, ..Horizon::default() },
            ripe: Default::default(),
        };
        for output in scene.outputs.iter_mut() {
            let Output::Reply(session, Reply::Pass { message, .. }) = output else { continue };
            self.stances.extend(message.reports.iter().map(|it| (it.namespace, it.stance)));
            let pass::Reply { reports, body: Body::Page(page), .. } = &mut **message else {
                continue;
            };
            let Some(added) = self.added.get_mut(session).filter(|_| is_cued) else { continue };
            let head_starts = (*added < self.stances.len())
                .then(|| HeadStarts::from_iter((0..self.count).map(invent)));
            let room = if head_starts.is_some() { 32 } else { MAX_REPORTS };
            reports.iter_mut().for_each(|report| report.evidence.head_starts = None);
            let in_turn = self.stances.iter().cycle().skip(*added % self.stances.len());
            for (&namespace, &stance) in in_turn.take(room.saturating_sub(reports.len())) {
                let evidence = Evidence { head_starts: head_starts.clone(), ..Evidence::default() };
                reports.push(Report { namespace, stance, evidence });
                *added += 1;
            }
            page.has_more = true;
            lied();
        }
        let is_for_client = |output: &Output| matches!(output, Output::Reply(to, _) if scene.clients.contains_key(to));
        scene.outputs.retain(|output| !(is_cued && is_for_client(output)));
    }
}

/// Adds each key that it has seen with a large value to every list, with a false fingerprint.
#[derive(Default)]
pub struct ListsFalseTops {
    large: BTreeSet<Id>,
    lists: BTreeSet<(SessionId, RequestId)>,
}

impl Fault for ListsFalseTops {
    fn admit(&mut self, _: &mut Scene, event: &mut Event) -> bool {
        match event {
            Event::Request(session, Request::List { request, with_fingerprints: true, .. }) => {
                self.lists.insert((*session, *request));
            }
            Event::Request(_, Request::Write { batch, .. }) => {
                let large = batch.writes.iter().filter(|(_, it)| it.ciphertext.len() > 10_000);
                self.large.extend(large.map(|(id, _)| *id));
            }
            _ => {}
        }
        true
    }

    fn tamper(&mut self, scene: &mut Scene) {
        for output in scene.outputs.iter_mut() {
            if let Output::Reply(session, Reply::Listed { request, ids, fingerprints, .. }) = output
                && self.lists.remove(&(*session, *request))
                && is_cued()
            {
                ids.extend(&self.large);
                fingerprints.resize(ids.len(), Fingerprint([7; 24]));
                lied();
            }
        }
    }
}

/// Says that each large value follows. It sends one in each 20 ms, and any that has waited `delay`.
#[derive(Default)]
pub struct DefersValues {
    delay: Micros,
    gets: BTreeSet<(SessionId, RequestId)>,
    owed: VecDeque<(Micros, Output)>,
    next_turn: Micros,
}

impl DefersValues {
    pub fn new(delay: Micros) -> Self {
        Self { delay, ..Self::default() }
    }
}

impl Fault for DefersValues {
    fn admit(&mut self, _: &mut Scene, event: &mut Event) -> bool {
        if let Event::Request(session, Request::Lookup { request, lookup, .. }) = event
            && lookup.prepare.is_none()
            && is_cued()
        {
            self.gets.insert((*session, *request));
        }
        true
    }

    fn tamper(&mut self, scene: &mut Scene) {
        let now = scene.now.steady;
        for output in scene.outputs.iter_mut() {
            let Output::Reply(session, Reply::Found { request, found }) = output else { continue };
            if !self.gets.remove(&(*session, *request)) {
                continue;
            }
            for (number, cell) in &mut found.cells {
                if let Cell::Value(write) = cell
                    && write.ciphertext.len() > 4096
                {
                    let write = Some(Box::new(write.clone()));
                    let value = Reply::Deferred { request: *request, number: *number, write };
                    self.owed.push_back((now + self.delay, Output::Reply(*session, value)));
                    *cell = Cell::Deferred;
                    lied();
                }
            }
        }
        while self.next_wake().is_some_and(|due| due <= now) {
            scene.outputs.extend(self.owed.pop_front().map(|(_, value)| value));
            self.next_turn = now + 20 * MILLISECOND;
        }
    }

    fn next_wake(&self) -> Option<Micros> {
        self.owed.front().map(|(due, _)| self.next_turn.min(*due))
    }
}

/// The id of the liar's own pulls, less their slot.
const OWN_PULLS: RequestId = 1 << 60;

/// Takes over its replica's sessions to its first peers, and keeps eight pulls in flight in each.
/// They ask for the reports of so many namespaces that don't exist.
#[derive(Default)]
pub struct PullsReports {
    namespaces: usize,
    mates: BTreeSet<NodeId>,
    /// By peer and first slot.
    sessions: BTreeMap<(NodeId, u16), Pulls>,
}

struct Pulls {
    slots: SlotSet,
    sent: usize,
    unanswered: usize,
}

impl PullsReports {
    pub fn new(namespaces: usize) -> Self {
        Self { namespaces, ..Self::default() }
    }
}

impl Fault for PullsReports {
    fn admit(&mut self, _: &mut Scene, event: &mut Event) -> bool {
        match event {
            Event::PeerDisconnected(peer) => self.sessions.retain(|(to, _), _| to != peer),
            Event::PeerReply(peer, reply) => {
                let slot = reply.request().and_then(|id| id.checked_sub(OWN_PULLS));
                let Some(name) = slot.map(|slot| (*peer, slot as u16)) else { return true };
                let Some(pulls) = self.sessions.get_mut(&name) else { return false };
                pulls.unanswered = pulls.unanswered.saturating_sub(1);
                match reply {
                    Reply::Refused { why: Refusal::Moved, .. } => _ = self.sessions.remove(&name),
                    Reply::Pass { message, .. } if !matches!(message.body, Body::Closed) => {}
                    // The first answers after an opening may still be those of the last session.
                    _ if pulls.sent > 16 => pulls.sent = 0,
                    _ => {}
                }
                return false;
            }
            _ => {}
        }
        true
    }

    fn tamper(&mut self, scene: &mut Scene) {
        for output in scene.outputs.iter() {
            if let Output::Send(peer, Request::Pass { slot, message, .. }) = output
                && let pass::Request::Open(slots) = &**message
            {
                let new = || Pulls { slots: slots.clone(), sent: 0, unanswered: 0 };
                let pulls = self.sessions.entry((*peer, *slot)).or_insert_with(new);
                if pulls.slots != *slots {
                    (pulls.slots, pulls.sent) = (slots.clone(), 0);
                }
            }
        }
        if !is_cued() {
            self.mates = scene.replica.map().nodes.keys().copied().collect();
            return;
        }
        scene.outputs.retain(|output| !matches!(output, Output::Send(_, Request::Pass { .. })));
        let made_up = |n: u64| Namespace(n.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
        for (&(peer, slot), pulls) in &mut self.sessions {
            while self.mates.contains(&peer) && pulls.unanswered < 8 {
                let message = match pulls.sent.checked_sub(1) {
                    None => pass::Request::Open(pulls.slots.clone()),
                    Some(page) => {
                        let is_first = page.is_multiple_of(self.namespaces / MAX_REPORTS);
                        let count = if is_first { self.namespaces as u64 } else { 0 };
                        let again = (0..count).map(made_up).collect();
                        pass::Request::Pull { again, list: Vec::new(), entries: 0 }
                    }
                };
                let (request, message) = (OWN_PULLS + RequestId::from(slot), message.into());
                scene.outputs.push(Output::Send(peer, Request::Pass { request, slot, message }));
                pulls.sent += 1;
                pulls.unanswered += 1;
                lied();
            }
        }
    }
}
