//! The protocol, which runs wholly in clients.

mod backup;
mod decisions;
pub mod envelope;
pub mod forwarding;
mod reads;
mod recovery;
pub mod seen;
mod snapshot;
pub mod status;
pub mod transaction;
pub mod writes;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::sim::register::{Promise, Register};
use crate::sim::{Sim, Time};
use decisions::Copies;
use envelope::{Envelope, Intent};
use status::{Id, Receipt, State, Status};

pub type Key = usize;

pub const MAX_KEYS: usize = 5;
pub const STATUS_RECORDS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Applied,
    NotApplied,
    Unknown,
}

/// Everything that replicas store.
pub struct Namespace {
    /// A namespace that is restored from a backup has a new one.
    pub name: u8,
    pub keys: Vec<Register<Envelope>>,
    pub statuses: [Register<Rc<Status>>; STATUS_RECORDS],
    pub receipts: RefCell<BTreeMap<Id, Rc<Register<Option<Receipt>>>>>,
    receipt_lifetime: Time,
    /// The last ballot of each era that a restore or a salvage has ended.
    restores: RefCell<Vec<Time>>,
}

impl Namespace {
    pub fn new(keys: usize, receipt_lifetime: Time) -> Self {
        Self {
            name: 0,
            keys: (0..keys).map(|_| Register::new(Envelope::missing(0))).collect(),
            statuses: std::array::from_fn(|_| Register::new(Rc::default())),
            receipts: RefCell::default(),
            receipt_lifetime,
            restores: RefCell::default(),
        }
    }

    /// The key's intent, if its entry is open. Only checks may look.
    pub fn open_intent(&self, sim: &Sim, key: Key) -> Option<Intent> {
        let Envelope::Intent(intent) = self.keys[key].stored()? else { return None };
        (self.statuses[intent.id.record].stored()?.state(sim, intent.id) == Some(State::Open))
            .then_some(intent)
    }

    /// A restore or a salvage of the group that holds the receipts.
    pub fn lose_receipts(&self) {
        self.receipts.take();
        self.restores.borrow_mut().extend(self.statuses.iter().map(Register::ceiling).max());
    }

    /// Restores the status records' group from copies that were made before `erased` ran.
    pub fn restore_statuses(&self, erased: impl FnOnce()) {
        let copies = self.statuses.each_ref().map(Register::copy);
        erased();
        self.lose_receipts();
        let floor = self.restores.borrow().last().copied().unwrap_or(0);
        self.statuses.iter().zip(copies).for_each(|(status, copy)| status.restore(copy, floor));
    }

    fn era_of(&self, ballot: Time) -> usize {
        self.restores.borrow().iter().filter(|&&last| last < ballot).count()
    }

    fn receipt(&self, id: Id) -> Rc<Register<Option<Receipt>>> {
        self.receipts.borrow_mut().entry(id).or_insert_with(|| Rc::new(Register::new(None))).clone()
    }
}

/// One process. Its concurrent calls share its copies and promises.
pub struct Client<'a> {
    sim: &'a Sim,
    space: &'a Namespace,
    /// The status record that it prefers. Others may use the same.
    pub record: usize,
    /// How far its ballots are from the true time.
    pub skew: i32,
    /// How far ahead it sets an entry's limit.
    pub patience: Time,
    /// Whether it tidies every key, as it must in a full namespace.
    pub tidies_all: bool,
    copies: RefCell<Copies>,
    kept_promises: RefCell<[Option<Promise<Rc<Status>>>; STATUS_RECORDS]>,
    kept_key_promises: RefCell<[Option<Promise<Envelope>>; MAX_KEYS]>,
}

impl<'a> Client<'a> {
    pub fn new(sim: &'a Sim, space: &'a Namespace) -> Self {
        let (copies, kept_promises, kept_key_promises) = Default::default();
        Self {
            sim,
            space,
            record: 0,
            skew: 0,
            patience: 1_000,
            tidies_all: false,
            copies,
            kept_promises,
            kept_key_promises,
        }
    }

    fn ballot(&self) -> Time {
        self.sim.now().saturating_add_signed(self.skew)
    }
}
