//! Drives one [`Proposer`]: gives it ballots and answers, and sends what it asks.
//!
//! An unopposed call shares a column and a batch with others, and needs nothing of its own. Any other
//! goes on *alone*, with a round and timers.

use std::sync::Arc;

use smallvec::SmallVec;

use super::RowId;
use super::dissent::{Dissent, Said, Word};
use super::patience::{Awaited, Patience};
use super::repeats::Repeats;
use crate::client::context::Context;
use crate::client::jobs::{JobId, Jobs, News};
use crate::client::ops::lookup::Leaver;
use crate::client::ops::round::Round;
use crate::client::policy::copies::Copies;
use crate::client::{Cause, Cipher, Replacement};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::{self, Ask, Prepare, Shown, Tell, Verdict};
use quorate_protocol::formats::write::{HashedWrite, Link, Write};
use quorate_protocol::map::GroupId;
use quorate_protocol::record::{Id, Key};
use quorate_protocol::register::{
    Draft, Goal, KeptPromise, Outcome, Parent, Proposer, Steps, To, WriteStep,
};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{Refusal, Request, RequestId};

/// Where the write at the present ballot is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sent {
    Nowhere,
    InOutbox,
    InBatch(RequestId, usize),
}

struct Alone {
    round: Round,
    copies: Copies,
    patience: Patience,
    repeats: Repeats,
    /// Whether some member has refused the present ballot.
    is_refused: bool,
    /// While it pauses between ballots: until when, and what the next must pass.
    pause: Option<(Micros, (Micros, bool))>,
    alarm: Micros,
    /// If it has just left its column, the members that have its prepare from there.
    asked_in_column: SmallVec<[usize; 10]>,
    has_reported_rival: bool,
}

/// What a call needs of the operations that it serves.
pub(super) enum Need {
    Nothing,
    /// An answer to [`Call::offer`].
    Answer,
    Ended(Outcome, Option<KeptPromise>),
    Failed(Cause),
}

pub(super) struct Call {
    id: Id,
    row: RowId,
    pub(super) group: GroupId,
    pub(super) job: JobId,
    pub(super) goal: Goal,
    pub(super) began: Now,
    pub(super) offer: Option<Parent>,
    /// Whether its queue has moved, since that was last asked.
    pub(super) has_advanced: bool,
    /// Whether an offer has been withdrawn, likewise.
    pub(super) is_withdrawn: bool,
    /// Its first prepare's lookup and its number there, while that counts its promises.
    pub(super) column: Option<(RequestId, usize)>,
    /// Whether its prepares may use the members' room for deciding open writes.
    pub(super) is_urgent: bool,
    /// Its ballots must be above this.
    pub(super) above: Ballot,
    /// The least turn to ask for.
    pub(super) turn: Option<Micros>,
    /// Whether its first prepare waits for a ceiling's commit, and so brings no value.
    pub(super) is_uncovered: bool,
    proposer: Proposer,
    steps: Steps,
    first: messages::Round,
    prepare: Option<Prepare>,
    sent: Sent,
    /// The write at the present ballot, while it waits for consent.
    withheld: Option<Arc<HashedWrite>>,
    sent_bytes: usize,
    failure: Option<Cause>,
    /// The group's serial when it last dropped the answers that no longer count.
    serial: u64,
    dissent: Option<Box<Dissent>>,
    alone: Option<Box<Alone>>,
}

impl Call {
    pub(super) fn new(
        cx: &mut Context<impl Cipher>,
        (id, row): (Id, RowId),
        goal: Goal,
        kept: Option<KeptPromise>,
    ) -> Self {
        let (group, key, mut steps) = (cx.group_of(&id), cx.key_of(id), Steps::new());
        Self {
            id,
            row,
            group,
            job: cx.jobs.open_call(row),
            goal,
            began: cx.now,
            offer: None,
            has_advanced: false,
            is_withdrawn: false,
            column: None,
            is_urgent: false,
            above: Ballot::ZERO,
            turn: None,
            is_uncovered: false,
            proposer: Proposer::new(&mut cx.evidence(group), key, goal, kept, &mut steps),
            steps,
            first: cx.round,
            prepare: None,
            sent: Sent::Nowhere,
            withheld: None,
            sent_bytes: 0,
            failure: None,
            serial: cx.group(group).serial,
            dissent: None,
            alone: None,
        }
    }

    /// It takes over from a call whose write was too slow for its turn, and so asks for longer ones.
    pub(super) fn follow(&mut self, cx: &mut Context<impl Cipher>, bytes: usize) {
        let group = self.group;
        self.sent_bytes = bytes;
        self.alone(cx).patience.failed(cx, group, true);
    }

    /// It goes on as if it had made this write, and had been preempted.
    pub(super) fn adopt(&mut self, cx: &mut Context<impl Cipher>, write: Link) {
        self.above = write.header.ballot;
        self.proposer.adopt(write);
        self.alone(cx);
    }

    /// Its first prepare is in a column.
    pub(super) fn join_column(&mut self, cx: &mut Context<impl Cipher>, prepare: Prepare) {
        self.steps.clear();
        self.prepared(cx, prepare);
        if self.goal == Goal::Overwrite {
            self.proposer.expect_watches();
        }
    }

    fn prepared(&mut self, cx: &mut Context<impl Cipher>, prepare: Prepare) {
        self.proposer.prepared(&cx.evidence(self.group), prepare.ballot);
        self.prepare = Some(prepare);
        cx.counters.prepares += 1;
    }

    pub(super) fn join_batch(
        &mut self,
        cx: &mut Context<impl Cipher>,
        request: RequestId,
        index: usize,
    ) {
        self.sent = Sent::InBatch(request, index);
        // A member that has refused its prepare will refuse its write too.
        self.dissent.take_if(|_| self.alone.is_none());
        if self.alone.as_ref().is_some_and(|alone| alone.is_refused) {
            cx.watched.push((request, index));
        }
    }

    pub(super) fn is_queued(&self) -> bool {
        self.alone.is_some() && self.proposer.is_queued()
    }

    pub(super) fn ballot(&self) -> Ballot {
        self.proposer.ballot()
    }

    /// The write that its next step will most likely use.
    pub(super) fn current_write(&self) -> Option<&Arc<HashedWrite>> {
        match self.steps.first() {
            Some(WriteStep::Done(_, kept)) => kept.as_ref().map(KeptPromise::write),
            _ => self.proposer.current_write(),
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.steps.last(), Some(WriteStep::Done(..)))
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.proposer.is_in_doubt()
    }

    pub(super) fn round(&self) -> Option<&Round> {
        self.alone.as_ref().map(|alone| &alone.round)
    }

    /// Whether this differs from the member's last message of its kind.
    pub(super) fn is_news(&mut self, word: &Word) -> bool {
        match (&mut self.alone, &word.said) {
            (Some(alone), Said::Tell(_, tell, _)) => alone.repeats.is_news(word.place, tell),
            _ => true,
        }
    }

    pub(super) fn admit_tell(&mut self, place: usize) -> bool {
        self.alone.as_mut().is_some_and(|alone| alone.round.admit_tell(place))
    }

    fn alone(&mut self, cx: &mut Context<impl Cipher>) -> &mut Alone {
        self.alone.get_or_insert_with(|| {
            let round = Round::new(cx, self.job, self.group);
            let (copies, patience) = (Copies::default(), Patience::new(round.members.len()));
            Box::new(Alone {
                round,
                copies,
                patience,
                repeats: Repeats::default(),
                is_refused: false,
                pause: None,
                alarm: 0,
                asked_in_column: SmallVec::new(),
                has_reported_rival: false,
            })
        })
    }

    /// Drops the answers that no longer count.
    fn sync(&mut self, cx: &mut Context<impl Cipher>) {
        let group = cx.group(self.group);
        let synced = std::mem::replace(&mut self.serial, group.serial);
        if synced != group.serial {
            let stale = (0..group.links.len()).filter(|place| group.links[*place].era > synced);
            stale.for_each(|place| self.forget(place));
            self.alone.iter_mut().for_each(|alone| drop(alone.round.sync(cx)));
        }
    }

    fn forget(&mut self, place: usize) {
        self.proposer.forget(place, &mut self.steps);
        self.dissent.iter_mut().for_each(|it| it.words.retain(|word| word.place != place));
        self.alone.iter_mut().for_each(|alone| alone.copies.answered(place));
    }

    /// If it has its turn, frees all that a member has shown but its promise. Returns whether it did.
    ///
    /// A transaction keeps such a call waiting until its other keys have their turns, and those need the room.
    pub(super) fn lighten(&mut self, place: usize) -> bool {
        if let Some(alone) = self.alone.as_mut().filter(|_| self.offer.is_some()) {
            alone.round.members[place].bytes = 0;
            self.proposer.forget_writes(place);
        }
        self.offer.is_some()
    }

    /// Drops a member's answers for lack of room, as if it had never been asked.
    pub(super) fn discard(&mut self, place: usize) {
        self.forget(place);
        self.alone.iter_mut().for_each(|alone| alone.round.defer(place));
    }

    /// Takes in a promise that came in its column.
    pub(super) fn promised(
        &mut self,
        cx: &mut Context<impl Cipher>,
        place: usize,
        bounds: Bounds,
        shown: Box<Shown>,
    ) {
        let (ballot, verdict, shown) = (self.proposer.ballot(), Verdict::Promised, Some(shown));
        self.hear(cx, place, (bounds, Tell::Verdict { ballot, verdict, tail: ballot, shown }), 0);
    }

    /// Whether this answers something that it has asked, and not an earlier call.
    pub(super) fn has_asked_for(&self, said: &Said) -> bool {
        match said {
            Said::Tell(_, Tell::Verdict { ballot, .. }, _) | Said::Declined(Some(ballot), _) => {
                *ballot == self.proposer.ballot()
            }
            Said::Tell(_, Tell::Shown(round, _), _) => self.alone.is_some() && *round >= self.first,
            Said::Tell(_, Tell::Certified(_) | Tell::Headers(_), _) => self.alone.is_some(),
            Said::Declined(None, _) => self.alone.is_some() && !self.proposer.is_accepting(),
        }
    }

    /// Puts a word [aside](super::dissent) if it may. Otherwise it gives those to [take](Self::take), which end with that.
    pub(super) fn put_aside<C: Cipher>(
        &mut self,
        cx: &mut Context<C>,
        word: Word,
    ) -> Option<impl Iterator<Item = Word> + use<C>> {
        self.sync(cx);
        if let Said::Tell(_, Tell::Verdict { verdict: Verdict::Uncovered, .. }, _) = word.said {
            let session = &mut cx.link(self.group, word.place).session;
            session.iter_mut().for_each(|it| it.ceiling = Ballot::ZERO);
        }
        let dissent = self.alone.is_none().then(|| self.dissent.get_or_insert_default());
        let Some(dissent) = dissent.filter(|it| it.has_room(&word, cx.threshold())) else {
            return Some(self.dissent.take().into_iter().flat_map(|it| it.words).chain([word]));
        };
        dissent.words.push(word);
        if dissent.due.is_none() && matches!(self.sent, Sent::InBatch(..)) {
            let ranking = &cx.group(self.group).ranking;
            let wait = ranking.hedge() + ranking.signal.vote_trip;
            let due = (cx.now.steady + wait).next_multiple_of(MILLISECOND);
            cx.holds.entry(*dissent.due.insert(due)).or_default().push(self.row);
        }
        None
    }

    pub(super) fn take(&mut self, cx: &mut Context<impl Cipher>, Word { place, said }: Word) {
        match said {
            Said::Tell(bounds, tell, bytes) => self.hear(cx, place, (bounds, tell), bytes),
            Said::Declined(_, why) => self.refused(cx, place, why),
        }
    }

    /// Takes what it has put aside, if it has gone on alone anyway or its write is late.
    fn review_dissent(&mut self, cx: &mut Context<impl Cipher>) {
        let is_due = |it: &mut Box<Dissent>| {
            self.column.is_none()
                && (self.alone.is_some() || it.due.is_some_and(|due| due <= cx.now.steady))
        };
        for word in self.dissent.take_if(is_due).into_iter().flat_map(|it| it.words) {
            if self.has_asked_for(&word.said) {
                self.take(cx, word);
            }
        }
    }

    fn hear(
        &mut self,
        cx: &mut Context<impl Cipher>,
        place: usize,
        (bounds, tell): (Bounds, Tell),
        bytes: usize,
    ) {
        self.sync(cx);
        let (is_accepting, faults) = (self.proposer.is_accepting(), cx.faults());
        let alone = self.alone(cx);
        match &tell {
            Tell::Verdict { verdict: Verdict::Busy, .. } => {
                return self.refused(cx, place, Refusal::Unfinished);
            }
            Tell::Verdict { verdict: Verdict::Uncovered, .. } => {
                return self.refused(cx, place, Refusal::Overloaded);
            }
            Tell::Verdict { verdict: Verdict::Preempted, tail, .. } => {
                alone.patience.answered(place, None);
                alone.patience.preempted(cx.counter_of(*tail));
                self.note_refusal(cx);
            }
            Tell::Verdict { shown, .. } if !is_accepting => {
                alone.patience.answered(place, None);
                let saw = |it: &Shown| alone.patience.saw(place, it.top.fingerprint, faults);
                self.has_advanced |= shown.as_deref().is_some_and(saw);
            }
            Tell::Shown(..) => alone.copies.answered(place),
            _ => {}
        }
        let round = &mut self.alone(cx).round;
        round.members[place].asked |= matches!(tell, Tell::Verdict { .. });
        round.heard(place, bytes);
        self.proposer.hear(place, bounds, tell, &mut self.steps);
    }

    fn refused(&mut self, cx: &mut Context<impl Cipher>, place: usize, why: Refusal) {
        let alone = self.alone(cx);
        alone.round.replied(place);
        alone.round.refused(place, why);
        alone.copies.answered(place);
        alone.patience.answered(place, Some(why));
        self.note_refusal(cx);
    }

    fn note_refusal(&mut self, cx: &mut Context<impl Cipher>) {
        if !std::mem::replace(&mut self.alone(cx).is_refused, true)
            && let Sent::InBatch(request, index) = self.sent
        {
            cx.watched.push((request, index));
        }
    }

    pub(super) fn hear_news(&mut self, cx: &mut Context<impl Cipher>, news: News) {
        self.sync(cx);
        match news {
            News::Agreed(..) | News::Left(_) if self.column.take().is_none() => {}
            News::Agreed(top, read, members) => {
                self.proposer.agreed(top, read, members, &mut self.steps)
            }
            News::Left(leaver) => self.leave_column(cx, *leaver),
            News::Voted { place, ballot, tail } => {
                self.proposer.hear_vote(place, ballot, tail);
                if let Some(alone) =
                    self.alone.as_mut().filter(|_| ballot == self.proposer.ballot())
                {
                    alone.patience.answered(place, None);
                }
            }
            News::Withheld { place, ballot } if ballot == self.proposer.ballot() => {
                let (verdict, tail) = (Verdict::Preempted, ballot);
                let refusal = Tell::Verdict { ballot, verdict, tail, shown: None };
                let word = Word { place, said: Said::Tell(Bounds::default(), refusal, 0) };
                let words = self.put_aside(cx, word);
                words.into_iter().flatten().for_each(|word| self.take(cx, word));
            }
            News::Chosen(write, votes) => self.proposer.chosen(write, votes, &mut self.steps),
            News::Withheld { .. } | News::Clocks(_) => {}
            News::Failed(cause) => self.failure = Some(cause),
        }
    }

    fn leave_column(
        &mut self,
        cx: &mut Context<impl Cipher>,
        Leaver { answers, asked, source, .. }: Leaver,
    ) {
        let (id, needs_value) = (self.id, self.is_uncovered && self.goal == Goal::Update);
        let Alone { round, copies, asked_in_column, .. } = self.alone(cx);
        *asked_in_column = asked;
        if needs_value && answers.iter().all(|(.., shown)| shown.body.is_none()) {
            let read = Ask::Read { round: cx.next_round(), wants_value: true };
            copies.send(cx, round, (id, read), To::AnyOf(source.into_iter().collect()));
            // If the column has not counted its promise, it must still be sent the prepare.
            source.into_iter().for_each(|place| round.members[place].asked = false);
        } else {
            source.into_iter().for_each(|place| copies.was_source(place));
        }
        answers
            .into_iter()
            .for_each(|(place, bounds, shown)| self.promised(cx, place, bounds, shown));
    }

    /// The write that would answer the offer with this draft.
    pub(super) fn unhashed(&self, draft: Draft) -> (Key, Write) {
        self.proposer.unhashed(draft)
    }

    /// Answers the offer with a new write.
    pub(super) fn write(
        &mut self,
        cx: &mut Context<impl Cipher>,
        (write, Replacement { flags, purpose, .. }): (HashedWrite, &Replacement),
        needs_consent: bool,
    ) {
        self.offer = None;
        self.proposer.write_hashed(
            &cx.evidence(self.group),
            (write, *flags),
            *purpose,
            &mut self.steps,
        );
        if let (Some(WriteStep::Propose(write)), true) = (self.steps.last(), needs_consent) {
            self.withheld = Some(write.clone());
        }
        self.take_steps(cx);
    }

    pub(super) fn withheld(&self) -> Option<&Link> {
        self.withheld.as_deref().map(HashedWrite::link)
    }

    /// Sends the write that it has withheld.
    pub(super) fn release(&mut self) {
        self.steps.extend(self.withheld.take().map(WriteStep::Propose));
    }

    /// Answers the offer with an identity write.
    pub(super) fn repeat(&mut self, cx: &mut Context<impl Cipher>) {
        self.offer = None;
        self.proposer.repeat(&cx.evidence(self.group), &mut self.steps);
    }

    /// Ends it, and gives up any turn that it has.
    pub(super) fn end(&mut self, cx: &mut Context<impl Cipher>) {
        match self.withheld.take() {
            Some(_) => self.proposer.retract(&mut self.steps),
            None => self.proposer.leave(&mut self.steps),
        }
        if let Some(tail) = Some(self.proposer.tail()).filter(|tail| *tail > self.proposer.ballot())
        {
            cx.fall_in_behind(tail);
        }
        for step in self.steps.drain(..) {
            if let WriteStep::Send(_, leave @ Ask::Leave(_)) = step {
                cx.send_to_all(self.group, &Request::Ask(self.id, leave));
            }
        }
        if self.sent == Sent::InOutbox || self.alone.is_some() {
            self.give_up_write(cx);
        }
        self.alone.iter().for_each(|alone| _ = cx.alarms.remove(&(alone.alarm, self.row)));
        cx.jobs.close_call(self.job);
    }

    fn give_up_write(&mut self, cx: &mut Context<impl Cipher>) {
        match std::mem::replace(&mut self.sent, Sent::Nowhere) {
            Sent::Nowhere => {}
            Sent::InOutbox => cx.outbox.withdraw(self.group, self.job),
            Sent::InBatch(request, index) => cx.given_up.push((request, index)),
        }
    }

    /// Drops every answer and prepares again, for a new map or era. One that has left its answers to its column or its
    /// batch need not, if it `may_keep_ballot`.
    pub(super) fn restart(&mut self, cx: &mut Context<impl Cipher>, may_keep_ballot: bool) {
        let is_shared = self.column.is_some() || self.proposer.is_accepting();
        if may_keep_ballot && is_shared && self.alone.is_none() {
            return self.dissent = None;
        }
        self.give_up_write(cx);
        // Its proposer has asked for a ballot, and will not ask again.
        if self.alone.as_ref().is_some_and(|alone| alone.pause.is_some()) {
            self.steps.push(WriteStep::Prepare { above: Ballot::ZERO, passes_ceiling: false });
        }
        (self.group, self.column) = (cx.group_of(&self.id), None);
        (self.dissent, self.alone) = (None, None);
        self.serial = cx.group(self.group).serial;
        self.proposer.change_epoch(&mut self.steps);
    }

    /// Takes the steps that what it has heard, or the time, allows. `deadline` is its operations' earliest.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context<impl Cipher>,
        deadline: impl FnOnce(&Jobs) -> Micros,
    ) -> Need {
        self.sync(cx);
        self.review_dissent(cx);
        if self.alone.is_some() && self.column.is_none() {
            cx.counters.reviews += 1;
            self.proposer.act(&mut cx.evidence(self.group), &mut self.steps);
        }
        let mut ended = self.take_steps(cx);
        if ended.is_none() && self.alone.is_some() && self.column.is_none() && self.offer.is_none()
        {
            let deadline = deadline(&cx.jobs);
            self.failure = self.run_timers(cx, deadline).err().or(self.failure.take());
            ended = self.take_steps(cx);
            self.set_alarm(cx, deadline);
        }
        match (ended, self.failure.take()) {
            (Some((outcome, kept)), _) => Need::Ended(outcome, kept),
            (None, Some(cause)) => Need::Failed(cause),
            _ if self.offer.is_some() => Need::Answer,
            _ => Need::Nothing,
        }
    }

    fn take_steps(
        &mut self,
        cx: &mut Context<impl Cipher>,
    ) -> Option<(Outcome, Option<KeptPromise>)> {
        let (id, mut ended) = (self.id, None);
        if self.steps.is_empty() {
            return None;
        }
        let is_over = self.has_ended();
        for step in std::mem::take(&mut self.steps) {
            match step {
                WriteStep::Send(_, leave @ Ask::Leave(_)) => {
                    cx.send_to_all(self.group, &Request::Ask(id, leave))
                }
                WriteStep::Done(outcome, kept) => ended = Some((outcome, kept)),
                _ if is_over => {}
                WriteStep::Send(to, ask) => {
                    let Alone { round, copies, patience, .. } = self.alone(cx);
                    copies.send(cx, round, (id, ask), to);
                    if matches!(ask, Ask::Read { .. } | Ask::Headers { .. }) {
                        patience.followed_up();
                    }
                }
                WriteStep::Prepare { above, passes_ceiling } => {
                    self.back_off(cx, above, passes_ceiling)
                }
                WriteStep::Remind(to) => self.remind(cx, &to),
                WriteStep::Offer(parent) => self.offer = Some(parent),
                WriteStep::Withdraw => {
                    (self.offer, self.is_withdrawn) = (None, true);
                    self.alone(cx);
                    self.review_dissent(cx);
                }
                WriteStep::Propose(_) if self.withheld.is_some() => {}
                WriteStep::Propose(write) => {
                    self.give_up_write(cx);
                    self.alone.iter_mut().for_each(|alone| alone.patience.asked());
                    (self.sent, self.sent_bytes) =
                        (Sent::InOutbox, self.sent_bytes.max(write.ciphertext().len()));
                    cx.post(self.group, self.job, write);
                }
            }
        }
        ended
    }

    fn back_off(&mut self, cx: &mut Context<impl Cipher>, above: Ballot, passes_ceiling: bool) {
        let (group, had_signed, last) =
            (self.group, self.sent != Sent::Nowhere, self.proposer.ballot());
        self.give_up_write(cx);
        (self.prepare, self.withheld) = (None, None);
        let next = (if above > last { cx.counter_of(above) } else { 0 }, passes_ceiling);
        let alone = self.alone(cx);
        match if last == Ballot::ZERO { 0 } else { alone.patience.failed(cx, group, had_signed) } {
            0 => self.prepare_alone(cx, next),
            pause => alone.pause = Some((cx.now.steady + pause, next)),
        }
    }

    fn prepare_alone(&mut self, cx: &mut Context<impl Cipher>, next: (Micros, bool)) {
        let Self { group, sent_bytes, is_urgent, above, turn, .. } = *self;
        let (refused, alone) = (self.ballot().counter, self.alone(cx));
        let above = alone.patience.next_above(cx, group, next, refused).max(cx.counter_of(above));
        let least = turn.unwrap_or(0).try_into().unwrap_or(u32::MAX);
        let turn = alone.patience.turn(cx, group, sent_bytes).max(least);
        alone.patience.asked();
        alone.is_refused = false;
        alone.round.members.iter_mut().for_each(|it| (it.asked, it.outstanding) = (false, 0));
        match cx.check_has_key().and_then(|()| cx.ballot(above).ok_or(Cause::VersionExhausted)) {
            Ok(ballot) => self.prepared(cx, Prepare { ballot, turn, is_urgent }),
            Err(cause) => self.failure = Some(cause),
        }
        self.recruit(cx);
    }

    /// The prepare for which it waits, if any.
    fn awaited_prepare(&self) -> Option<Request> {
        let prepare =
            self.prepare.filter(|_| self.offer.is_none() && !self.proposer.is_accepting());
        let is_urgent = self.is_urgent;
        prepare.map(|prepare| Request::Ask(self.id, Ask::Prepare(Prepare { is_urgent, ..prepare })))
    }

    /// Sends the prepare to the members that have yet to be asked.
    fn recruit(&mut self, cx: &mut Context<impl Cipher>) {
        let Some(prepare) = self.awaited_prepare() else { return };
        let round = &mut self.alone(cx).round;
        round.recruits(cx).into_iter().for_each(|place| round.ask(cx, place, prepare.clone()));
    }

    fn remind(&mut self, cx: &mut Context<impl Cipher>, to: &To) {
        for (place, member) in self.alone(cx).round.members.iter_mut().enumerate() {
            member.asked &=
                !(*to == To::Member(place) || *to == To::All && member.outstanding == 0);
        }
        self.recruit(cx);
    }

    fn retry_at(&mut self, cx: &mut Context<impl Cipher>, deadline: Micros) -> Option<Micros> {
        let alone = self.alone.as_mut().filter(|alone| alone.pause.is_none())?;
        let awaited = match self.proposer.is_accepting() {
            true => (alone.is_refused && self.sent != Sent::InOutbox).then_some(Awaited::Votes)?,
            false if self.proposer.is_queued() => Awaited::Turn,
            false => Awaited::Promises,
        };
        alone.patience.retry_at(cx, self.group, awaited, deadline)
    }

    fn run_timers(&mut self, cx: &mut Context<impl Cipher>, deadline: Micros) -> Result<(), Cause> {
        let (now, is_in_doubt) = (cx.now.steady, self.is_in_doubt());
        if let Some((_, next)) = self.alone(cx).pause.take_if(|(until, _)| *until <= now) {
            self.prepare_alone(cx, next);
        }
        let is_behind_rivals =
            self.proposer.is_queued() && self.proposer.tail() > self.proposer.ballot();
        let Alone { round, patience, asked_in_column, .. } = self.alone(cx);
        // Those will most likely queue it too, and say so. A crowd is better off without the reminders.
        for place in std::mem::take(asked_in_column) {
            let member = &mut round.members[place];
            member.asked |= is_behind_rivals && member.is_free();
        }
        patience.check_room(cx, round.group, is_in_doubt)?;
        if round.wake <= now {
            round.time_out(cx, is_in_doubt).map_or(Ok(()), Err)?;
        }
        self.recruit(cx);
        if self.retry_at(cx, deadline).is_some_and(|due| due <= now) {
            let Alone { round, copies, patience, .. } = self.alone(cx);
            if copies.is_arriving(cx, round) {
                patience.followed_up();
            } else {
                patience.retried();
                self.proposer.retry(&mut cx.evidence(self.group), &mut self.steps);
            }
        }
        Ok(())
    }

    fn set_alarm(&mut self, cx: &mut Context<impl Cipher>, deadline: Micros) {
        let (id, row, retry) = (self.id, self.row, self.retry_at(cx, deadline));
        let is_queued = self.proposer.is_queued();
        let alone = self.alone(cx);
        if is_queued && !std::mem::replace(&mut alone.has_reported_rival, true) {
            cx.links.outputs.push(crate::client::Output::Rival(id));
        }
        // A waiter has nothing to do before its next reminder.
        let wake = retry.filter(|_| is_queued).unwrap_or(alone.round.wake);
        let due = retry.into_iter().chain(alone.pause.map(|it| it.0)).fold(wake, Micros::min);
        cx.alarms.remove(&(std::mem::replace(&mut alone.alarm, due), row));
        cx.alarms.insert((due, row));
    }
}
