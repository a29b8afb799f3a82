//! Sessions: ordered streams that can be slow, stall one way, or break and lose their tails.

use std::collections::{BTreeMap, VecDeque};

use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::capacity::Capacity;
use super::env::{Env, Host, Task};

/// Names a session.
pub type Wire = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    Dialer,
    Acceptor,
}

impl End {
    fn other(self) -> Self {
        if self == Self::Dialer { Self::Acceptor } else { Self::Dialer }
    }
}

#[derive(Debug)]
pub enum Packet {
    Open,
    Request(Request),
    Reply(Reply),
    Close,
}

impl Packet {
    /// Its length on the wire.
    pub fn bytes(&self) -> u64 {
        let length = match self {
            Self::Open | Self::Close => Ok(0),
            Self::Request(request) => borsh::object_length(request),
            Self::Reply(reply) => borsh::object_length(reply),
        };
        4 + length.expect("a message can be encoded") as u64
    }
}

/// A packet that has reached a host.
pub struct Arrival {
    pub wire: Wire,
    pub end: End,
    pub from: Host,
    pub to: Host,
    /// The server that was dialled.
    pub node: NodeId,
    pub packet: Packet,
}

struct Side {
    host: Host,
    /// Whether the host knows of the session, and thinks it open.
    open: bool,
    /// Whether the host is done with it.
    gone: bool,
    /// On their way to this side, each with its earliest time.
    inbound: VecDeque<(Micros, Packet)>,
    /// With a capacity: when the last of them set out and its delay, and how far the link's time has
    /// been taken, in thousandths of a microsecond.
    last: (Micros, Micros),
    taken_until: u64,
}

struct Session {
    node: NodeId,
    sides: [Side; 2],
    broken: bool,
}

/// How long packets take.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// The usual delay, one way.
    pub latency: Micros,
    /// The share of packets that take far longer, and hold up those behind them.
    pub stragglers: f64,
    /// The longest that such a packet takes, or that a host takes to notice a break.
    pub worst: Micros,
}

pub struct Network {
    pub weather: Weather,
    pub capacity: Option<Capacity>,
    /// Nothing that is sent now leaves before this.
    pub departure: Micros,
    /// How many packets have been sent.
    pub posted: u64,
    sessions: BTreeMap<Wire, Session>,
    next_wire: Wire,
    /// The servers that each host keeps dialling, and the session if there is one.
    links: BTreeMap<(Host, NodeId), Option<Wire>>,
    /// Until when nothing passes from one host to another.
    stalls: BTreeMap<(Host, Host), Micros>,
}

impl Network {
    pub fn new(weather: Weather, capacity: Option<Capacity>) -> Self {
        let (sessions, links, stalls) = Default::default();
        Self { weather, capacity, departure: 0, posted: 0, sessions, next_wire: 0, links, stalls }
    }

    fn delay(&self, env: &mut Env) -> Micros {
        let Weather { latency, stragglers, worst } = self.weather;
        if env.chance(stragglers) {
            return env.between(latency, worst);
        }
        latency / 2 + env.up_to(latency)
    }

    fn push(&mut self, env: &mut Env, wire: Wire, to: End, packet: Packet, delay: Micros) {
        let Some(session) = self.sessions.get_mut(&wire) else { return };
        let side = &mut session.sides[to as usize];
        if !side.gone && !session.broken {
            side.inbound.push_back((env.now + delay, packet));
            if side.inbound.len() == 1 {
                env.after(delay, Task::Deliver(wire, to));
            }
        }
    }

    fn post(&mut self, env: &mut Env, wire: Wire, to: End, packet: Packet) {
        let mut delay = self.delay(env);
        self.posted += 1;
        if let Some((capacity, session)) = self.capacity.as_ref().zip(self.sessions.get_mut(&wire))
        {
            let (from, departure) =
                (session.sides[to.other() as usize].host, self.departure.max(env.now));
            let side = &mut session.sides[to as usize];
            // What one turn sends to one host travels together.
            if side.last.0 != departure {
                side.last = (departure, delay);
            }
            side.taken_until = side.taken_until.max(1000 * departure)
                + packet.bytes() * 1000 * MILLISECOND / capacity.bytes_per_millisecond;
            delay = side.taken_until / 1000 - env.now
                + capacity.distance(from, side.host)
                + side.last.1;
        }
        self.push(env, wire, to, packet, delay);
    }

    pub fn connect(&mut self, env: &mut Env, host: Host, node: NodeId) {
        match self.links.get(&(host, node)) {
            Some(&Some(wire)) => self.cut(env, wire),
            Some(None) => {}
            None => {
                self.links.insert((host, node), None);
                env.after(0, Task::Dial(host, node));
            }
        }
    }

    /// Whether `host` keeps a session open to `node`, or tries to.
    pub fn is_linked(&self, host: Host, node: NodeId) -> bool {
        self.links.contains_key(&(host, node))
    }

    pub fn disconnect(&mut self, env: &mut Env, host: Host, node: NodeId) {
        if let Some(Some(wire)) = self.links.remove(&(host, node)) {
            self.close(env, wire, End::Dialer);
        }
    }

    /// Begins a session with `acceptor`, if `host` still wants one with `node`.
    pub fn dial(&mut self, env: &mut Env, host: Host, node: NodeId, acceptor: Host) {
        let Some(link @ None) = self.links.get_mut(&(host, node)) else { return };
        self.next_wire += 1;
        *link = Some(self.next_wire);
        let side = |host| Side {
            host,
            open: false,
            gone: false,
            inbound: VecDeque::new(),
            last: (0, 0),
            taken_until: 0,
        };
        let session = Session { node, sides: [side(host), side(acceptor)], broken: false };
        self.sessions.insert(self.next_wire, session);
        self.post(env, self.next_wire, End::Acceptor, Packet::Open);
    }

    pub fn accept(&mut self, env: &mut Env, wire: Wire) {
        self.post(env, wire, End::Dialer, Packet::Open);
    }

    pub fn send(&mut self, env: &mut Env, host: Host, node: NodeId, request: Request) {
        if let Some(&Some(wire)) = self.links.get(&(host, node))
            && self.sessions[&wire].sides[End::Dialer as usize].open
        {
            self.post(env, wire, End::Acceptor, Packet::Request(request));
        }
    }

    pub fn reply(&mut self, env: &mut Env, wire: Wire, reply: Reply) {
        if self.sessions.get(&wire).is_some_and(|s| !s.sides[End::Acceptor as usize].gone) {
            self.post(env, wire, End::Dialer, Packet::Reply(reply));
        }
    }

    /// Who dialled a session.
    pub fn dialer(&self, wire: Wire) -> Option<Host> {
        Some(self.sessions.get(&wire)?.sides[End::Dialer as usize].host)
    }

    /// Ends a session from one end, after what that end has sent. Returns whether it was open.
    pub fn close(&mut self, env: &mut Env, wire: Wire, end: End) -> bool {
        self.post(env, wire, end.other(), Packet::Close);
        self.leave(wire, end)
    }

    fn leave(&mut self, wire: Wire, end: End) -> bool {
        let Some(session) = self.sessions.get_mut(&wire) else { return false };
        let side = &mut session.sides[end as usize];
        let was_open = std::mem::take(&mut side.open);
        side.gone = true;
        side.inbound.clear();
        if session.sides.iter().all(|side| side.gone) {
            self.sessions.remove(&wire);
        }
        was_open
    }

    /// Loses a suffix of what is in flight each way. Each end notices in its own time.
    pub fn cut(&mut self, env: &mut Env, wire: Wire) {
        if self.sessions[&wire].broken {
            return;
        }
        for end in [End::Dialer, End::Acceptor] {
            let inbound = &mut self.session(wire).sides[end as usize].inbound;
            inbound.truncate(env.below(inbound.len() + 1));
            let delay = env.between(self.weather.latency, self.weather.worst);
            self.push(env, wire, end, Packet::Close, delay);
        }
        self.session(wire).broken = true;
    }

    fn session(&mut self, wire: Wire) -> &mut Session {
        self.sessions.get_mut(&wire).expect("the session exists")
    }

    /// The sessions that `host` still takes part in, and its end of each.
    pub fn wires(&self, host: Host) -> Vec<(Wire, End)> {
        let ends = self.sessions.iter().flat_map(|(&wire, session)| {
            [End::Dialer, End::Acceptor].map(|end| (wire, end, &session.sides[end as usize]))
        });
        ends.filter(|(.., side)| side.host == host && !side.gone).map(|(w, e, _)| (w, e)).collect()
    }

    /// The host's process has died.
    pub fn crash(&mut self, env: &mut Env, host: Host) {
        self.links.retain(|(dialer, _), _| *dialer != host);
        for (wire, end) in self.wires(host) {
            self.cut(env, wire);
            self.leave(wire, end);
        }
    }

    pub fn stall(&mut self, from: Host, to: Host, until: Micros) {
        self.stalls.insert((from, to), until);
    }

    /// Ends the stalls for which `picked` holds.
    pub fn release(&mut self, env: &mut Env, picked: impl Fn(Host, Host) -> bool) {
        self.stalls.retain(|&(from, to), _| !picked(from, to));
        for &wire in self.sessions.keys() {
            env.after(0, Task::Deliver(wire, End::Dialer));
            env.after(0, Task::Deliver(wire, End::Acceptor));
        }
    }

    /// Takes the next packet for one end if it is due. `awake` says when a host's pause ends.
    pub fn deliver(
        &mut self,
        env: &mut Env,
        (wire, end): (Wire, End),
        awake: impl Fn(Host) -> Micros,
    ) -> Option<Arrival> {
        let session = self.sessions.get_mut(&wire)?;
        let (node, from) = (session.node, session.sides[end.other() as usize].host);
        let side = &mut session.sides[end as usize];
        let to = side.host;
        let stalled = self.stalls.get(&(from, to)).copied().unwrap_or(0);
        let due = side.inbound.front()?.0.max(stalled).max(awake(to));
        if due > env.now {
            env.at(due, Task::Deliver(wire, end));
            return None;
        }
        let (_, packet) = side.inbound.pop_front()?;
        if let Some(&(next, _)) = side.inbound.front() {
            env.at(next, Task::Deliver(wire, end));
        }
        match (&packet, end) {
            (Packet::Open, _) => side.open = true,
            (Packet::Close, End::Acceptor) => self.leave(wire, end).then_some(())?,
            (Packet::Close, End::Dialer) => {
                // After a refusal the pause grows with the run, so that a dead server costs few steps.
                let backoff =
                    if self.leave(wire, end) { 0 } else { (env.now / 16).min(SECOND / 4) };
                self.links.insert((to, node), None);
                let pause = env.between(self.weather.latency, self.weather.worst) + backoff;
                env.after(pause, Task::Dial(to, node));
            }
            _ => {}
        }
        Some(Arrival { wire, end, from, to, node, packet })
    }
}
