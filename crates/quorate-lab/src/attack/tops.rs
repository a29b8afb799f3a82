//! Tells one lie about a key's top wherever a top is shown: to gets, prepares and passes alike.

use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Body, Shown, Tell};
use quorate_protocol::formats::pass;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::record::{Fingerprint, Id, Key};
use quorate_protocol::wire::{Cell, Found, Lookup, OpenTop, Reply, Request};

use super::catalog::{Attack, Diversion, Lie, Need};
use super::scene::{Question, Scene};

/// What the honest replica shows of a key.
#[derive(Clone, Copy)]
pub(super) struct Truth {
    pub key: Key,
    pub state: State,
}

/// A top that a liar claims to hold.
#[derive(Clone)]
pub(super) struct Claim {
    pub rank: Rank,
    pub state: State,
    /// Absent if the key is, or if the liar keeps the value to itself.
    pub signed: Option<SignedWrite>,
}

impl Claim {
    pub const ABSENT: Self = Self { rank: Rank::ABSENT, state: State::Final, signed: None };

    /// A final write of `key`.
    pub fn of(key: Key, signed: SignedWrite) -> Self {
        let rank = HashedWrite::new(key, signed.write.clone()).rank();
        Self { rank, state: State::Final, signed: Some(signed) }
    }

    pub fn in_state(&self, state: State) -> Self {
        Self { state, ..self.clone() }
    }

    pub fn shown(self) -> Box<Shown> {
        let (body, proof) = self.signed.map(|it| (Body::Value(it.write), it.proof)).unzip();
        Box::new(Shown { top: self.rank, state: self.state, body, proof })
    }
}

/// How a liar departs from the truth about a key.
pub(super) enum Pose {
    Holds(Box<Claim>),
    /// It shows its true top, in this state.
    Calls(State),
    /// It shows its true top, but never the value.
    Withholds,
}

impl From<Claim> for Pose {
    fn from(claim: Claim) -> Self {
        Self::Holds(Box::new(claim))
    }
}

/// The attack that strikes a pose for each key, with what it must remember for that.
pub(super) struct Poses(pub fn(&mut Scene, Truth) -> Option<Pose>, pub Option<Need>);

impl Attack for Poses {
    /// A replica leaves out the tops that a peer expects, so it is told to expect none.
    fn divert(&self, _: &mut Scene, asked: &Request) -> Option<Diversion> {
        let Request::Pass { request, slot, message } = asked else { return None };
        let mut message = message.clone();
        let pass::Request::Lookup { expected: Some(runs), .. } = &mut *message else { return None };
        runs.fill(Digest([0; 24]));
        Some(Diversion::Ask(Request::Pass { request: *request, slot: *slot, message }))
    }

    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut reply = honest.clone();
        match (&mut reply, scene.question) {
            (Reply::Tell { id, tell: Tell::Shown(_, shown), .. }, _)
            | (Reply::Tell { id, tell: Tell::Verdict { shown: Some(shown), .. }, .. }, _) => {
                match self.pose(scene, scene.key(*id), shown.state)? {
                    Pose::Holds(claim) => *shown = claim.shown(),
                    Pose::Calls(state) => shown.state = state,
                    Pose::Withholds => shown.body = None,
                }
            }
            (Reply::Found { found, .. }, Question::Lookup(lookup, values)) => {
                self.edit_column(scene, (lookup, *values), found);
            }
            (Reply::Deferred { number, write, .. }, Question::Lookup(lookup, _)) => {
                let key = scene.key(*lookup.reads.get(usize::from(*number))?);
                *write = self.replace(scene, key)?.map(|it| Box::new(it.write));
            }
            (Reply::Pass { message, .. }, Question::Pass(asked)) => {
                self.edit_pass(scene, asked, &mut message.body);
            }
            _ => return None,
        }
        Some(Lie::instead(reply))
    }

    fn needs(&self) -> Option<Need> {
        self.1
    }
}

impl Poses {
    fn pose(&self, scene: &mut Scene, key: Key, state: State) -> Option<Pose> {
        self.0(scene, Truth { key, state })
    }

    /// What it hands over in place of the key's write, unless that stands.
    fn replace(&self, scene: &mut Scene, key: Key) -> Option<Option<SignedWrite>> {
        match self.pose(scene, key, State::Final)? {
            Pose::Holds(claim) => Some(claim.signed),
            Pose::Calls(_) => None,
            Pose::Withholds => Some(None),
        }
    }

    fn edit_column(
        &self,
        scene: &mut Scene,
        (lookup, values): (&Lookup, (u16, u16)),
        found: &mut Found,
    ) {
        let mut cells = std::mem::take(&mut found.cells).into_iter().peekable();
        let mut tops = std::mem::take(&mut found.open).into_iter().peekable();
        for ((number, &id), fingerprint) in (0..).zip(&lookup.reads).zip(&mut found.fingerprints) {
            let mut cell = cells.next_if(|cell| cell.0 == number).map(|cell| cell.1);
            let settled = OpenTop { number, ballot: Default::default(), state: State::Final };
            let mut top = tops.next_if(|top| top.number == number).unwrap_or(settled);
            let is_answered = *fingerprint != Fingerprint::NO_ANSWER;
            match is_answered.then(|| self.pose(scene, scene.key(id), top.state)).flatten() {
                Some(Pose::Holds(claim)) => {
                    (*fingerprint, top.ballot) = (claim.rank.fingerprint, claim.rank.ballot);
                    top.state = claim.state;
                    if cell != Some(Cell::Deferred) {
                        let is_wanted = cell.is_some() || (values.0..values.1).contains(&number);
                        cell = claim.signed.filter(|_| is_wanted).map(|it| Cell::Value(it.write));
                    }
                }
                Some(Pose::Calls(state)) => top.state = state,
                Some(Pose::Withholds) => drop(cell.take_if(|cell| *cell != Cell::Deferred)),
                None => {}
            }
            found.cells.extend(cell.map(|cell| (number, cell)));
            found.open.extend((top.state != State::Final).then_some(top));
        }
    }

    fn edit_pass(&self, scene: &mut Scene, asked: &pass::Request, body: &mut pass::Body) {
        let keys =
            |&namespace, ids: &[Id]| Vec::from_iter(ids.iter().map(|&id| Key { namespace, id }));
        match (asked, body) {
            (pass::Request::Lookup { namespace, ids, .. }, pass::Body::Answers(runs, _)) => {
                for (run, keys) in runs.iter_mut().zip(keys(namespace, ids).chunks(pass::RUN)) {
                    for (top, &key) in run.iter_mut().flatten().zip(keys) {
                        match self.pose(scene, key, top.1) {
                            Some(Pose::Holds(claim)) => *top = (claim.rank, claim.state),
                            Some(Pose::Calls(state)) => top.1 = state,
                            Some(Pose::Withholds) | None => {}
                        }
                    }
                }
            }
            (pass::Request::Fetch(namespace, ids), pass::Body::Writes(writes)) => {
                for (write, key) in writes.iter_mut().zip(keys(namespace, ids)) {
                    if let Some(other) = self.replace(scene, key) {
                        *write = other;
                    }
                }
            }
            _ => {}
        }
    }
}
