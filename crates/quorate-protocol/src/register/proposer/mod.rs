//! The one path of every write: prepare a ballot, take a current parent, and collect 2f+1 votes.
//!
//! A put, a delete, a swap, an update and a settle differ only in what their caller makes of the parent.

mod api;
mod recovery;

use std::sync::Arc;

pub use api::*;
use recovery::{Descent, Found, Recovery};

use super::known::{Candidate, Known, holders};
use super::promises::Promises;
use super::{Choice, Context, Read, Saved, To};
use crate::formats::ballot::{Ballot, Form, Rank};
use crate::formats::bounds::Bounds;
use crate::formats::messages::{Ask, Round, Shown, Tell, Verdict};
use crate::formats::write::{Flags, HashedWrite, Header, Link, Trail, Write};
use crate::record::{Fingerprint, Key};
use crate::rules::lineage::{Own, trail_after};

/// How often a waiting put asks for bounds under which it could be absorbed.
const MOST_REMINDERS: usize = 3;

/// What the next write builds on.
#[derive(Debug)]
struct Base {
    /// Absent under a kept promise, and for an overwrite that found no parent.
    candidate: Option<Candidate>,
    trail: Trail,
    write: Option<Arc<HashedWrite>>,
    /// Present while it rests on a column, and not on the call's own tally.
    column: Option<Witnesses>,
}

#[derive(Debug)]
enum Phase {
    /// It waits for its driver to give it a ballot.
    Starting,
    Preparing,
    /// It waits for its caller.
    Offered(Base),
    /// If the write is the identity of one that descends from the call's own, this says how.
    Accepting(Arc<HashedWrite>, Option<Found>),
    Ended,
}

/// What it has asked for under the present ballot, so that it asks once.
#[derive(Debug, Default)]
struct Asked {
    headers: bool,
    value: Option<Fingerprint>,
    /// How often it has asked for lower bounds, and who has queued it since.
    bounds: usize,
    queued_by: Vec<usize>,
    /// Whether its prepare stands for its first watch.
    watch: bool,
}

/// One call that may write a key.
#[derive(Debug)]
pub struct Proposer {
    goal: Goal,
    phase: Phase,
    /// Answers to earlier reads belong to earlier calls.
    first: Round,
    known: Known,
    promises: Promises,
    /// It has prepared the present ballot and signed nothing with it, so it may release its promises.
    may_release: bool,
    asked: Asked,
    /// The ballot that its standing watch names.
    watching: Option<Ballot>,
    /// The highest certified write from which it has learned all that it can.
    examined: Option<Rank>,
    recovery: Recovery,
    /// How many ballots have failed.
    failures: usize,
}

impl Proposer {
    /// Begins a call. With a kept promise it offers that write as the parent at once.
    pub fn new(
        cx: &mut impl Context,
        key: Key,
        goal: Goal,
        kept: Option<KeptPromise>,
        out: &mut Steps,
    ) -> Self {
        let mut call = Self {
            goal,
            phase: Phase::Starting,
            first: cx.next_round(),
            known: Known::new(key),
            promises: Promises::new(cx.faults(), Ballot::ZERO),
            may_release: false,
            asked: Asked::default(),
            watching: None,
            examined: None,
            recovery: Recovery::new(cx),
            failures: 0,
        };
        let next = |ballot: Ballot| ballot.next_step().filter(|it| !it.is_prepared());
        match kept.and_then(|KeptPromise(write)| Some((next(write.header().ballot)?, write))) {
            Some((ballot, write)) => {
                assert_eq!(*write.key(), key, "a promise is kept for one key");
                call.promises = Promises::new(cx.faults(), ballot);
                let trail = trail_after(write.rank().fingerprint, None);
                call.offer(Base { candidate: None, trail, write: Some(write), column: None }, out);
            }
            None => out.push(WriteStep::Prepare { above: Ballot::ZERO, passes_ceiling: false }),
        }
        call
    }

    /// Has a call that has yet to prepare take another client's write for its own, and so learn whether that has
    /// taken effect, or make sure that it never will.
    pub fn adopt(&mut self, write: Link) {
        assert!(matches!(self.phase, Phase::Starting) && self.goal == Goal::Update);
        let fingerprint = write.rank(self.known.key()).fingerprint;
        self.recovery.add(Own::Adopted((fingerprint, write).into()));
    }

    /// The present ballot.
    pub fn ballot(&self) -> Ballot {
        self.promises.ballot()
    }

    /// The highest ballot that an honest member is known to have been asked for.
    pub fn tail(&self) -> Ballot {
        self.promises.believed_tail()
    }

    /// Whether it waits in the queue of an honest member.
    pub fn is_queued(&self) -> bool {
        matches!(self.phase, Phase::Preparing) && self.promises.is_queued()
    }

    /// Whether it has signed a write at the present ballot, and waits for votes.
    pub fn is_accepting(&self) -> bool {
        matches!(self.phase, Phase::Accepting(..))
    }

    /// The write that it has offered as the parent, or has proposed.
    #[inline]
    pub fn current_write(&self) -> Option<&Arc<HashedWrite>> {
        match &self.phase {
            Phase::Offered(base) => base.write.as_ref(),
            Phase::Accepting(write, _) => Some(write),
            _ => None,
        }
    }

    /// Whether a write of [`Purpose::Effect`] that it has made may take effect.
    pub fn is_in_doubt(&self) -> bool {
        self.recovery.is_in_doubt()
    }

    /// Takes the place of the promises of 2f+1 members that all hold one top as accepted or final. That
    /// makes it current and decided. `read` has its write, unless the call needs none.
    ///
    /// None of those promises may have been handed back. If any of the `witnesses` recalls one or is
    /// forgotten, the offer is withdrawn, and the driver must send the prepare again.
    pub fn agreed(
        &mut self,
        top: Fingerprint,
        read: Read<Arc<HashedWrite>>,
        witnesses: Witnesses,
        out: &mut Steps,
    ) {
        assert!(
            matches!(self.phase, Phase::Preparing) && !self.is_in_doubt(),
            "it is a first prepare"
        );
        let Read { write, watermark, missing_under } = read;
        let rank = Rank { ballot: Ballot::ZERO, fingerprint: top };
        let (candidate, trail) =
            (Some(Candidate { rank, is_decided: true }), trail_after(top, None));
        self.phase = Phase::Offered(Base {
            candidate,
            trail,
            write: write.clone(),
            column: Some(witnesses),
        });
        let (ballot, is_decided, is_settled) = (self.ballot(), true, true);
        let parent = Parent { ballot, write, is_decided, is_settled, watermark, missing_under };
        out.push(WriteStep::Offer(parent));
    }

    /// Answers [`WriteStep::Prepare`].
    pub fn prepared(&mut self, cx: &impl Context, ballot: Ballot) {
        assert!(matches!(self.phase, Phase::Starting), "it asked for a ballot");
        assert!(ballot > self.ballot() && ballot.is_prepared(), "a call's ballots rise");
        (self.promises, self.asked) = (Promises::new(cx.faults(), ballot), Asked::default());
        (self.phase, self.may_release) = (Phase::Preparing, true);
    }

    /// The members that queue its present prepare begin a watch unasked.
    pub fn expect_watches(&mut self) {
        self.asked.watch = true;
    }

    /// Takes in what a member says, with its bounds at that time.
    pub fn hear(&mut self, member: usize, bounds: Bounds, tell: Tell, out: &mut Steps) {
        match tell {
            Tell::Shown(round, shown) if round >= self.first => {
                let answer = self.known.shown(member, bounds, *shown);
                self.promises.refine(answer);
                self.recovery.hear_of_read(round, answer);
            }
            Tell::Verdict { ballot, verdict, tail, shown } if ballot == self.ballot() => {
                self.promises.note(member, Some(verdict), tail);
                if self.may_release {
                    self.hear_of_prepare(member, bounds, verdict, shown, out);
                }
            }
            Tell::Certified(certified) => self.known.certified(member, &certified),
            Tell::Headers(links) => self.known.headers(member, links),
            _ => {}
        }
    }

    fn hear_of_prepare(
        &mut self,
        member: usize,
        bounds: Bounds,
        verdict: Verdict,
        shown: Option<Box<Shown>>,
        out: &mut Steps,
    ) {
        let answer = shown.map(|shown| self.known.shown(member, bounds, *shown));
        if let Some(mut answer) = answer {
            // A promise shows only that the member's earlier ones are below this ballot.
            if verdict != Verdict::Queued {
                answer.top.ballot = self.ballot();
            }
            self.recovery.hear_of_prepare(answer);
        }
        match verdict {
            Verdict::Promised => answer.into_iter().for_each(|it| self.promises.promised(it)),
            Verdict::Recalled(recall) => {
                self.promises.release(member);
                self.review_offer(member, out);
                out.push(WriteStep::Send(To::Member(member), Ask::HandBack(recall)));
            }
            Verdict::Queued if !self.asked.queued_by.contains(&member) => {
                self.asked.queued_by.push(member)
            }
            Verdict::Lapsed if !self.promises.has_promised(member) => {
                out.push(WriteStep::Remind(To::Member(member)))
            }
            _ => {}
        }
    }

    /// A member has voted for the write at `ballot`. `tail` is the key's, if a rival waits there.
    pub fn hear_vote(&mut self, member: usize, ballot: Ballot, tail: Option<Ballot>) {
        if ballot == self.ballot() {
            self.promises.note(member, None, tail.unwrap_or(ballot));
        }
    }

    /// One of the call's writes has these 2f+1 verified votes.
    pub fn chosen(&mut self, write: Fingerprint, votes: Choice, out: &mut Steps) {
        let certify = |write: &Arc<HashedWrite>| Saved::new(write.clone(), votes);
        let latest = match &self.phase {
            Phase::Accepting(latest, found) if latest.rank().fingerprint == write => {
                Some((latest, found))
            }
            _ => None,
        };
        let outcome = match (self.recovery.own(write), latest) {
            (Some((found, own)), _) => found.saved(certify(own)),
            (None, Some((latest, Some(found)))) => found.clone().saved(certify(latest)),
            (None, Some((latest, None))) => Outcome::Settled(certify(latest)),
            (None, None) => return,
        };
        let is_uncontended = self.promises.believed_tail() <= self.ballot();
        let kept = latest.filter(|_| is_uncontended).map(|(latest, _)| KeptPromise(latest.clone()));
        self.end(outcome, kept, out);
    }

    /// Frees the writes that a member has shown. An offer needs none of them, and it can ask for them again.
    pub fn forget_writes(&mut self, member: usize) {
        self.known.forget(member);
    }

    /// Drops a member's answers.
    pub fn forget(&mut self, member: usize, out: &mut Steps) {
        self.known.forget(member);
        self.promises.forget(member);
        self.recovery.forget(member);
        self.review_offer(member, out);
    }

    /// The key has other voters now, so it drops all answers and prepares again.
    pub fn change_epoch(&mut self, out: &mut Steps) {
        self.recovery.forget_all();
        self.watching = None;
        if !matches!(self.phase, Phase::Starting | Phase::Ended) {
            self.prepare_again(false, out);
        }
    }

    /// Takes the next steps, if what it has heard allows any.
    pub fn act(&mut self, cx: &mut impl Context, out: &mut Steps) {
        if let Some(outcome) = self.absorbed(cx) {
            return self.end(outcome, None, out);
        }
        let has_parent = matches!(self.phase, Phase::Preparing) && self.take_parent(cx, out);
        if has_parent || matches!(self.phase, Phase::Offered(_) | Phase::Ended) {
            return;
        }
        if let Some(outcome) = self.examine_certified(cx, out) {
            return self.end(outcome, None, out);
        }
        let is_stuck = matches!(self.phase, Phase::Preparing) && self.promises.is_deadlocked();
        if !matches!(self.phase, Phase::Starting) && (is_stuck || self.promises.is_lost()) {
            self.prepare_again(is_stuck, out);
        }
        self.lower_bounds(cx, out);
        let had_watch = self.watching.is_some();
        self.watch(out);
        // The answer to a watch that was not asked for may have come already.
        if !had_watch && self.watching.is_some() && !self.is_in_doubt() {
            self.examine_certified(cx, out);
            self.watch(out);
        }
    }

    /// The last step has taken too long.
    pub fn retry(&mut self, cx: &mut impl Context, out: &mut Steps) {
        self.watching = None;
        match &self.phase {
            Phase::Preparing => self.retry_prepare(cx, out),
            Phase::Accepting(..) if self.promises.is_doubted() => self.prepare_again(true, out),
            Phase::Accepting(write, _) => out.push(WriteStep::Propose(write.clone())),
            Phase::Starting | Phase::Offered(_) | Phase::Ended => {}
        }
    }

    /// Answers an offer with a new write.
    ///
    /// # Panics
    /// If no offer stands.
    pub fn write(&mut self, cx: &impl Context, draft: Draft, purpose: Purpose, out: &mut Steps) {
        let (flags, (key, write)) = (draft.flags, self.unhashed(draft));
        self.write_hashed(cx, (HashedWrite::new(key, write), flags), purpose, out);
    }

    /// The first half of that, for a driver that hashes many calls' writes together.
    pub fn unhashed(&self, Draft { ciphertext, discard, .. }: Draft) -> (Key, Write) {
        let Phase::Offered(Base { trail, .. }) = &self.phase else {
            panic!("a write answers an offer")
        };
        let header =
            Header { ballot: self.ballot(), discard, trail: trail.clone(), ..Header::default() };
        (*self.known.key(), Write { header, ciphertext })
    }

    /// The second half.
    pub fn write_hashed(
        &mut self,
        cx: &impl Context,
        (write, flags): (HashedWrite, Flags),
        purpose: Purpose,
        out: &mut Steps,
    ) {
        let may_be_blind = (self.goal, purpose) == (Goal::Overwrite, Purpose::Effect);
        assert!(may_be_blind || !flags.is_blind, "only a caller's overwrite may absorb another");
        let (offer, header) = (self.take_offer(), write.header());
        let is_own = (write.key(), header.ballot) == (self.known.key(), self.ballot());
        assert!(is_own && header.trail == offer.trail, "it was made for this offer");
        let write = Arc::new(write.with_flags(flags, cx));
        if purpose == Purpose::Effect {
            self.recovery.add(Own::Made(write.clone()));
        }
        self.propose(write, None, out);
    }

    /// Answers an offer with the parent's identity write, as housekeeping.
    ///
    /// # Panics
    /// If no offer stands, or it had no write.
    pub fn repeat(&mut self, cx: &impl Context, out: &mut Steps) {
        let Base { trail, write, .. } = self.take_offer();
        let parent = write.expect("an absent key is repeated by a tombstone");
        self.propose(parent.identity(self.ballot(), trail, cx).into(), None, out);
    }

    /// Ends the call without another write. After a settled offer the outcome is "not applied".
    pub fn leave(&mut self, out: &mut Steps) {
        let outcome =
            if self.recovery.is_in_doubt() { Outcome::Unknown } else { Outcome::NotApplied };
        self.end(outcome, None, out);
    }

    /// Ends a call whose last write has been shown to no member, and never will be.
    pub fn retract(&mut self, out: &mut Steps) {
        self.may_release |= self.is_accepting() && self.ballot().is_prepared();
        self.leave(out);
    }

    fn take_offer(&mut self) -> Base {
        let Phase::Offered(base) = std::mem::replace(&mut self.phase, Phase::Ended) else {
            panic!("a write answers an offer");
        };
        base
    }

    fn propose(&mut self, write: Arc<HashedWrite>, found: Option<Found>, out: &mut Steps) {
        (self.phase, self.may_release) = (Phase::Accepting(write.clone(), found), false);
        out.push(WriteStep::Propose(write));
    }

    fn offer(&mut self, base: Base, out: &mut Steps) {
        let is_found_decided = base.candidate.is_some_and(|it| it.is_decided);
        let watermark = |it: Candidate| self.promises.tally().watermark_of(it.rank.fingerprint);
        out.push(WriteStep::Offer(Parent {
            ballot: self.ballot(),
            write: base.write.clone(),
            is_decided: is_found_decided || !self.ballot().is_prepared(),
            is_settled: is_found_decided && !self.recovery.is_in_doubt(),
            watermark: base.candidate.map(watermark).unwrap_or_default(),
            missing_under: base
                .candidate
                .and_then(|it| self.promises.tally().missing_under(it.rank)),
        }));
        self.phase = Phase::Offered(base);
    }

    /// Withdraws an offer that the promises no longer bear out without this member's.
    fn review_offer(&mut self, member: usize, out: &mut Steps) {
        let (Phase::Offered(base), true) = (&mut self.phase, self.may_release) else { return };
        base.column.take_if(|witnesses| witnesses.include(member));
        if base.column.is_some() {
            return;
        }
        let tally = self.promises.tally();
        if !base.candidate.map_or(tally.has_quorum(|_| true), |it| tally.is_current(it.rank)) {
            self.phase = Phase::Preparing;
            out.push(WriteStep::Withdraw);
        }
    }

    /// A current candidate below the ballot, and a decided one if there is one.
    fn parent(&mut self, cx: &mut impl Context) -> Option<Candidate> {
        let (tally, ballot) = (self.promises.tally(), self.ballot());
        let is_below = |rank: &Rank| rank.ballot < ballot;
        let decided = (!cx.is_overridden()).then(|| self.known.decided(cx, tally, is_below));
        decided.flatten().or_else(|| self.known.highest(cx, tally, is_below))
    }

    /// Returns whether the promises give a parent, even if it must still fetch or trace that.
    fn take_parent(&mut self, cx: &mut impl Context, out: &mut Steps) -> bool {
        if !self.promises.tally().has_quorum(|_| true) {
            return false;
        } else if self.recovery.telling_ballot() >= Some(self.ballot()) {
            // It has adopted a write of an era that it does not know, and can't shut that out.
            self.end(Outcome::Unknown, None, out);
            return true;
        }
        let parent = self.parent(cx);
        let has_trail = |it: Rank| it.is_absent() || self.known.link(&it.fingerprint).is_some();
        let Some(parent) = parent.filter(|it| it.is_decided || has_trail(it.rank)) else {
            if !std::mem::replace(&mut self.asked.headers, true) {
                out.push(WriteStep::Send(
                    To::All,
                    Ask::Read { round: cx.next_round(), wants_value: false },
                ));
            }
            return false;
        };
        let top = parent.rank.fingerprint;
        let found = match self.recovery.trace(cx, &self.known, top, out) {
            Descent::Pending => return true,
            Descent::Includes(found) => Some(found),
            Descent::Excludes => None,
        };
        match (&found, parent.is_decided) {
            (Some(found), _) if let Some(certificate) = self.known.certificate(cx, top) => {
                self.end(found.clone().saved(certificate.into()), None, out);
                return true;
            }
            (None, true) => self.recovery.excluded_by(parent.rank.ballot),
            _ => {}
        }
        let needs_value =
            self.is_in_doubt() || self.goal == Goal::Update || self.may_be_intent(cx, top);
        let write = self.known.value(top).or(self.recovery.own(top).map(|(_, own)| &**own));
        let write = write.filter(|_| needs_value).cloned().map(Arc::new);
        if needs_value && write.is_none() && !parent.rank.is_absent() {
            self.fetch(cx, top, out);
            return true;
        }
        let further =
            self.known.link(&top).filter(|_| !parent.is_decided).map(|it| &it.header.trail);
        let trail = trail_after(top, further);
        match found.zip(write.as_ref()) {
            // The call has taken effect if this parent does, and its identity write gives the certificate.
            Some((mut found, write)) => {
                found.links.insert(0, write.link().clone());
                self.propose(write.identity(self.ballot(), trail, cx).into(), Some(found), out);
            }
            None => self.offer(Base { candidate: Some(parent), trail, write, column: None }, out),
        }
        true
    }

    fn may_be_intent(&self, cx: &impl Context, top: Fingerprint) -> bool {
        let is_record =
            self.known.link(&top).is_some_and(|it| it.header.ballot.form == Form::Record);
        !is_record && Flags::of(top, cx).is_intent
    }

    fn fetch(&mut self, cx: &mut impl Context, top: Fingerprint, out: &mut Steps) {
        if self.asked.value.replace(top) != Some(top) {
            let holders = holders(self.promises.tally(), top);
            let to = if holders.is_empty() { To::All } else { To::AnyOf(holders) };
            out.push(WriteStep::Send(to, Ask::Read { round: cx.next_round(), wants_value: true }));
        }
    }

    fn retry_prepare(&mut self, cx: &mut impl Context, out: &mut Steps) {
        let has_quorum = self.promises.tally().has_quorum(|_| true);
        let parent = has_quorum.then(|| self.parent(cx)).flatten().map(|it| it.rank.fingerprint);
        if let Some(top) = parent
            && self.recovery.has_traced(top)
            && matches!(self.recovery.trace(cx, &self.known, top, out), Descent::Pending)
        {
            return self.end(Outcome::Unknown, None, out);
        }
        self.recovery.retry_trace(cx, out);
        let shown = self.promises.tally().fingerprints();
        let needs_no_parent = self.goal == Goal::Overwrite
            && !self.recovery.is_in_doubt()
            && !shown.into_iter().any(|top| self.may_be_intent(cx, top));
        if has_quorum && parent.is_none() && needs_no_parent {
            // So any key can be overwritten, whatever its members hold.
            return self.offer(
                Base { candidate: None, trail: Trail::default(), write: None, column: None },
                out,
            );
        }
        if self.promises.is_doubted() && !self.promises.is_queued() {
            return self.prepare_again(true, out);
        }
        // Even a member that has promised may since have been passed, and have lost the parent's value.
        out.push(WriteStep::Remind(To::All));
        if has_quorum {
            let wants_value = self.asked.value.is_some();
            out.push(WriteStep::Send(To::All, Ask::Read { round: cx.next_round(), wants_value }));
        }
    }

    fn prepare_again(&mut self, is_stuck: bool, out: &mut Steps) {
        self.release(out);
        if matches!(std::mem::replace(&mut self.phase, Phase::Starting), Phase::Offered(_)) {
            out.push(WriteStep::Withdraw);
        }
        self.failures += 1;
        let above = self.promises.believed_tail().max(self.ballot());
        // A restarted member refuses everything below its ceiling, and it alone says so.
        out.push(WriteStep::Prepare { above, passes_ceiling: is_stuck || self.failures > 1 });
    }

    /// The outcome of an overwrite that a certified write absorbs.
    fn absorbed(&mut self, cx: &mut impl Context) -> Option<Outcome> {
        if self.goal != Goal::Overwrite || matches!(self.phase, Phase::Ended) {
            return None;
        }
        let mut claimed = self.known.claimed_certified();
        claimed.retain(|rank| {
            rank.ballot.form == Form::Write
                && self.recovery.is_absorbed_by(*rank, Flags::of(rank.fingerprint, cx))
        });
        claimed
            .into_iter()
            .find_map(|it| self.known.certificate(cx, it.fingerprint))
            .map(|it| Outcome::Absorbed(it.into()))
    }

    /// Learns what certified writes say of the call's own, so that it need not wait for its turn.
    fn examine_certified(&mut self, cx: &mut impl Context, out: &mut Steps) -> Option<Outcome> {
        for rank in self.known.claimed_certified() {
            let is_telling =
                self.recovery.telling_ballot().is_some_and(|least| least <= rank.ballot);
            let is_awaited = self.watching.is_some_and(|least| least <= rank.ballot);
            if Some(rank) <= self.examined || !is_telling && !is_awaited {
                continue;
            }
            let Some(certificate) = self.known.certificate(cx, rank.fingerprint) else { continue };
            match self.recovery.trace(cx, &self.known, rank.fingerprint, out) {
                Descent::Includes(found) => return Some(found.saved(certificate.into())),
                Descent::Excludes => self.recovery.excluded_by(rank.ballot),
                Descent::Pending => return None,
            }
            (self.examined, self.watching) = (Some(rank), None);
        }
        None
    }

    /// A put that came while a higher ballot had the turn can't be absorbed before its own. That turn is
    /// being recalled, so it asks again.
    fn lower_bounds(&mut self, cx: &impl Context, out: &mut Steps) {
        let is_put = self.goal == Goal::Overwrite && !self.is_in_doubt() && self.is_queued();
        let Some(least) = is_put.then(|| self.recovery.absorbing_ballot()).flatten() else {
            return;
        };
        if least < self.ballot() {
            self.watching.take_if(|watched| *watched >= self.promises.ballot());
        } else if self.asked.bounds < MOST_REMINDERS
            && cx.faults().is_quorum(self.asked.queued_by.clone())
        {
            (self.asked.bounds, self.asked.queued_by) = (self.asked.bounds + 1, Vec::new());
            out.push(WriteStep::Remind(To::All));
        }
    }

    /// Asks for the next certified write, if the call is held up and such a write could end it.
    fn watch(&mut self, out: &mut Steps) {
        let is_held_up = self.failures > 0 || self.is_queued();
        if self.watching.is_none() && is_held_up && !matches!(self.phase, Phase::Accepting(..)) {
            let absorbing =
                self.recovery.absorbing_ballot().filter(|_| self.goal == Goal::Overwrite);
            let unexamined = self.examined.and_then(|rank| rank.ballot.next_step());
            let least = self.recovery.telling_ballot().or(absorbing);
            self.watching = least.map(|least| least.max(unexamined.unwrap_or_default()));
            let unsent = self.watching.filter(|_| !std::mem::take(&mut self.asked.watch));
            out.extend(unsent.map(|least| WriteStep::Send(To::All, Ask::Watch(least))));
        }
    }

    fn release(&mut self, out: &mut Steps) {
        if std::mem::take(&mut self.may_release) {
            out.push(WriteStep::Send(To::All, Ask::Leave(self.ballot())));
        }
    }

    fn end(&mut self, outcome: Outcome, kept: Option<KeptPromise>, out: &mut Steps) {
        if !matches!(std::mem::replace(&mut self.phase, Phase::Ended), Phase::Ended) {
            self.release(out);
            out.push(WriteStep::Done(outcome, kept));
        }
    }
}
