//! A writer's batch, from its arrival to the vote for it.

use std::sync::Arc;

use crate::batch::{Batch, BatchEntry, HashedBatch, Item, MAX_ITEMS, is_well_formed};
use crate::certificate::{VoteRoot, VoteTree, batch_leaf};
use crate::credential::Holder;
use crate::crypto::{Digest, Verified};
use crate::map::{Epoch, slot};
use crate::merkle::Tree;
use crate::proposal::Ballot;
use crate::record::{Fingerprint, Hashed, Key, Stamp};
use crate::replica::log::staging::Waiter;
use crate::replica::session::budget::{Account, Level};
use crate::replica::{Outcome, Replica, RequestError, SessionId};
use crate::storage::{Damaged, Held, Storage};
use crate::wire::{COPY, Denial, Refusal, Reply, RequestId};

/// A batch whose signature is checked, with the others', just before the next commit.
pub(crate) struct Unchecked {
    session: SessionId,
    request: RequestId,
    writer: Holder,
    batch: Batch,
    stamps: Vec<Stamp>,
    tree: Tree,
    bytes: usize,
}

impl Unchecked {
    fn account(&self) -> Account {
        Account { session: self.session, namespace: self.writer.namespace }
    }
}

/// A vote to cast once a commit is durable.
pub(crate) struct OwedVote {
    pub(crate) account: Account,
    pub(crate) request: RequestId,
    epoch: Epoch,
    root: Digest,
    outbid: Vec<(u16, Ballot)>,
    /// Present if it has proposals, whose turns end with the vote.
    batch: Option<Arc<Verified<HashedBatch>>>,
    pub(crate) bytes: usize,
}

impl<S: Storage> Replica<S> {
    /// Whether there is room to stage anything at all. Clients alone can't use it up.
    pub(crate) fn check_room(&self) -> Result<(), Refusal> {
        if self.staging.is_disk_full() {
            Err(Refusal::DiskFull)
        } else if self.staging.bytes() + self.unchecked_bytes > 2 * self.tuning.max_staged_bytes {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Whether `account` may have more bytes wait for the disk.
    pub(crate) fn check_write_budget(&self, account: Account) -> Result<(), Refusal> {
        self.check_room()?;
        let (total, limit) =
            (self.staging.bytes() + self.unchecked_bytes, self.tuning.max_staged_bytes);
        let level = Level { total, limit, session_limit: limit / 4 };
        if self.write_budget.has_room(account, level) { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    /// Whether it votes on all these items' keys, or for a copy, keeps them.
    fn check_takes(&self, request: RequestId, items: &[Item]) -> Result<(), Refusal> {
        items.iter().try_for_each(|item| match request {
            COPY => self.kept.contains(slot(&item.id)).then_some(()).ok_or(Refusal::Moved),
            _ => self.check_serves(&item.id),
        })
    }

    pub(crate) fn write(
        &mut self,
        session: SessionId,
        request: RequestId,
        writer: Holder,
        batch: Arc<Batch>,
    ) -> Outcome {
        let items = &batch.items;
        let well_formed =
            |item: &Item| is_well_formed(&item.version, item.bid.as_ref(), &item.ciphertext);
        if !(1..=MAX_ITEMS).contains(&items.len())
            || batch.hints.len() > items.len()
            || !items.iter().all(well_formed)
        {
            return Err(Denial::Violation.into());
        }
        self.check_takes(request, items)?;
        self.check_informed()?;
        if request == COPY {
            self.check_informed_of_sources()?;
        }
        let account = Account { session, namespace: writer.namespace };
        self.check_write_budget(account)?;

        let mut batch = Arc::unwrap_or_clone(batch);
        let stamps = batch.stamps();
        self.fill_in(writer.namespace, &mut batch)?;
        let items = &batch.items;
        let bytes = items.iter().map(|item| item.ciphertext.len() + 2 * size_of::<Hashed>()).sum();
        self.write_budget.charge(account, bytes);
        self.counters.writes += items.len() as u64;
        let tree = Batch::tree(writer.namespace, items, &stamps);
        self.unchecked.push(Unchecked { session, request, writer, batch, stamps, tree, bytes });
        self.unchecked_bytes += bytes;
        self.staging.hurry();
        Ok(())
    }

    /// Checks the waiting batches' signatures together, and stages the valid ones.
    pub(crate) fn stage_unchecked(&mut self) {
        let batches = std::mem::take(&mut self.unchecked);
        self.unchecked_bytes = 0;
        let signed = |Unchecked { writer, batch, tree, .. }: &Unchecked| {
            self.verifier.signed_root(writer.key, tree.root(), batch.signature)
        };
        let roots: Vec<_> = batches.iter().map(signed).collect();
        let verdicts = self.verifier.check(&roots, &mut self.rng);
        for (unchecked, valid) in batches.into_iter().zip(verdicts) {
            self.settle(unchecked, valid);
        }
    }

    fn settle(&mut self, unchecked: Unchecked, valid: bool) {
        let Unchecked { session, request, bytes, .. } = unchecked;
        let (account, before) = (unchecked.account(), self.staging.bytes());
        let outcome = if valid {
            self.metered(account, |replica| replica.stage_batch(unchecked))
        } else {
            Err(Denial::Violation.into())
        };
        self.staging.attribute_to_client(before);
        if outcome.is_err() {
            self.write_budget.release(account, bytes);
        }
        self.conclude(session, request, outcome);
    }

    fn stage_batch(&mut self, unchecked: Unchecked) -> Outcome {
        let account = unchecked.account();
        let Unchecked { request, writer, batch, stamps, tree, bytes, .. } = unchecked;
        // The map may have changed since the batch arrived.
        self.check_takes(request, &batch.items)?;
        for same in batch.items.chunk_by(|a, b| a.version.generation == b.version.generation) {
            self.check_generation(&writer, &same[0].version)?;
        }
        // So may the rotation, and the writer's credential may have gone with it.
        self.verifier.writer(&writer).ok_or(Refusal::Inapplicable)?;
        if self.staging.is_disk_full() {
            return Err(Refusal::DiskFull.into());
        }
        self.admit_batch((account.session, request), writer.namespace, &batch, &stamps)?;
        let (epoch, root) = (self.state.map.epoch(), tree.root());
        let batch = Arc::new(Verified(HashedBatch { writer, batch, stamps, tree }));
        let receipt = Fingerprint::of(&batch_leaf(&root));
        let has_records = batch.batch.items.iter().any(|item| item.bid.is_none());
        if has_records {
            self.staging.receipt(receipt);
        }
        let outbid = self.stage_items(request, &batch).inspect_err(|error| {
            if let RequestError::Damaged(Damaged::Record(key)) = error {
                self.name_unreadable((account.session, request), &batch, key);
            }
        })?;
        if has_records {
            self.followers.seen_batches.insert(receipt);
        }
        let batch = Some(batch).filter(|batch| batch.bids().next().is_some());
        let owed = OwedVote { account, request, epoch, root, outbid, batch, bytes };
        self.staging.wait(Waiter::Vote(owed));
        Ok(())
    }

    /// Returns the proposals that it has not accepted, as [`Replica::accept`] does.
    fn stage_items(
        &mut self,
        request: RequestId,
        batch: &Arc<Verified<HashedBatch>>,
    ) -> Outcome<Vec<(u16, Ballot)>> {
        let outbid = if request == COPY { Vec::new() } else { self.accept(batch)? };
        self.stage_records(batch)?;
        Ok(outbid)
    }

    /// A vote covers the whole batch, so its writer must sign the other items again without these.
    fn name_unreadable(
        &mut self,
        (session, request): (SessionId, RequestId),
        batch: &HashedBatch,
        first: &Key,
    ) {
        let is_unreadable = |(index, stamp): &(u16, &Stamp)| {
            let key = batch.key(*index);
            key == *first || self.is_highest(&key, stamp).is_err()
        };
        let items = (0..).zip(&batch.stamps).filter(is_unreadable).map(|(at, _)| at).collect();
        self.sessions.reply(session, Reply::Unreadable { request, items });
    }

    /// Stages those records of `batch` that are the highest of their keys.
    fn stage_records(&mut self, batch: &Arc<Verified<HashedBatch>>) -> Result<(), Damaged> {
        let items = (0..).zip(batch.batch.items.iter().zip(&batch.stamps));
        let records = items.filter(|(_, (item, _))| item.bid.is_none());
        for (index, _) in records.clone() {
            self.acceptor.open.prefetch(&batch.key(index));
        }
        let mut higher = Vec::with_capacity(batch.stamps.len());
        for (index, (_, stamp)) in records {
            if self.is_highest(&batch.key(index), stamp)? {
                higher.push(Held::Batched(BatchEntry { batch: batch.clone(), index }));
            } else {
                self.check_no_orphan(&batch.key(index))?;
            }
        }
        self.staging.records(self.now.steady, batch.writer.namespace, higher);
        Ok(())
    }

    /// Stages `record` if it is the highest of its key, and returns whether it is.
    pub(crate) fn stage(&mut self, record: Verified<Hashed>) -> Result<bool, Damaged> {
        // A peer that has had the whole of its batch has this record.
        let root = record.record.proof.path.root(record.stamp.leaf(&record.record.key));
        let receipt = Fingerprint::of(&batch_leaf(&root.expect("its path has been checked")));
        let key = record.record.key;
        let is_highest = self.is_highest(&key, &record.stamp)?;
        if is_highest {
            self.staging.records(self.now.steady, key.namespace, [record.into()]);
            self.staging.receipt(receipt);
        }
        Ok(is_highest)
    }

    /// Whether `stamp` outranks all that it holds or has staged of `key`.
    pub(crate) fn is_highest(&self, key: &Key, stamp: &Stamp) -> Result<bool, Damaged> {
        match self.staging.stamp(key) {
            Some(staged) => Ok(staged < stamp),
            None if self.acceptor.open.bound(key).is_some_and(|bound| bound < stamp.version) => {
                Ok(true)
            }
            None => self.records.is_below(key, stamp),
        }
    }

    /// Signs once for all the batches of a durable commit.
    pub(crate) fn vote(&mut self, mut owed: Vec<OwedVote>) {
        for vote in &owed {
            self.write_budget.release(vote.account, vote.bytes);
        }
        owed.retain(|vote| vote.request != COPY);
        let (epoch, voting) = (self.state.map.epoch(), self.state.is_voting());
        for late in owed.extract_if(.., |vote| vote.epoch != epoch || !voting) {
            let why = if voting { Refusal::Moved } else { Refusal::CatchingUp };
            self.sessions.refuse(late.account.session, late.request, why);
        }
        let map = self.state.map.clone();
        let Some(group) = self.state.me.and_then(|me| map.layout.group_with(me)) else { return };
        let incarnations = self.sessions.standing().numbers(map.layout.members(group));
        let Some(own) = self.state.identity.incarnation.as_ref().map(|own| own.body) else {
            return;
        };
        for owed in owed.chunks_mut(VoteTree::MAX_BATCHES) {
            let tree = VoteTree::new(owed.iter().map(|vote| vote.root), &own);
            let statement = VoteRoot { epoch, incarnations: &incarnations, root: tree.root() };
            let signature = self.key.sign(&map.cluster, &statement);
            for (index, vote) in owed.iter_mut().enumerate() {
                vote.batch.iter().for_each(|batch| self.voted(batch, &vote.outbid));
                let (request, outbid) = (vote.request, std::mem::take(&mut vote.outbid));
                let reply = Reply::Written { request, path: tree.path(index), signature, outbid };
                self.sessions.reply(vote.account.session, reply);
            }
        }
    }
}
