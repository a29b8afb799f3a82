//! A writer's batch, from its arrival to the vote for it.

use std::sync::Arc;

use crate::acceptor::{Acceptance, CheckedBatch};
use crate::log::gathering::Extent;
use crate::log::staging::Charge;
use crate::pass::Host;
use crate::session::budget::{Account, Budget, Level};
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::certificate::{VoteRoot, VoteTree};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Claim, Verified};
use quorate_protocol::formats::batch::{Batch, HashedBatch};
use quorate_protocol::formats::votes::{AcceptedTree, BatchVotes, Bitmap};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Denial, Refusal, Reply, RequestId, Voted};

/// How often batches that wait for a commit or for compaction look for room, and for how long before they are refused.
const RECHECK: Micros = 10 * MILLISECOND;
const MAX_DEFERRAL: Micros = 2 * SECOND;

/// A batch whose signature is good.
struct Checked {
    charge: Charge,
    batch: CheckedBatch,
    essential: Bitmap,
    since: Micros,
}

/// The batches that wait for the disk.
#[derive(Default)]
pub(crate) struct Writes {
    /// Their signatures are checked together, just before the next commit. Each has its [`Batch::essential`].
    unchecked: Vec<(Charge, HashedBatch, Bitmap)>,
    unchecked_bytes: usize,
    /// Those that wait for a commit or for compaction, oldest first.
    deferred: Vec<Checked>,
    deferred_bytes: usize,
    recheck_at: Micros,
    budget: Budget,
}

impl Writes {
    pub(super) fn next_wake(&self) -> Micros {
        if self.deferred.is_empty() { Micros::MAX } else { self.recheck_at }
    }

    pub(crate) fn are_all_checked(&self) -> bool {
        self.unchecked.is_empty()
    }

    /// Gives back the room of batches that no longer wait.
    pub(crate) fn release(&mut self, charges: &[Charge]) {
        charges.iter().for_each(|charge| self.budget.release(charge.account, charge.bytes));
    }
}

impl<S: Storage> Replica<S> {
    /// The bytes that wait for the disk.
    pub(crate) fn staged_bytes(&self) -> usize {
        self.staging.bytes() + self.serving.writes.unchecked_bytes
    }

    /// Those that count against its bound. Every commit can hold the ledgers of all namespaces, so they could
    /// keep clients out for good.
    fn bounded_bytes(&self) -> usize {
        self.staged_bytes() + self.serving.writes.deferred_bytes - self.staging.ledger_bytes()
    }

    /// Whether there is room to stage anything at all. Clients alone can't use it up.
    pub(crate) fn check_room(&self) -> Result<(), Refusal> {
        if self.staging.is_disk_full() {
            Err(Refusal::DiskFull)
        } else if self.bounded_bytes() > 2 * self.tuning.max_staged_bytes {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Whether `account` may have more bytes wait for the disk.
    fn check_write_budget(&self, account: Account) -> Result<(), Refusal> {
        self.check_room()?;
        let (total, limit) = (self.bounded_bytes(), self.tuning.max_staged_bytes);
        let level = Level { total, limit, session_limit: limit / 4 };
        self.serving.writes.budget.has_room(account, level).then_some(()).ok_or(Refusal::Overloaded)
    }

    pub(crate) fn write(
        &mut self,
        (session, request): (SessionId, RequestId),
        writer: Holder,
        batch: Arc<Batch>,
    ) -> Outcome {
        let account = Account { session, namespace: writer.namespace };
        self.admit_with_ceiling(session, writer)?;
        self.check_informed()?;
        self.check_write_budget(account)?;
        let essential = batch.essential;
        let batch =
            HashedBatch::new(writer, Arc::unwrap_or_clone(batch)).ok_or(Denial::Violation)?;
        self.answer_held_prepares(session, batch.writes()[0].header().ballot);
        self.counters.writes += batch.writes().len() as u64;
        let (writes, bytes) = (&mut self.serving.writes, batch.weight());
        let extent = Extent { writes: batch.writes().len(), bytes };
        writes.budget.charge(account, bytes);
        writes.unchecked.push((Charge { account, request, bytes }, batch, essential));
        writes.unchecked_bytes += bytes;
        self.staging.gather(self.now.steady, session, extent);
        Ok(())
    }

    /// Checks the waiting batches' signatures together, and hands the valid ones to their acceptors.
    pub(super) fn stage_unchecked(&mut self) {
        let batches = std::mem::take(&mut self.serving.writes.unchecked);
        self.serving.writes.unchecked_bytes = 0;
        let claims = batches.iter().map(|(_, batch, _)| batch.claim(&self.state.map.cluster));
        let verdicts = Claim::check_all(claims.collect(), &mut self.rng);
        for ((charge, batch, essential), is_signed) in batches.into_iter().zip(verdicts) {
            if is_signed {
                let (batch, since) = (Arc::new(Verified::assume(batch)), self.now.steady);
                self.stage_or_defer(Checked { charge, batch, essential, since });
            } else {
                self.conclude_batch(charge, Err(Denial::Violation.into()));
            }
        }
    }

    pub(super) fn stage_deferred(&mut self) {
        if self.serving.writes.next_wake() <= self.now.steady {
            self.serving.writes.deferred_bytes = 0;
            for checked in std::mem::take(&mut self.serving.writes.deferred) {
                self.stage_or_defer(checked);
            }
        }
    }

    fn stage_or_defer(&mut self, checked: Checked) {
        let (now, charge) = (self.now.steady, checked.charge);
        if !self.must_wait(&checked.batch) {
            self.staging.hurry();
            let outcome = self.stage_batch(charge, checked.batch, checked.essential);
            self.conclude_batch(charge, outcome);
        } else if now >= checked.since + MAX_DEFERRAL {
            self.conclude_batch(charge, Err(Refusal::Overloaded.into()));
        } else {
            let writes = &mut self.serving.writes;
            writes.recheck_at = writes.next_wake().min(now + RECHECK);
            writes.deferred_bytes += charge.bytes;
            writes.deferred.push(checked);
        }
    }

    fn conclude_batch(&mut self, charge: Charge, outcome: Outcome) {
        if outcome.is_err() {
            self.serving.writes.release(&[charge]);
        }
        self.conclude(charge.account.session, charge.request, outcome);
    }

    /// The map and the era may have changed since the batch arrived, so it is judged only here.
    fn stage_batch(&mut self, charge: Charge, batch: CheckedBatch, essential: Bitmap) -> Outcome {
        let (Account { session, namespace }, writes) = (charge.account, batch.writes());
        let ballots =
            batch.names().chunk_by(|a, b| a.1.ballot == b.1.ballot).map(|it| it[0].1.ballot);
        let mut era = None;
        for ballot in ballots.clone().filter(|it| era.replace(it.era) != Some(it.era)) {
            self.check_signer(&batch.writer(), ballot)?;
        }
        if ballots.clone().any(|ballot| self.is_erased(&namespace, ballot)) {
            return Err(Refusal::Inapplicable.into());
        }
        if self.staging.is_disk_full() {
            return Err(Refusal::DiskFull.into());
        }
        let mut voters = self.sets.voters(&namespace, batch.names().iter().map(|it| it.0));
        self.admit_batch(&batch, essential, &mut voters);
        // The writer's next prepare may have its quorum before this member answers.
        if voters.iter().any(|it| it.is_err_and(Refusal::is_for_lack_of_room)) {
            self.tell_shortage(session, namespace);
        }
        let (now, mut stored) = (self.now.steady, 0);
        for set in self.sets.ids() {
            let wanted = Bitmap::from_iter((0..writes.len()).filter(|at| voters[*at] == Ok(set)));
            // A set that merges keeps the batch, which saves fetching it.
            let is_kept = |(write, voter): (&HashedWrite, &_)| {
                *voter == Err(Refusal::CatchingUp) && self.sets.keeper(&write.key().id) == Some(set)
            };
            if (!wanted.is_empty() || writes.iter().zip(&voters).any(is_kept))
                && let Some(acceptor) = self.sets[set].acceptor_mut(&namespace)
            {
                let accepted = acceptor.accept(now, Some(session), &batch, wanted);
                stored += batch.size_of(accepted);
                if !wanted.is_empty() {
                    self.sets[set].note_clients(now, wanted.len() as u64);
                }
            }
        }
        self.bound_kept_bytes(namespace);
        if let Err(why) = voters[0]
            && voters.iter().all(|voter| *voter == Err(why))
        {
            return Err(why.into());
        }
        for (write, voter) in writes.iter().zip(voters).filter(|(_, voter)| voter.is_err()) {
            let (id, ballot) = (write.key().id, Some(write.header().ballot));
            self.decline(session, id, ballot, voter.map(drop).map_err(Into::into));
        }
        self.staging.batch(charge, stored);
        Ok(())
    }

    /// Signs once for all the acceptances of a durable commit.
    pub(crate) fn vote(&mut self, mut owed: Vec<Acceptance>) {
        owed.retain(|acceptance| acceptance.session.is_some());
        let map = self.state.map.clone();
        let Some(group) = self.state.me.and_then(|me| map.layout.group_with(me)) else { return };
        let Some(own) = self.state.identity.incarnation.as_ref().map(|own| own.body) else {
            return;
        };
        let incarnations = self.sessions.standing().numbers(map.layout.members(group));
        let subject = |Acceptance { batch, accepted, .. }: &Acceptance| {
            AcceptedTree::new(batch.tree(), *accepted).expect("it accepts some writes").subject()
        };
        for owed in owed.chunks(VoteTree::MAX_BATCHES) {
            let tree = VoteTree::new(owed.iter().map(subject), &own);
            let signed =
                VoteRoot { epoch: map.epoch(), incarnations: &incarnations, root: tree.root() };
            let signature = self.key.sign(&map.cluster, &signed);
            for (index, Acceptance { session, batch, accepted, tails }) in owed.iter().enumerate() {
                let tails = tails.iter().map(|&(index, tail)| (index as u16, tail)).collect();
                let (root, accepted, path) = (batch.root(), *accepted, tree.path(index));
                let voted = Box::new(Voted { root, accepted, tails, path, signature });
                self.sessions.reply(session.expect("the others are gone"), Reply::Voted(voted));
            }
        }
    }

    /// Takes in the votes that it has asked a writer for. Each costs a check, so it takes no others.
    pub(crate) fn learn_votes(
        &mut self,
        session: SessionId,
        of: Namespace,
        votes: &Arc<BatchVotes>,
    ) {
        if let Some(open) = self.sessions.get(session).filter(|open| open.votes_wanted > 0) {
            open.votes_wanted -= 1;
            self.sets.ids().for_each(|set| self.sets[set].hear_votes(&of, votes));
        } else {
            self.sets.ids().for_each(|set| self.sets[set].keep_votes(&of, votes));
        }
    }

    /// Refuses all that waits for a commit which found no room. It is tried again, so a batch may still
    /// get its vote.
    pub(crate) fn found_disk_full(&mut self) {
        let (batches, waiters) = self.staging.stall(self.now.steady);
        self.serving.writes.release(&batches);
        let batches = batches.iter().map(|charge| (charge.account.session, charge.request));
        for (session, request) in batches.chain(waiters) {
            self.sessions.refuse(session, request, Refusal::DiskFull);
        }
        self.stage_unchecked();
        self.release_new_writers();
    }
}
