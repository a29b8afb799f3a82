//! Asks for a newer map at servers' former addresses, while those of a client's own map lead nowhere. That map may
//! have had a mistake, and only the servers can show the one that corrects it.
//!
//! Only a map is taken from there. A server that has moved may have left a stale copy of itself behind.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use quorate_engine::client::Event;
use quorate_net::Waker;
use quorate_protocol::map::{Map, Node, NodeId};
use quorate_protocol::time::{Micros, SECOND};

use crate::admin::Admin;
use crate::keys::Access;

/// How long the servers get to answer, and how often they are asked.
const PATIENCE: Micros = SECOND;

pub(crate) struct FormerAddresses {
    access: Access,
    map_file: Option<PathBuf>,
    waker: Waker,
    /// Where each server last answered.
    reached: BTreeMap<NodeId, Node>,
    connected: BTreeSet<NodeId>,
    /// When it may ask again, unless it is asking.
    due: Option<Micros>,
    /// Each inquiry ends with the newest map that it has seen.
    results: (Sender<Map>, Receiver<Map>),
}

impl FormerAddresses {
    pub(crate) fn new(access: Access, map_file: Option<PathBuf>, waker: Waker) -> Self {
        let (reached, connected) = Default::default();
        Self { access, map_file, waker, reached, connected, due: Some(0), results: channel() }
    }

    /// A dial that fails begins an inquiry, unless an honest server is connected and would show a newer map. Returns
    /// whether the client should hear of the event. It hears of no failed dial meanwhile, or its calls would give up.
    pub(crate) fn sift(&mut self, now: Micros, map: &Map, event: &Event) -> bool {
        match event {
            Event::Connected(id) => {
                self.connected.insert(*id);
                self.reached.retain(|id, _| map.nodes.contains_key(id));
                self.reached.extend(map.nodes.get(id).map(|node| (*id, node.clone())));
                true
            }
            Event::Disconnected(id, _) => {
                let had_session = self.connected.remove(id);
                let is_stranded = self.connected.len() <= map.faults();
                if self.due.take_if(|due| is_stranded && *due <= now).is_some() {
                    self.inquire(map);
                }
                had_session || self.due.is_some()
            }
            Event::Reply(..) => true,
        }
    }

    /// The client has ended its session to this server.
    pub(crate) fn forget(&mut self, id: NodeId) {
        self.connected.remove(&id);
    }

    /// The result of an inquiry that has just ended.
    pub(crate) fn take(&mut self, now: Micros) -> Option<Map> {
        let map = self.due.is_none().then(|| self.results.1.try_recv().ok())??;
        self.due = Some(now + PATIENCE);
        Some(map)
    }

    fn inquire(&self, map: &Map) {
        let (access, file, reached) =
            (self.access.clone(), self.map_file.clone(), self.reached.clone());
        let (own, results, waker) = (map.clone(), self.results.0.clone(), self.waker.clone());
        let inquiry = move || {
            let filed = file.and_then(|path| quorate_files::read_map(&path).ok());
            let mut former = [reached].into_iter().chain(filed.map(|it| it.nodes.clone()));
            let newer = former.find_map(|nodes| newer_map(&own, &access, nodes));
            _ = results.send(newer.unwrap_or(own));
            waker.wake();
        };
        if std::thread::Builder::new().name("quorate-maps".into()).spawn(inquiry).is_err() {
            _ = self.results.0.send(map.clone());
        }
    }
}

/// Asks those of `nodes` to which `map` gives other addresses.
fn newer_map(map: &Map, access: &Access, mut nodes: BTreeMap<NodeId, Node>) -> Option<Map> {
    nodes.retain(|id, former| {
        map.nodes.get(id).is_some_and(|it| it.key == former.key && it.address != former.address)
    });
    if nodes.is_empty() {
        return None;
    }
    let mut admin = Admin::as_client(map.clone(), access).ok()?;
    admin.statuses_of(nodes, Duration::from_micros(PATIENCE));
    (admin.map().epoch() > map.epoch()).then(|| admin.map().clone())
}
