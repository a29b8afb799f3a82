//! Tallies what each member has accepted of a namespace's recent batches. No key is compared for that.

use std::collections::VecDeque;
use std::sync::Arc;

use super::view::View;
use crate::SessionId;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::batch::{HashedBatch, Names};
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::merkle::Tree;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::Micros;

struct Tallied {
    /// Empty once the replica has accepted them all and they are all chosen.
    writes: Names,
    /// By member.
    accepted: Vec<Bitmap>,
    chosen: Bitmap,
    /// Those that the replica has not accepted, and does not lack: it has stored them, or higher ones.
    covered: Bitmap,
    /// Votes that its writer has sent. They are checked only once its receipts are late.
    spare: Option<Arc<BatchVotes>>,
    is_late: bool,
}

/// What one receipt brings.
#[derive(Default)]
pub(super) struct News {
    pub(super) writes: Names,
    /// Those that the replica has not been told were chosen since it accepted them.
    pub(super) chosen: Bitmap,
    /// Those that the member has accepted, and the replica may lack.
    pub(super) missed: Bitmap,
}

/// It holds only batches whose signatures the replica has checked, so no peer can fill it.
pub(super) struct Receipts {
    batches: Table<Digest, Tallied>,
    /// When each was first seen.
    order: VecDeque<(Micros, Digest)>,
    /// How many writes they name, and one for each batch.
    weight: usize,
    /// When the replica voted for each batch, and its writer's session.
    voted: VecDeque<(Micros, Digest, SessionId)>,
    /// The batches whose receipts a new map has voided, with their writers' sessions. They are late at once.
    voided: Vec<(SessionId, Digest)>,
}

impl Receipts {
    pub(super) fn new(seed: u64) -> Self {
        let (order, voted, voided) = Default::default();
        Self { batches: table(seed), order, weight: 0, voted, voided }
    }

    pub(super) fn len(&self) -> usize {
        self.batches.len() + self.voted.len() + self.voided.len()
    }

    pub(super) fn knows(&self, root: &Digest) -> bool {
        self.batches.contains_key(root)
    }

    pub(super) fn learn(&mut self, now: Micros, view: &View, batch: &HashedBatch) {
        self.batches.entry(batch.root()).or_insert_with(|| {
            self.order.push_back((now, batch.root()));
            self.weight += batch.writes().len() + 1;
            Tallied {
                writes: batch.names().clone(),
                accepted: vec![Bitmap::EMPTY; view.size()],
                chosen: Bitmap::EMPTY,
                covered: Bitmap::EMPTY,
                spare: None,
                is_late: false,
            }
        });
    }

    /// Counts a receipt for a batch that it [knows](Receipts::knows).
    pub(super) fn count(
        &mut self,
        view: &View,
        root: &Digest,
        member: usize,
        bits: Bitmap,
    ) -> News {
        let Some(batch) = self.batches.get_mut(root).filter(|it| !it.writes.is_empty()) else {
            return News::default();
        };
        let all = Bitmap::all(batch.writes.len());
        batch.accepted[member] = batch.accepted[member] | bits & all;
        let chosen = view
            .faults()
            .accepted_by_quorum(batch.accepted.iter().copied().filter(|it| !it.is_empty()));
        let own = view.me().map_or(Bitmap::EMPTY, |me| batch.accepted[me]);
        let told = if view.me() == Some(member) { batch.chosen - bits } else { batch.chosen };
        batch.chosen = batch.chosen | chosen;
        let (chosen, missed) = (batch.chosen - told, (bits & all) - own - batch.covered);
        let news = News { writes: batch.writes.clone(), chosen, missed };
        if own & batch.chosen == all {
            batch.spare = None;
            self.weight -= std::mem::take(&mut batch.writes).len();
        }
        news
    }

    pub(super) fn note_covered(&mut self, root: &Digest, covered: Bitmap) {
        self.batches.entry(*root).and_modify(|batch| batch.covered = batch.covered | covered);
    }

    /// Notes that these writes were chosen.
    pub(super) fn choose(&mut self, root: &Digest, chosen: Bitmap) -> News {
        let Some(batch) = self.batches.get_mut(root) else { return News::default() };
        let chosen = (chosen & Bitmap::all(batch.writes.len())) - batch.chosen;
        batch.chosen = batch.chosen | chosen;
        News { writes: batch.writes.clone(), chosen, missed: Bitmap::EMPTY }
    }

    /// Drops what all members have said, since accepts under two maps make a quorum of neither. Only their
    /// writers' votes can then show which of these batches' writes were chosen.
    pub(super) fn regroup(&mut self, view: &View) {
        for batch in self.batches.values_mut() {
            (batch.accepted, batch.is_late) = (vec![Bitmap::EMPTY; view.size()], true);
            batch.covered = Bitmap::EMPTY;
        }
        let is_open = |it: &Tallied| it.chosen.len() < it.writes.len();
        let open = self.voted.drain(..).filter(|it| self.batches.get(&it.1).is_some_and(is_open));
        self.voided.extend(open.map(|(_, root, writer)| (writer, root)));
    }

    /// Drops what a member has said, since its incarnation has been superseded.
    pub(super) fn forget(&mut self, member: usize) {
        self.batches.values_mut().for_each(|batch| batch.accepted[member] = Bitmap::EMPTY);
    }

    /// The tree of a batch that has writes which are not known to be chosen, and each member's receipts.
    pub(super) fn undecided(&self, root: &Digest) -> Option<(Tree, &[Bitmap])> {
        let batch = self.batches.get(root).filter(|it| it.chosen.len() < it.writes.len())?;
        let leaves = batch.writes.iter().map(|(_, rank)| Digest(rank.fingerprint.0));
        Some((Tree::new(leaves.collect()), &batch.accepted))
    }

    /// The place for the spare votes of a batch that is not known to be wholly chosen.
    pub(super) fn spare(&mut self, root: &Digest) -> Option<&mut Option<Arc<BatchVotes>>> {
        self.batches.get_mut(root).filter(|it| !it.writes.is_empty()).map(|it| &mut it.spare)
    }

    pub(super) fn is_late(&self, root: &Digest) -> bool {
        self.batches.get(root).is_some_and(|batch| batch.is_late)
    }

    pub(super) fn note_vote(&mut self, now: Micros, root: Digest, writer: SessionId) {
        self.voted.push_back((now, root, writer));
    }

    /// Forgets old batches. Returns those whose receipts are late, each with its writer's session.
    pub(super) fn review(&mut self, now: Micros, view: &View) -> Vec<(SessionId, Digest)> {
        let settings = &view.settings;
        let mut late = std::mem::take(&mut self.voided);
        while let Some((_, root, writer)) =
            self.voted.pop_front_if(|(at, ..)| *at + settings.lateness <= now)
        {
            let Some((batch, me)) = self.batches.get_mut(&root).zip(view.me()) else { continue };
            batch.is_late = !(batch.accepted[me] - batch.chosen).is_empty();
            late.extend(batch.is_late.then_some((writer, root)));
        }
        while let Some((_, root)) = self.order.pop_front_if(|(at, _)| {
            *at + Self::memory(view) <= now || self.weight > settings.tallied_writes
        }) {
            self.weight -= self.batches.remove(&root).map_or(0, |batch| batch.writes.len() + 1);
        }
        late
    }

    /// By then its open writes are overdue, and are looked up.
    fn memory(view: &View) -> Micros {
        view.settings.acceptor.minimum_lag + 2 * view.settings.lateness
    }

    pub(super) fn next_wake(&self, view: &View) -> Micros {
        let late = self.voted.front().map(|(at, ..)| at + view.settings.lateness);
        let old = self.order.front().map(|(at, _)| at + Self::memory(view));
        late.into_iter()
            .chain(old)
            .chain(self.voided.first().map(|_| 0))
            .min()
            .unwrap_or(Micros::MAX)
    }
}
