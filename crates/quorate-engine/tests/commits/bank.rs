//! The rules together: payments race with each other, gets, snapshots, sweeps and `resolve`.
//!
//! Each payment moves a unit between two accounts, and only reads a rate that a writer keeps raising.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures_util::FutureExt;
use futures_util::future::join_all;
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::attempt::{Attempt, AttemptStep, Prepared};
use quorate_engine::transactions::cleanup::{Cleanup, CleanupStep};
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::reads::{ReadStep, Reader};
use quorate_engine::transactions::resolve::{self, Resolution, ResolveStep};
use quorate_engine::transactions::seen::{Seen, Source};
use quorate_engine::transactions::snapshot::{Outset, Snapshot};
use quorate_engine::transactions::status::{AttemptId, Copies, Status, StatusCopy};
use quorate_engine::transactions::version::{Body, Change, Stamp, Version};
use quorate_engine::transactions::writes::version_under;
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;

use crate::registers::{Registers, Top};
use crate::samples::*;

const ACCOUNTS: [Id; 3] = [X, Y, Id([4; 16])];
const RATE: Id = Z;
const STATUS: Id = Id([5; 16]);

/// An attempt that got as far as its commit.
struct Payment {
    id: AttemptId,
    /// Each account, the stamp that it replaces, and what it adds.
    moves: [(Id, Stamp, i64); 2],
    rate: i64,
    /// What its owner and others were told.
    told: Vec<Resolution>,
}

/// A get of an account.
struct Glance {
    seen: Seen,
    /// The rate that its caller had read just before.
    rate: i64,
    /// The attempts that were known to have committed when it began.
    committed: Vec<AttemptId>,
}

#[derive(Default)]
struct History {
    payments: Vec<Payment>,
    glances: Vec<Glance>,
    snapshots: usize,
}

struct Client<'a> {
    registers: &'a Registers,
    history: &'a RefCell<History>,
    copies: RefCell<Copies>,
}

fn number(version: &Version) -> i64 {
    version.content.as_ref().map_or(0, |it| i64::from_le_bytes(it.bytes[..].try_into().unwrap()))
}

/// An empty account is deleted.
fn holding(number: i64) -> Change {
    let content = Content::string(number.to_le_bytes().to_vec().into());
    Change { content: (number != 0).then_some(content), ..Change::default() }
}

fn body(top: &Top) -> Body {
    let decode = |(ballot, bytes): &(_, _)| Plaintext::decode(bytes, *ballot).unwrap().body;
    top.as_ref().map_or(Body::Plain(Version::missing(Default::default())), decode)
}

fn plaintext(body: Body, ballot: Ballot) -> Vec<u8> {
    Plaintext { space: Space::User, name: "", body }.encode(ballot)
}

fn status(top: Top) -> StatusCopy {
    let decode = |(origin, bytes)| (origin, Status::decode(RECORD, &bytes, origin).into());
    let (origin, status) = top.map(decode).unwrap_or_default();
    StatusCopy { origin, status }
}

fn receipt_key(id: AttemptId) -> Id {
    Id(Digest::of(HashDomain::Write, &id).0[..16].try_into().unwrap())
}

impl Client<'_> {
    fn learn(&self, copy: StatusCopy) -> StatusCopy {
        self.copies.borrow_mut().learn(RECORD, &copy);
        copy
    }

    async fn read_status(&self) -> StatusCopy {
        self.learn(status(self.registers.get(STATUS).await))
    }

    async fn update_status(&self, mut change: impl FnMut(&mut Status, Ballot)) -> StatusCopy {
        loop {
            let (origin, top) = self.registers.prepare(STATUS, Ballot::ZERO).await;
            let mut status = Status::clone(&status(top).status);
            change(&mut status, origin);
            if self
                .registers
                .accept(STATUS, origin, status.plaintext(RECORD, origin).encode(origin))
                .await
            {
                return self.learn(StatusCopy { origin, status: status.into() });
            }
        }
    }

    async fn abort(&self, id: AttemptId) -> StatusCopy {
        self.update_status(|status, _| _ = status.abort(id.serial)).await
    }

    async fn receipt_stamp(&self, id: AttemptId) -> Stamp {
        let Body::Plain(version) = body(&self.registers.get(receipt_key(id)).await) else {
            unreachable!("nothing locks a receipt")
        };
        version.stamp
    }

    async fn get(&self, key: Id, reader: fn(&Copies) -> Reader) -> Option<Seen> {
        let mut reader = reader(&self.copies.borrow());
        let fresh =
            |version, source| Seen { source, watermark: Ballot::ZERO, ..seen(key, version) };
        loop {
            let top = self.registers.get(key).await;
            let ballot = top.as_ref().map_or(Ballot::ZERO, |(ballot, _)| *ballot);
            let intent = match body(&top) {
                Body::Plain(version) => return Some(fresh(version, Source::Plain(ballot))),
                Body::Intent(intent) => intent,
                Body::OldIntent(..) => unreachable!(),
            };
            let mut step = reader.found(&intent, time(0));
            if let ReadStep::LookUp(premises) = step {
                let gets = premises.iter().map(|it| self.get(it.key, Reader::nested).boxed_local());
                let (copy, later) =
                    futures_util::future::join(self.read_status(), join_all(gets)).await;
                step = reader.looked_up(&intent, &copy, &later, time(0));
            }
            match step {
                ReadStep::Found(version) => {
                    return Some(fresh(version.clone(), Source::Intent(ballot, intent.id)));
                }
                ReadStep::Reread => {}
                ReadStep::Wait => return None,
                ReadStep::LookUp(_) | ReadStep::Lost => unreachable!(),
            }
        }
    }

    async fn prepare(&self, key: Id) -> Prepared {
        let (ballot, top) = self.registers.prepare(key, Ballot::ZERO).await;
        let version = match body(&top) {
            Body::Plain(version) => version,
            Body::Intent(intent) => loop {
                let copy = match self.registers.below(6) {
                    0 => self.abort(intent.id).await,
                    _ => self.read_status().await,
                };
                if let Some(version) = version_under(&intent, copy.status.state(intent.id.serial)) {
                    break version.clone();
                }
            },
            Body::OldIntent(..) => unreachable!(),
        };
        Prepared { ballot, is_live: version.content.is_some(), version, change: None }
    }

    async fn raise_rate(&self) {
        let Prepared { ballot, version, .. } = self.prepare(RATE).await;
        let raised = Body::Plain(version.changed(ballot, holding(number(&version) + 1)));
        self.registers.accept(RATE, ballot, plaintext(raised, ballot)).await;
    }

    async fn lock(&self, attempt: &mut Attempt, key: Id) {
        let (ballot, intent) = attempt.intent(key).unwrap();
        if self.registers.accept(key, ballot, plaintext(Body::Intent(intent.into()), ballot)).await
        {
            attempt.saved_intent(key);
        } else if self.registers.below(3) == 0 {
            attempt.give_up();
        } else {
            let (ballot, top) = self.registers.prepare(key, Ballot::ZERO).await;
            attempt.prepared_again(key, ballot, &body(&top), &self.copies.borrow());
        }
    }

    async fn pay(&self) {
        let first = self.registers.below(3);
        let keys = [first, (first + 1 + self.registers.below(2)) % 3].map(|index| ACCOUNTS[index]);
        let (mut serial, listed) = (SERIAL, [keys[0].min(keys[1]), keys[0].max(keys[1])]);
        let open = |status: &mut Status, ballot| {
            serial = status.open(ballot, (0, 0), listed.into()).unwrap().serial;
        };
        let opened = self.update_status(open).await;
        let (id, mut locked, mut moves) = (AttemptId { serial, ..ID }, BTreeMap::new(), Vec::new());
        for (key, by) in [(keys[0], -1), (keys[1], 1)] {
            let prepared = self.prepare(key).await;
            moves.push((key, prepared.version.stamp, by));
            let change = Some(holding(number(&prepared.version) + by));
            locked.insert(key, Prepared { change, ..prepared });
        }
        let read = self.get(RATE, Reader::new).await.expect("nothing locks the rate");
        let mut attempt = Attempt::new(
            (id, &opened),
            Vec::from_iter(locked),
            vec![read.premise()],
            (None, false),
        );
        let (moves, rate, mut has_sent_commit) =
            ([moves[0], moves[1]], number(&read.version), false);
        let resolution = loop {
            match attempt.step() {
                AttemptStep::Lock(keys) => {
                    let key = *keys.first().unwrap();
                    self.lock(&mut attempt, key).await;
                }
                AttemptStep::Validate(_) => {
                    attempt.validated(&[self.get(RATE, Reader::new).await], time(0));
                }
                AttemptStep::Commit => {
                    has_sent_commit = true;
                    self.history.borrow_mut().payments.push(Payment {
                        id,
                        moves,
                        rate,
                        told: vec![],
                    });
                    let saved = self.update_status(|status, _| _ = status.commit(id.serial)).await;
                    match self.registers.below(8) {
                        0 => attempt.give_up(),
                        _ => attempt.saved_commit(saved, &RESOLVER),
                    }
                }
                AttemptStep::ReadReceipt => {
                    attempt.read_receipt(self.receipt_stamp(id).await, &RESOLVER);
                }
                AttemptStep::Answer(resolution) => break resolution,
            }
        };
        if has_sent_commit && resolution != Resolution::Unknown {
            self.tell(id, resolution);
        }
        self.finish(attempt.cleanup().unwrap()).await;
    }

    fn tell(&self, id: AttemptId, resolution: Resolution) {
        let payments = &mut self.history.borrow_mut().payments;
        payments.iter_mut().find(|payment| payment.id == id).unwrap().told.push(resolution);
    }

    async fn finish(&self, mut cleanup: Cleanup) {
        let id = cleanup.id();
        loop {
            match cleanup.step() {
                CleanupStep::Abort => cleanup.saved_status(&self.abort(id).await),
                CleanupStep::Unlock(keys, above) => {
                    let key = *keys.first().unwrap();
                    let (ballot, top) = self.registers.prepare(key, above).await;
                    let parent = body(&top);
                    let new = cleanup
                        .unlocking()
                        .unwrap()
                        .replacement(&parent)
                        .cloned()
                        .map_or(parent, Body::Plain);
                    if self.registers.accept(key, ballot, plaintext(new, ballot)).await {
                        cleanup.saved_key(key, ballot);
                    }
                }
                CleanupStep::SaveReceipt => {
                    let (ballot, _) = self.registers.prepare(receipt_key(id), Ballot::ZERO).await;
                    let receipt = resolve::receipt(id, ballot).encode(ballot);
                    if self.registers.accept(receipt_key(id), ballot, receipt).await {
                        cleanup.saved_receipt();
                    }
                }
                CleanupStep::Remove => {
                    cleanup.saved_status(&self.update_status(|it, _| it.remove(id.serial)).await);
                }
                CleanupStep::Done => return,
            }
        }
    }

    /// Its clock is far ahead, so it ends every attempt.
    async fn sweep(&self) {
        for cleanup in Cleanup::sweep(NAMESPACE, RECORD, &self.read_status().await, Ballot::MAX) {
            self.finish(cleanup).await;
        }
    }

    async fn resolve(&self, id: AttemptId) {
        let mut copy = self.read_status().await;
        let resolution = loop {
            match RESOLVER.by_status(id, &copy) {
                ResolveStep::Abort => copy = self.abort(id).await,
                ResolveStep::ReadReceipt => {
                    break RESOLVER.by_receipt(id, self.receipt_stamp(id).await);
                }
                ResolveStep::Done(resolution) => break resolution,
            }
        };
        self.tell(id, resolution);
    }

    fn known(&self, test: fn(&Payment) -> bool) -> Vec<AttemptId> {
        self.history.borrow().payments.iter().filter(|it| test(it)).map(|it| it.id).collect()
    }

    async fn glance(&self) {
        let rate = number(&self.get(RATE, Reader::new).await.unwrap().version);
        let committed = self.known(|payment| payment.told.contains(&Resolution::Committed));
        let seen = self.get(ACCOUNTS[self.registers.below(3)], Reader::new).await;
        self.history.borrow_mut().glances.extend(seen.map(|seen| Glance { seen, rate, committed }));
    }

    async fn audit(&self) {
        let mut snapshot = Snapshot::default();
        for _ in 0..4 {
            let copies = self.copies.borrow().clone();
            let outset = Outset { watermarks: vec![Ballot::ZERO; 3], copies, time: 0 };
            let pass = join_all(ACCOUNTS.map(|key| self.get(key, Reader::new))).await;
            let Some(pass) = pass.into_iter().collect() else { return };
            if let Some(found) = snapshot.add(&outset, pass) {
                assert_eq!(found.iter().map(|it| number(&it.version)).sum::<i64>(), 0, "torn");
                return self.history.borrow_mut().snapshots += 1;
            }
        }
    }

    async fn work(&self) {
        for _ in 0..8 {
            match self.registers.below(16) {
                0..6 => self.pay().await,
                6..10 => self.glance().await,
                10..12 => self.audit().await,
                12..14 => self.raise_rate().await,
                14 => self.sweep().await,
                _ => _ = join_all(self.known(|_| true).pop().map(|id| self.resolve(id))).await,
            }
        }
    }

    /// Ends what crashed clients left, and checks the history against the balances.
    async fn check(&self) {
        self.sweep().await;
        for id in self.known(|_| true) {
            self.resolve(id).await;
        }
        let balances = join_all(ACCOUNTS.map(|key| self.registers.get(key))).await;
        let History { payments, glances, .. } = &*self.history.borrow();
        assert!(payments.iter().flat_map(|it| it.told.windows(2)).all(|it| it[0] == it[1]));
        let committed = || payments.iter().filter(|it| it.told[0] == Resolution::Committed);
        for (key, top) in ACCOUNTS.into_iter().zip(balances) {
            let moves = committed().flat_map(|it| it.moves).filter(|(moved, ..)| *moved == key);
            let Body::Plain(version) = body(&top) else { panic!("an intent outlasts its entry") };
            assert_eq!(number(&version), moves.map(|(.., by)| by).sum::<i64>());
        }
        for Glance { seen, rate, committed: earlier } in glances {
            let replaces = |it: &&Payment| {
                it.moves.iter().any(|(key, old, _)| (*key, *old) == (seen.key, seen.version.stamp))
            };
            for next in committed().filter(replaces) {
                assert!(!earlier.contains(&next.id), "a get missed a commit");
                assert!(
                    next.rate >= *rate,
                    "a get follows a new rate and precedes an old one's payment"
                );
            }
        }
    }
}

#[test]
fn payments_are_atomic_and_resolve_one_way() {
    let seeds = std::env::var("QUORATE_BANK_SEEDS").map_or(2000, |it| it.parse().unwrap());
    let (mut committed, mut aborted, mut snapshots) = (0, 0, 0);
    for seed in 0..seeds {
        let (registers, history) = (&Registers::new(seed), &RefCell::default());
        let clients = [(); 5].map(|()| Client { registers, history, copies: RefCell::default() });
        let working = &clients[..2 + registers.below(3)];
        registers.run(working.iter().map(|client| client.work().boxed_local()).collect(), true);
        registers.run(vec![clients[4].check().boxed_local()], false);
        committed += clients[4].known(|it| it.told[0] == Resolution::Committed).len() as u64;
        aborted += clients[4].known(|it| it.told[0] == Resolution::Aborted).len() as u64;
        snapshots += history.borrow().snapshots as u64;
    }
    println!("{committed} commits, {aborted} aborted commits, {snapshots} snapshots");
    assert!(committed > seeds && aborted > seeds / 20 && snapshots > seeds);
}
