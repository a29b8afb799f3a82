//! What peers show of a namespace: reports, receipts and listed tops.

use std::task::Poll;

use super::Pass;
use crate::acceptor::{Acceptance, CheckedBatch, Top};
use crate::pass::hints::Hint;
use crate::pass::receipts::News;
use crate::pass::view::Context;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::{Evidence, Report};
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::record::Id;
use quorate_protocol::storage::writes::{Entry, WriteStore};
use quorate_protocol::time::Micros;

/// What has become of a receipt.
pub(in crate::pass) enum Counted {
    /// Each of its writes is held or hinted, or a listing will show it.
    Wholly,
    WithoutBatch,
    /// It must be counted again. Other members' receipts will most likely have had its writes stored by then, which
    /// saves a hint for each write and member.
    Unchosen,
}

impl Pass {
    /// Takes in a report whose signatures hold.
    pub(in crate::pass) fn hear(
        &mut self,
        cx: Context,
        member: usize,
        report: Report,
        is_in_page: bool,
    ) {
        let Report { stance, evidence, .. } = report;
        let Evidence { ceiling, certificates, endorsement, head_starts, present } = evidence;
        head_starts.inspect(|shown| self.hear_head_starts(cx.view, member, shown));
        let shares_history = self.shares_history(&stance);
        let source = &mut self.sources[member];
        source.session.hear(stance, is_in_page);
        if self.books.is_merging() {
            source.session.heed_retraction(cx.now + cx.view.settings.lateness);
        }
        if shares_history {
            source.claim = source.claim.max(stance.bounds.watermark);
        }
        source.evidence.present = present;
        source.endorsement = endorsement.or(source.endorsement.take());
        source.evidence.ceiling = ceiling.or(source.evidence.ceiling.take());
        if !certificates.0.is_empty() {
            source.evidence.certificates = certificates;
        }
        self.take_evidence(cx, member);
    }

    pub(super) fn take_evidence(&mut self, cx: Context, member: usize) {
        let (evidence, namespace) = (&mut self.sources[member].evidence, self.books.namespace());
        if let Some(ceiling) = evidence
            .ceiling
            .take_if(|it| cx.host.could_sign(&namespace, &it.body.signer, it.body.era))
        {
            // A merge is shown the highest ceiling that was ever signed, whose clock may have been far ahead.
            if !self.books.is_merging() {
                self.books.hear_clock(&ceiling);
            }
            self.books.raise_ceiling(cx.now, ceiling);
        }
        evidence.certificates.0.retain(|it| !self.books.learn_certificate(cx.view, it));
    }

    /// Keeps a batch that a peer has given. Returns `false` if its signer may not write.
    pub(in crate::pass) fn learn_batch(&mut self, cx: Context, batch: &CheckedBatch) -> bool {
        let (writer, mut ballots) =
            (batch.writer(), batch.writes().iter().map(|it| it.rank().ballot));
        let is_admitted = ballots.all(|it| {
            cx.host.may_sign(&writer.namespace, &writer.key, it.era)
                && !cx.host.is_erased(&writer.namespace, it)
        });
        if is_admitted {
            self.books.acceptor.accept(cx.now, None, batch, Bitmap::EMPTY);
        }
        is_admitted
    }

    /// Counts a peer's receipt, and accepts what it can of the writes that it missed.
    pub(in crate::pass) fn count_receipt(
        &mut self,
        cx: Context,
        member: usize,
        (root, accepted): (Digest, Bitmap),
        (most_hints, may_wait): (usize, bool),
    ) -> Counted {
        let Some(News { writes, missed, .. }) = self.count(cx, member, root, accepted) else {
            return Counted::WithoutBatch;
        };
        // A listing shows all that the peer accepts before it ends.
        let is_following = self.session(member).is_following();
        let minimum = self.books.acceptor.minimum();
        let may_accept =
            self.votes(cx.view) && missed.iter().any(|index| writes[index].1.ballot >= minimum);
        if missed.is_empty() || !may_accept && !is_following {
            return Counted::Wholly;
        } else if !may_accept && may_wait {
            return Counted::Unchosen;
        }
        let mut lacked = Bitmap::EMPTY;
        for (index, stored) in self.with_stored(cx, &writes, missed) {
            let (id, rank) = writes[index];
            if self.lacks(cx, id, &Hint::of_receipt(rank))
                && !self.has_passed(cx, (id, rank), stored)
            {
                lacked.insert(index);
            }
        }
        self.receipts.note_covered(&root, missed - lacked);
        let mut missed = lacked;
        let may_accept =
            may_accept && !missed.is_empty() && cx.host.is_within_quota(&self.books.namespace());
        if let Some(batch) = self.books.acceptor.batch(&root).filter(|_| may_accept).cloned()
            && self.may_vote_for(cx, &batch)
        {
            let wanted =
                missed.iter().filter(|it| cx.host.take_room(&batch.writes()[*it], false)).collect();
            missed = missed - self.books.acceptor.accept(cx.now, None, &batch, wanted);
        }
        // A merge gets no forwarded votes, so it waits until its peers have had theirs. But it needs a replay's writes.
        let blocks_merge = self.session(member).is_replaying();
        let due = match self.books.is_merging() {
            true => (!blocks_merge).then_some(cx.now + 2 * cx.view.settings.lateness),
            false => Some(cx.now + cx.view.settings.lateness),
        };
        for (id, rank) in missed.iter().filter(|_| is_following).map(|index| writes[index]) {
            let mut hint = Hint::of_receipt(rank);
            hint.blocks_merge = blocks_merge;
            self.hint(cx, member, (id, hint), due, most_hints);
        }
        Counted::Wholly
    }

    /// Whether a batch that a peer shows can be from before its writer's credential ended.
    fn may_vote_for(&self, cx: Context, batch: &CheckedBatch) -> bool {
        let (writer, unsettled) = (batch.writer(), self.books.latest().unsettled);
        let may_precede =
            |end| batch.writes().iter().all(|it| unsettled.may_precede(end, it.rank().ballot));
        !cx.host.has_ended(&writer) && cx.host.ending(&writer).is_none_or(may_precede)
    }

    /// Counts a receipt or a forwarded vote, and makes final what 2f+1 have accepted. Returns `None` if it
    /// lacks the batch.
    pub(in crate::pass) fn count(
        &mut self,
        cx: Context,
        member: usize,
        root: Digest,
        accepted: Bitmap,
    ) -> Option<News> {
        if !self.receipts.knows(&root) {
            self.receipts.learn(cx.now, cx.view, self.books.acceptor.batch(&root)?);
        }
        let news = self.receipts.count(cx.view, &root, member, accepted);
        let missed = news.missed - self.finalize(cx, root, &news);
        Some(News { missed, ..news })
    }

    /// Makes final the writes of a batch for which its writer has forwarded a certificate.
    pub(in crate::pass) fn choose(&mut self, cx: Context, root: Digest, chosen: Bitmap) {
        let news = self.receipts.choose(&root, chosen);
        self.finalize(cx, root, &news);
    }

    /// Returns the writes that it has stored.
    fn finalize(
        &mut self,
        cx: Context,
        root: Digest,
        News { writes, chosen, .. }: &News,
    ) -> Bitmap {
        // A restore may have erased the accepts that stand behind a receipt.
        let restored = self.books.latest().restored;
        let chosen = chosen.iter().filter(|index| writes[*index].1.ballot >= restored).collect();
        let unheld = self.books.acceptor.make_all_final((&root, writes), chosen);
        let mut stored = Bitmap::EMPTY;
        let Some(batch) = self.books.acceptor.batch(&root).filter(|_| !unheld.is_empty()).cloned()
        else {
            return stored;
        };
        for (index, own) in self.with_stored(cx, writes, unheld) {
            if self.catch_up(cx, (&batch, index), writes[index], own) {
                stored.insert(index);
            }
        }
        self.receipts.note_covered(&root, stored);
        stored
    }

    /// Pairs the index of each `wanted` write with a bound on its key's top, unless the acceptor's table has that top.
    fn with_stored(
        &self,
        cx: Context,
        writes: &[(Id, Rank)],
        wanted: Bitmap,
    ) -> Vec<(usize, Option<Rank>)> {
        let (acceptor, id_at) = (&self.books.acceptor, |index: usize| writes[index].0);
        acceptor.prefetch(wanted.iter().map(id_at));
        let unlisted: Bitmap =
            wanted.iter().filter(|at| acceptor.latest_top(&id_at(*at)).is_none()).collect();
        let keys = Vec::from_iter(unlisted.iter().map(|at| self.books.key(id_at(at))));
        let mut entries =
            if keys.is_empty() { Vec::new() } else { cx.host.store().entries(&keys) }.into_iter();
        let mut bound = |id| self.books.top_over(id, || Entry::rank(entries.next().flatten())).rank;
        wanted.iter().map(|at| (at, unlisted.contains(at).then(|| bound(id_at(at))))).collect()
    }

    /// Stores a chosen write of a batch in memory, if it is sure to be above the key's top. Returns whether it has.
    fn catch_up(
        &mut self,
        cx: Context,
        (batch, index): (&CheckedBatch, usize),
        (id, rank): (Id, Rank),
        stored: Option<Rank>,
    ) -> bool {
        let is_above = |own: Rank| {
            own.ballot < rank.ballot
                || own.fingerprint != rank.fingerprint
                    && self.stored_rank(cx, id).is_some_and(|own| own < rank)
        };
        let is_higher = match self.books.acceptor.latest_top(&id) {
            Some(own) => own.rank < rank,
            None => stored.is_some_and(is_above),
        };
        let is_due = is_higher && rank.ballot >= self.floor() && cx.view.keeps(&id);
        let is_stored = is_due
            && cx.host.take_room(&batch.writes()[index], self.books.is_merging())
            && self.books.install(id, Some(Held::Batched(batch.clone(), index)), State::Final);
        if is_stored {
            self.comparison.note(rank.ballot);
            self.dismiss_held(cx, id);
        }
        is_stored
    }

    /// Has a key that a listing names looked up, unless it is in use or in doubt. Returns whether the top may wait for
    /// that lookup, before it is [taken in](Pass::listed).
    pub(in crate::pass) fn look_ahead(
        &mut self,
        cx: Context,
        member: usize,
        (id, top): (Id, Rank),
    ) -> bool {
        self.session(member).is_listing()
            && (self.least_wanted(cx.view)..self.books.acceptor.staged_ceiling())
                .contains(&top.ballot)
            && !top.is_absent()
            && cx.view.keeps(&id)
            && self.agenda.len() < cx.view.settings.hints
            && self.books.acceptor.latest_top(&id).is_none()
            && self.agenda.add_listed(id, top.fingerprint)
    }

    /// Whether that lookup has yet to end.
    pub(in crate::pass) fn is_looking_ahead(&self, id: &Id) -> bool {
        self.agenda.listed(id).is_some()
    }

    /// Takes in a top that a listing names, or that a lookup shows while the listing lasts. Returns whether
    /// that is news.
    pub(in crate::pass) fn listed(
        &mut self,
        cx: Context,
        member: usize,
        top: (Id, Rank),
        most_hints: usize,
    ) -> bool {
        let (id, hint) = (top.0, Hint::of_listing(top.1));
        let is_news =
            self.session(member).is_listing() && !top.1.is_absent() && self.lacks(cx, id, &hint);
        if is_news {
            self.hint(cx, member, (id, hint), None, most_hints);
        }
        // The session may have no receipt for it, and then only a lookup can make it final.
        let is_shared =
            |own: Top| own.state == State::Accepted && own.rank.fingerprint == top.1.fingerprint;
        if self.votes(cx.view) && self.books.acceptor.latest_top(&id).is_some_and(is_shared) {
            // Other receipts get a period to come, so that no liar's listing causes a lookup of every write.
            self.agenda.add(id, Some(cx.now + cx.view.settings.period));
        }
        is_news
    }

    /// Takes in a top that a peer has shown since it caused the key's hint, if a ceiling covers that.
    pub(in crate::pass) fn renew_hint(&mut self, member: usize, id: &Id, top: Rank) {
        if top.ballot < self.books.acceptor.staged_ceiling() {
            self.session_mut(member).hints.renew(id, top);
        }
    }

    pub(in crate::pass) fn unsettled_keys(&self) -> usize {
        self.agenda.len()
    }

    fn hint(
        &mut self,
        cx: Context,
        member: usize,
        new: (Id, Hint),
        at: Option<Micros>,
        most: usize,
    ) {
        let session = &mut self.sources[member].session;
        // A hint that no ceiling covers could never be dismissed.
        let is_covered = new.1.is_below(self.books.acceptor.staged_ceiling());
        let has_room = session.hints.len() < most || session.hints.get(&new.0).is_some();
        if is_covered && has_room {
            session.hints.add(new.0, new.1);
            self.agenda.add_hinted(new.0, at, member);
        } else {
            session.spoil(cx.now + cx.view.settings.lateness);
        }
    }

    pub(super) fn doubt(&mut self, id: Id) {
        self.unchecked.add(id, Hint::of_listing(Rank { ballot: Ballot::MAX, ..Rank::ABSENT }));
        self.agenda.add(id, None);
    }

    /// Its latest top, with its true ballot or a lower one.
    pub(super) fn held(&self, cx: Context, id: Id) -> Rank {
        self.books.acceptor.latest_top(&id).map(|top| top.rank).unwrap_or_else(|| {
            let stored = cx.host.store().entry(&self.books.key(id));
            stored.map_or(Rank::ABSENT, |it| Rank {
                ballot: Ballot::ZERO,
                fingerprint: it.fingerprint,
            })
        })
    }

    /// The true rank of a top that is not in the acceptor's table, unless that takes a wait for the disk.
    ///
    /// A merge keeps no final top in the table, so without this each write of a busy key would take a lookup.
    fn stored_rank(&self, cx: Context, id: Id) -> Option<Rank> {
        let Ok(Poll::Ready(rank)) = cx.host.store().try_rank(&self.books.key(id)) else {
            return None;
        };
        rank
    }

    fn lacks(&self, cx: Context, id: Id, hint: &Hint) -> bool {
        cx.view.keeps(&id)
            && !hint.is_below(self.least_wanted(cx.view))
            && !hint.is_covered_by(self.held(cx, id))
    }

    /// Whether a top that has left the acceptor's table is above this write.
    fn has_passed(&self, cx: Context, (id, write): (Id, Rank), stored: Option<Rank>) -> bool {
        stored.is_some_and(|bound| {
            bound.ballot > write.ballot && bound.fingerprint != write.fingerprint
        }) && self.stored_rank(cx, id).is_some_and(|own| own.ballot > write.ballot)
    }

    /// Returns the votes and receipts that are due. A replica that has stopped voting gives none.
    pub(in crate::pass) fn landed(&mut self, cx: Context) -> Vec<Acceptance> {
        let mut acceptances = self.books.landed(cx.now);
        let Some(me) = cx.view.me().filter(|_| self.votes(cx.view)) else { return Vec::new() };
        for Acceptance { session, batch, accepted, .. } in &mut acceptances {
            self.receipts.learn(cx.now, cx.view, batch);
            session
                .iter()
                .for_each(|writer| self.receipts.note_vote(cx.now, batch.root(), *writer));
            self.count(cx, me, batch.root(), *accepted);
            if self.agenda.len() > 0 {
                accepted.iter().for_each(|at| _ = self.dismiss_held(cx, batch.names()[at].0));
            }
        }
        acceptances
    }

    pub(in crate::pass) fn set_unreadable(&mut self, store: &dyn WriteStore, ids: Vec<Id>) {
        ids.iter().for_each(|id| self.agenda.add(*id, None));
        self.books.set_unreadable(store, ids);
    }
}
