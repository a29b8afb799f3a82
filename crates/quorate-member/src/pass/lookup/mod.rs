//! A lookup: a replica asks all its peers about some keys of one namespace, and stores what is current.

mod doubts;
mod question;
mod usual;

use std::sync::Arc;
use std::task::Poll;

use smallvec::SmallVec;

pub(super) use question::{Question, Tops};

use super::api::Output;
use super::namespace::{Pass, Taken};
use super::pace::{DISK_WAIT, Step};
use super::view::Context;
use crate::acceptor::Top;
use quorate_protocol::credential::Holder;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::{Held, SignedWrite};
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::head_start::HeadStarts;
use quorate_protocol::formats::pass::{RUN, Stance};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::{Fingerprint, Id, Namespace};
use quorate_protocol::rules::pass::{
    Basis, Finding, Holding, disputants, find, is_salvaged, may_replace, once_chosen,
};
use quorate_protocol::rules::tally::{Answer, Tally};
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::{Micros, SECOND};

/// How long a reply that trickles in can keep a lookup alive.
const LONGEST_REPLY: Micros = 70 * SECOND;

/// One peer's answers.
pub(super) struct Heard {
    pub(super) member: usize,
    pub(super) stance: Stance,
    pub(super) head_starts: HeadStarts,
    /// Whether it knew the latest incarnations.
    pub(super) is_fenced: bool,
    pub(super) tops: Arc<Tops>,
    /// The incarnations in which it could have voted for the accepted ones.
    pub(super) accepted_in: Option<Vec<u32>>,
}

/// The replica's own top of a key that has no change on its way to the disk.
#[derive(Clone, Copy)]
struct Own {
    /// Its ballot may be an upper bound.
    top: Top,
    /// Its true ballot or a lower one.
    least: Ballot,
    is_open: bool,
    /// Whether it [counts as lost](Evidence::disown_orphan).
    is_disowned: bool,
}

impl Own {
    fn of(cx: Context, pass: &Pass, id: Id) -> Option<Self> {
        Self::with(pass, id, pass.books().top(cx.host.store(), id))
    }

    /// The same with a looser bound, from the fingerprint that the store has just shown.
    fn by_fingerprint(pass: &Pass, id: Id, stored: Fingerprint) -> Option<Self> {
        Self::with(pass, id, pass.books().top_over(id, || Rank::at_most(stored)))
    }

    fn with(pass: &Pass, id: Id, top: Top) -> Option<Self> {
        let listed = pass.books().acceptor.latest_top(&id);
        let least = listed.map_or(Ballot::ZERO, |top| top.rank.ballot);
        let is_open = listed.is_some_and(|top| top.state != State::Final);
        let own = Self { top, least, is_open, is_disowned: false };
        (pass.books().acceptor.staged_tops(&id) == 0).then_some(own)
    }

    fn candidate(&self) -> Rank {
        Rank { ballot: self.least, ..self.top.rank }
    }
}

enum Stage {
    /// It waits for answers, or has news to act on.
    Asking,
    /// It wants a write from one of these members. One of them may be fetching it.
    Fetching(Holders, Option<usize>),
    Ended,
}

type Holders = SmallVec<[u16; 12]>;

impl Stage {
    fn fetching(cx: Context, namespace: Namespace, holders: Holders) -> Option<Self> {
        (!holders.is_empty() && !cx.is_full(&namespace)).then_some(Self::Fetching(holders, None))
    }
}

struct Wanted {
    id: Id,
    /// Its own top when the lookup began.
    before: Option<Own>,
    /// That top itself, once it has been read.
    stored: Option<Box<SignedWrite>>,
    fetched: SmallVec<[Held; 1]>,
    /// The members that have answered a fetch.
    tried: SmallVec<[usize; 2]>,
    /// Whether one of them gave another write than it had shown.
    is_replaced: bool,
    stage: Stage,
}

impl Wanted {
    fn take(&mut self, member: usize, write: Option<Held>) {
        self.tried.push(member);
        self.fetched.extend(write);
    }

    fn began_with(&self, own: &Own) -> bool {
        self.before.is_some_and(|it| {
            it.top.rank.fingerprint == own.top.rank.fingerprint && it.is_open == own.is_open
        })
    }

    /// The stage in which it asks those of `holders` that it has yet to try, if there are any.
    fn fetch_from(
        &self,
        cx: Context,
        namespace: Namespace,
        holders: impl Iterator<Item = usize>,
    ) -> Option<Stage> {
        let untried = holders.filter(|it| cx.view.me() != Some(*it) && !self.tried.contains(it));
        Stage::fetching(cx, namespace, untried.map(|it| it as u16).collect())
    }

    /// A top with its true ballot, if the write is at hand. A member that can't read one shows only a bound.
    fn exact(&self, own: Own, top: Rank) -> Rank {
        let own = (own.least == own.top.rank.ballot).then_some(own.top.rank);
        let mut known = own.into_iter().chain(self.fetched.iter().map(|it| it.rank()));
        known.find(|it| it.fingerprint == top.fingerprint).unwrap_or(top)
    }
}

/// What a key's answers come to.
struct Evidence {
    namespace: Namespace,
    tally: Tally,
    basis: Basis,
    /// The members whose disks are lost.
    lost: Vec<usize>,
    /// In a salvage, each intact member that lacks the key, with the horizon under which it may have dropped that.
    absences: Vec<(usize, Horizon)>,
    /// The condition of each member that counts.
    conditions: Vec<(usize, Condition)>,
    /// The write that the accepts on members' disks show to be chosen, whether or not those members count now.
    chosen: Option<Fingerprint>,
    /// The highest ceiling of the replica and the members that count.
    ceiling: Ballot,
    /// Whether the slots have ever been restored.
    is_restored: bool,
    own: Own,
}

pub(super) struct Lookup {
    question: Arc<Question>,
    keys: Vec<Wanted>,
    /// How many of them have ended.
    ended: usize,
    /// A bit for each run that may have a key to judge.
    unjudged: u32,
    /// No key before this one waits for a member to claim it.
    unclaimed: usize,
    began: Micros,
    /// How long it waits for slow peers. That doubles with each try.
    patience: Micros,
    asked: Vec<usize>,
    heard: Vec<Heard>,
    /// Once enough have answered, until when it waits for the rest.
    last_call: Option<Micros>,
    is_last: bool,
    /// When it last got anything.
    heard_at: Micros,
    /// When part of a reply with writes last came.
    receiving_at: Micros,
    /// When its keys next need judging.
    stale_at: Micros,
    /// The run with which judging goes on, if it has made way for clients.
    paused_at: Option<usize>,
}

impl Lookup {
    pub(super) fn begin(cx: Context, pass: &mut Pass) -> Option<Self> {
        let (taken, tries) = Some(pass.take_keys(cx)).filter(|(taken, _)| !taken.is_empty())?;
        let wanted = |&Taken { id, stored, expected }: &Taken| {
            // Its ballot matters only beside another write's.
            let before = match tries == 0 && stored == expected || stored == Fingerprint::ABSENT {
                true => Own::by_fingerprint(pass, id, stored),
                false => Own::of(cx, pass, id),
            };
            let (fetched, tried) = Default::default();
            Wanted {
                id,
                before,
                stored: None,
                fetched,
                tried,
                is_replaced: false,
                stage: Stage::Asking,
            }
        };
        let expected = (tries == 0).then(|| taken.iter().map(|it| it.expected).collect());
        let (namespace, ids) = (pass.books().namespace(), taken.iter().map(|it| it.id).collect());
        Some(Self {
            keys: taken.iter().map(wanted).collect(),
            question: Arc::new(Question::new(namespace, ids, expected, cx.view.has_switched())),
            ended: 0,
            unjudged: u32::MAX,
            unclaimed: taken.len(),
            began: cx.now,
            patience: cx.view.settings.patience << tries.saturating_sub(1).min(6),
            asked: Vec::new(),
            heard: Vec::new(),
            last_call: None,
            is_last: false,
            heard_at: cx.now,
            receiving_at: 0,
            stale_at: Micros::MAX,
            paused_at: None,
        })
    }

    pub(super) fn namespace(&self) -> Namespace {
        self.question.namespace
    }

    pub(super) fn is_over(&self) -> bool {
        self.ended == self.keys.len()
    }

    /// The members that have answered, or may be about to.
    pub(super) fn asked(&self) -> &[usize] {
        &self.asked
    }

    /// What to ask another member.
    pub(super) fn ask(&mut self, member: usize) -> Arc<Question> {
        self.asked.push(member);
        self.question.clone()
    }

    /// The member's session has ended. It is asked again in the next, unless it has answered.
    pub(super) fn closed(&mut self, member: usize) {
        if self.heard.iter().all(|it| it.member != member) {
            self.asked.retain(|it| *it != member);
            self.stale_at = 0;
        }
    }

    pub(super) fn hear(&mut self, now: Micros, heard: Heard) {
        self.heard.push(heard);
        (self.heard_at, self.stale_at) = (now, 0);
    }

    /// A member has a new incarnation. Members that don't vote must have known that.
    pub(super) fn supersede(&mut self, member: usize) {
        let stands = |it: &Heard| it.member != member && it.stance.condition == Condition::Voting;
        for void in self.heard.extract_if(.., |it| !stands(it)) {
            self.asked.retain(|it| *it != void.member);
        }
    }

    /// Gives a member up to `limit` keys to fetch, each with its index. Returns until when they are its own.
    pub(super) fn claim(
        &mut self,
        now: Micros,
        member: usize,
        limit: usize,
    ) -> Option<(Vec<(usize, Id)>, Micros)> {
        let (mut claimed, all) = (Vec::new(), self.keys.len());
        let first = std::mem::replace(&mut self.unclaimed, all);
        for (index, key) in self.keys.iter_mut().enumerate().skip(first) {
            let Stage::Fetching(holders, claimant @ None) = &mut key.stage else { continue };
            if claimed.len() < limit && holders.contains(&(member as u16)) {
                *claimant = Some(member);
                claimed.push((index, key.id));
            } else {
                self.unclaimed = self.unclaimed.min(index);
                if claimed.len() == limit {
                    break;
                }
            }
        }
        (!claimed.is_empty()).then_some((claimed, now + 5 * self.patience))
    }

    /// Whether it has waited this long for somebody to fetch a key.
    pub(super) fn is_neglected(&self, now: Micros) -> bool {
        self.heard_at + self.patience <= now
    }

    /// Takes in what a member gives for a key.
    pub(super) fn fetched(
        &mut self,
        now: Micros,
        member: usize,
        index: usize,
        write: Option<Held>,
    ) {
        let key = &mut self.keys[index];
        if !matches!(key.stage, Stage::Ended) {
            let shown =
                self.heard.iter().find(|it| it.member == member).map(|it| it.tops.get(index).0);
            let given = write.as_ref().map(|it| it.rank());
            key.is_replaced |=
                given.zip(shown).is_some_and(|(a, b)| a.fingerprint != b.fingerprint);
            key.take(member, write);
            (key.stage, self.heard_at, self.stale_at) = (Stage::Asking, now, 0);
            self.unjudged |= 1 << (index / RUN);
        }
    }

    /// Lets others fetch the keys that a member has claimed.
    pub(super) fn unclaim(&mut self, member: usize) {
        for (index, key) in self.keys.iter_mut().enumerate() {
            if let Stage::Fetching(_, claim) = &mut key.stage
                && claim.take_if(|claimant| *claimant == member).is_some()
            {
                self.unclaimed = self.unclaimed.min(index);
            }
        }
    }

    fn deadline(&self) -> Micros {
        self.heard_at.max(self.receiving_at) + 15 * self.patience
    }

    /// Part of a member's reply has come. A lookup that has asked it for writes waits for the rest.
    pub(super) fn receiving(&mut self, now: Micros) {
        self.receiving_at = now.min(self.began + LONGEST_REPLY);
    }

    /// When it needs polling, apart from its claims.
    pub(super) fn next_wake(&self) -> Micros {
        let last_call = self.last_call.filter(|_| !self.is_last).unwrap_or(Micros::MAX);
        self.paused_at.map_or(self.stale_at, |_| 0).min(last_call).min(self.deadline())
    }

    /// Judges the keys that have news, as far as one step allows.
    pub(super) fn poll(
        &mut self,
        cx: Context,
        pass: &mut Pass,
        step: &Step,
        out: &mut Vec<Output>,
    ) -> Result<(), Damaged> {
        let (view, is_late) = (cx.view, self.deadline() <= cx.now);
        let votes = |it: &Heard| (it.member, it.stance.condition == Condition::Voting);
        if pass.is_basis(view, self.heard.iter().map(votes)) {
            let usual = 2 * cx.now - self.began + self.patience;
            self.last_call.get_or_insert(usual.max(pass.awaits_old_group(view, usual)));
        }
        // Nobody asks an old group's members again, and one of them may be a moment from entering the epoch.
        let may_come = |at| {
            let node = view.node_of(at);
            view.has_switched() && cx.host.is_voting(node) && !cx.host.is_silent(node)
        };
        let is_awaited = |at| {
            (pass.would_ask(at) || may_come(at)) && self.heard.iter().all(|it| it.member != at)
        };
        let may_wait = !is_late && (0..view.size()).any(is_awaited);
        let resumed = self.paused_at.take().filter(|_| !is_late);
        if resumed.is_none() {
            self.is_last |= !may_wait || self.last_call.is_some_and(|at| at <= cx.now);
            self.stale_at = Micros::MAX;
        }
        if !self.is_last && self.last_call.is_none() {
            return Ok(());
        }
        let (mut keys, mut has_judged) = (std::mem::take(&mut self.keys), false);
        let mut voters = self.voters(cx, pass, may_wait);
        for (number, run) in keys.chunks_mut(RUN).enumerate().skip(resumed.unwrap_or(0)) {
            if !is_late && self.unjudged >> number & 1 == 0 {
                continue;
            }
            if std::mem::replace(&mut has_judged, true) && !is_late && step.is_long(cx) {
                self.paused_at = Some(number);
                break;
            }
            self.unjudged &= !(1 << number);
            if let Some(voters) = &mut voters {
                self.begin_run(cx, pass, voters, number * RUN, run);
            }
            for (index, key) in (number * RUN..).zip(run) {
                let was_ended = matches!(key.stage, Stage::Ended);
                if matches!(key.stage, Stage::Asking) {
                    let usual =
                        voters.as_mut().and_then(|it| self.judge_usual(cx, pass, it, (index, key)));
                    let judged = usual.map_or_else(|| self.judge(cx, pass, index, key, out), Ok)?;
                    key.stage = match judged {
                        Stage::Ended if pass.is_unreadable(&key.id) => {
                            self.mend(cx, pass, index, key)
                        }
                        stage => stage,
                    };
                    match key.stage {
                        Stage::Asking => self.unjudged |= 1 << number,
                        Stage::Fetching(..) => self.unclaimed = self.unclaimed.min(index),
                        Stage::Ended => {}
                    }
                }
                if !was_ended && (is_late || matches!(key.stage, Stage::Ended)) {
                    (key.stage, key.stored, key.fetched) = (Stage::Ended, None, SmallVec::new());
                    pass.release(cx, key.id);
                    self.ended += 1;
                }
            }
        }
        self.keys = keys;
        Ok(())
    }

    /// Replaces an unreadable top with a peer's copy of it. That needs no quorum, since the top stays the same.
    fn mend(&self, cx: Context, pass: &mut Pass, index: usize, key: &Wanted) -> Stage {
        let Some(own) = Self::unchanged(cx, pass, key) else { return Stage::Ended };
        let is_own = |rank: Rank| rank.fingerprint == own.top.rank.fingerprint;
        let is_fit = |it: &&Held| {
            let (rank, namespace) = (it.rank(), it.key().namespace);
            let is_signed = cx.host.could_sign(&namespace, &it.signer(), rank.ballot.era);
            is_own(rank) && (is_signed || own.top.state == State::Final)
        };
        if let Some(copy) = key.fetched.iter().find(is_fit) {
            if cx.host.take_room(copy, pass.books().is_merging()) {
                let state = if own.is_open { State::Copied } else { State::Final };
                pass.books_mut().install(key.id, Some(copy.clone()), state);
            }
            return Stage::Ended;
        }
        let holders = self.heard.iter().filter(|it| is_own(it.tops.get(index).0));
        key.fetch_from(cx, self.namespace(), holders.map(|it| it.member)).unwrap_or(Stage::Ended)
    }

    /// Its own top, unless that has changed since the lookup began. The answers may then be older.
    ///
    /// A key may also have been written and dropped again. Older answers are then below the [floor](Pass::floor).
    fn unchanged(cx: Context, pass: &Pass, key: &Wanted) -> Option<Own> {
        Own::of(cx, pass, key.id).filter(|own| key.began_with(own))
    }

    /// The answers that count, if they are enough. With too few voters it takes everyone's, whatever is `preferred`.
    fn gather(
        &self,
        cx: Context,
        pass: &Pass,
        (index, key, own): (usize, &Wanted, Own),
        preferred: Basis,
    ) -> Option<Evidence> {
        let (view, floor) = (cx.view, pass.floor());
        let of_key = |stance: Stance, ahead: &HeadStarts| Stance {
            bounds: ahead.bounds_of(key.id, stance.bounds),
            ..stance
        };
        let peers = self.heard.iter().filter(|it| {
            pass.can_count(cx.view, &it.stance)
                && pass.has_horizons(cx.view, it.head_starts.of(key.id))
        });
        let peers = peers.map(|it| {
            (it.member, of_key(it.stance, &it.head_starts), it.is_fenced, it.tops.get(index))
        });
        let stance = of_key(pass.stance(view), &pass.books().durable().head_starts);
        let mine = view.me().map(|me| (me, stance, true, (own.top.rank, own.top.state)));
        let mut all = Vec::from_iter(peers.chain(mine).filter(|(member, stance, is_fenced, _)| {
            (*is_fenced || stance.condition == Condition::Voting)
                && stance.bounds.minimum >= floor
                && !view.allowances.declared.contains(member)
        }));
        let declared = || view.allowances.declared.iter().copied();
        let voters = all.iter().filter(|it| it.1.condition == Condition::Voting).map(|it| it.0);
        let has_voters = view.faults().is_quorum(voters.chain(declared()));
        let basis = if has_voters && preferred == Basis::Voters {
            all.retain(|it| it.1.condition == Condition::Voting);
            Basis::Voters
        } else {
            let has_everyone = view.faults().are_all(all.iter().map(|it| it.0).chain(declared()));
            let conditions = all.iter().map(|it| (it.0, it.1.condition));
            (has_everyone && pass.may_ask_everyone(view, conditions)).then_some(Basis::Everyone)?
        };
        let mut tally = Tally::new(view.faults());
        let conditions = Vec::from_iter(all.iter().map(|it| (it.0, it.1.condition)));
        let (mut lost, mut absences) = (Vec::new(), Vec::new());
        for (member, Stance { mut bounds, condition, .. }, _, (top, state)) in all {
            lost.extend((condition == Condition::Lost).then_some(member));
            if view.allowances.is_salvage && condition != Condition::Lost && top.is_absent() {
                let ripe = bounds.ripe_horizon();
                absences
                    .push((member, Horizon { ballot: ripe.ballot.min(bounds.watermark), ..ripe }));
            }
            // A lost disk has its horizon from its peers, and lacks the key for another reason than a drop.
            // In a salvage, only the watermarks of f+1 members that lack a key show that it was dropped. Fewer
            // only raise a doubt.
            if condition == Condition::Lost || view.allowances.is_salvage {
                bounds.horizon = Horizon::default();
            }
            tally.add(Answer { member, top: key.exact(own, top), state, bounds });
        }
        let chosen = self.chosen(cx, pass, index, own);
        let ceilings = tally.answers().iter().map(|it| it.bounds.ceiling);
        Some(Evidence {
            ceiling: ceilings.fold(pass.books().acceptor.staged_ceiling(), Ballot::max),
            namespace: pass.books().namespace(),
            is_restored: pass.books().latest().restored > Ballot::ZERO,
            tally,
            basis,
            lost,
            absences,
            conditions,
            chosen,
            own,
        })
    }

    fn chosen(&self, cx: Context, pass: &Pass, index: usize, own: Own) -> Option<Fingerprint> {
        let heard = self.heard.iter().filter(|it| pass.can_count(cx.view, &it.stance));
        heard.clone().find(|it| it.tops.get(index).1 == State::Accepted)?;
        let known = cx.view.numbers_of_group(pass.books().accepted_in());
        let mine = cx.view.me().map(|me| (me, (own.top.rank, own.top.state), known.as_deref()));
        let peers = heard.map(|it| (it.member, it.tops.get(index), it.accepted_in.as_deref()));
        let held = peers.chain(mine).map(|(member, (top, state), accepted_in)| Holding {
            member,
            top: top.fingerprint,
            state,
            accepted_in,
        });
        once_chosen(cx.view.faults(), &Vec::from_iter(held))
    }

    /// Learns the exact ballot of a top that is not in the acceptor's table.
    fn read_own(
        cx: Context,
        pass: &Pass,
        key: &mut Wanted,
        own: &mut Own,
    ) -> Result<Poll<()>, Damaged> {
        let name = pass.books().key(key.id);
        if key.stored.is_none() && own.least == Ballot::ZERO && !own.top.rank.is_absent() {
            match Damaged::tolerate(cx.host.store().try_write(&name))? {
                Some(Poll::Pending) => return Ok(Poll::Pending),
                Some(Poll::Ready(write)) => key.stored = write.map(Box::new),
                None => {}
            }
        }
        let rank = key.stored.as_ref().map(|it| HashedWrite::new(name, it.write.clone()).rank());
        if let Some(rank) = rank.filter(|rank| rank.fingerprint == own.top.rank.fingerprint) {
            (own.top.rank, own.least) = (rank, rank.ballot);
        }
        Ok(Poll::Ready(()))
    }

    fn judge(
        &mut self,
        cx: Context,
        pass: &mut Pass,
        index: usize,
        key: &mut Wanted,
        out: &mut Vec<Output>,
    ) -> Result<Stage, Damaged> {
        let Some(mut own) = Self::unchanged(cx, pass, key) else { return Ok(Stage::Ended) };
        let is_exact = self.question.expected.is_none();
        if is_exact && Self::read_own(cx, pass, key, &mut own)?.is_pending() {
            self.stale_at = cx.now + DISK_WAIT;
            return Ok(Stage::Asking);
        }
        let is_awaited = pass.is_merge_stalled(cx);
        if let Some(me) = cx.view.me().filter(|me| is_awaited && !key.tried.contains(me))
            && pass.is_unreadable(&key.id)
        {
            key.take(me, None);
        }
        let waiting = if self.is_last { Stage::Ended } else { Stage::Asking };
        let Some(mut evidence) = self.gather(cx, pass, (index, key, own), Basis::Voters) else {
            return Ok(waiting);
        };
        // One voter's orphan leaves the others no quorum. So does a horizon that their watermarks will never back, or
        // a write that too few of them back. Liars gain nothing, since they can always say that they don't vote.
        let is_split = is_awaited && !evidence.has_usable(cx, pass, key);
        if is_split || !evidence.orphans(cx, key).is_empty() && !evidence.has_decided(cx, pass, key)
        {
            evidence =
                self.gather(cx, pass, (index, key, own), Basis::Everyone).unwrap_or(evidence);
        }
        if evidence.disown_orphan(cx, pass, key)?.is_pending() {
            self.stale_at = cx.now + DISK_WAIT;
            return Ok(Stage::Asking);
        }
        if evidence.own.is_disowned && !cx.view.is_informed {
            // Its peers' facts may yet bring the credential back.
            return Ok(Stage::Ended);
        }
        if !key.tried.is_empty() {
            let losers = evidence.discount_orphans(cx, pass, key);
            pass.note_losers(key.id, losers.filter(|_| !key.is_replaced));
        }
        let (mut known, rumoured) = evidence.candidates(cx, pass, key);
        let Poll::Ready(witnesses) = evidence.weigh_doubts(cx, pass, key, &mut known)? else {
            self.stale_at = cx.now + DISK_WAIT;
            return Ok(Stage::Asking);
        };
        pass.note_witnesses(key.id, &witnesses);
        if !witnesses.is_empty() {
            return Ok(waiting);
        }
        let has_none = is_exact && known.is_empty() && rumoured.is_empty();
        let is_disputed = has_none && evidence.basis == Basis::Everyone;
        pass.note_dispute(key.id, is_disputed.then(|| disputants(&evidence.tally)));
        if let Some(&(rank, finding)) = known.iter().find(|(_, it)| it.is_decided) {
            evidence.own.adopt(cx, pass, key, rank, finding);
            return Ok(Stage::Ended);
        }
        let is_decided = |(_, finding): &&(Rank, Finding)| finding.is_decided;
        if let Some(fetch) = evidence.fetch(cx, key, rumoured.iter().filter(is_decided)) {
            return Ok(fetch);
        }
        if !self.is_last {
            return Ok(Stage::Asking);
        }
        if pass.books().is_merging() {
            let is_rare = |rank: Rank| {
                let holders = evidence.tally.holders(rank.fingerprint, State::Copied);
                !cx.view.faults().include_honest(holders)
                    && rank.fingerprint != own.top.rank.fingerprint
            };
            let has_room = pass.has_room_for_rare_copy(cx.view);
            let fits = |(rank, _): &&(Rank, Finding)| has_room || !is_rare(*rank);
            let rumoured = || rumoured.iter().filter(fits);
            // The watermark would vouch for a copy below it.
            let watermark = pass.watermark_of(key.id);
            let may_copy =
                |(rank, _): &&(Rank, Finding)| !rank.is_absent() && rank.ballot >= watermark;
            // Only an undecided write needs its signer judged. A decided one's may be void by now.
            let is_signed = |(rank, _): &&(Rank, Finding)| {
                rank.fingerprint == own.top.rank.fingerprint
                    || key
                        .fetched
                        .iter()
                        .any(|it| it.rank() == *rank && evidence.is_authentic(cx, it))
            };
            let is_backed = |(rank, _): &&(Rank, Finding)| evidence.is_backed(cx, key, *rank);
            if let Some(&(rank, finding)) =
                known.iter().filter(may_copy).filter(fits).filter(is_backed).find(is_signed)
            {
                evidence.own.adopt(cx, pass, key, rank, finding);
                if is_rare(rank) && pass.books().acceptor.staged_tops(&key.id) > 0 {
                    pass.note_rare_copy();
                }
            } else if let Some(fetch) = evidence.fetch(cx, key, rumoured().filter(may_copy)) {
                return Ok(fetch);
            } else if is_exact
                && let Some(&(rank, finding)) =
                    known.iter().find(|it| !may_copy(it) && (it.0.is_absent() || is_signed(it)))
            {
                // Nothing above that candidate was chosen, and the replica has what was below its watermark.
                pass.excuse(cx.view, key.id, rank, finding.through);
            } else if let Some(fetch) = evidence.fetch(cx, key, rumoured()) {
                // One that it may not copy still shows that nothing higher was chosen.
                return Ok(fetch);
            }
        }
        let own = own.top.rank.fingerprint;
        if evidence.basis == Basis::Voters && evidence.tally.is_decided(own) {
            pass.books_mut().acceptor.make_final(key.id, own);
        }
        // A write that members may still accept needs no writer yet, unless a liar may have made it up.
        let exists = |(rank, _): &&(Rank, Finding)| {
            cx.view.faults().include_honest(evidence.tally.holders(rank.fingerprint, State::Copied))
        };
        let mut current = known.iter().chain(rumoured.iter().filter(exists));
        // It does if a merge has stalled, perhaps on a higher top that the write may not replace.
        if is_exact
            && !cx.view.has_switched()
            && current.all(|(rank, it)| !it.is_decided && (is_awaited || rank.ballot < it.through))
        {
            pass.note_offer(key.id);
            out.push(Output::Offer(pass.books().key(key.id)));
        }
        Ok(Stage::Ended)
    }
}

type Candidates = Vec<(Rank, Finding)>;

impl Evidence {
    /// Whether no member's ceiling covers a ballot. Only a damaged disk or a liar has such a top, and nobody can store it
    /// until a writer signs more. Under an override a merge waits for that, since it may be a last copy.
    fn is_uncovered(&self, cx: Context, ballot: Ballot) -> bool {
        cx.view.is_usual() && self.ceiling <= ballot
    }

    /// Whether a write is under a ceiling, and its signer could write or an honest member once judged so.
    fn is_authentic(&self, cx: Context, write: &Held) -> bool {
        let Rank { ballot, fingerprint } = write.rank();
        if self.is_uncovered(cx, ballot) {
            return false;
        }
        // A lone survivor may lie, so its word replaces nothing that another member holds.
        let is_rival = |it: &Answer| !it.top.is_absent() && it.top.fingerprint != fingerprint;
        // An heir can't see what its own group holds.
        let is_heir = cx.view.has_switched() && cx.view.is_overridden;
        let is_void =
            cx.host.is_erased(&self.namespace, ballot) || self.stays_void(cx, write.rank());
        !is_void && cx.host.could_sign(&write.key().namespace, &write.signer(), ballot.era)
            || self.tally.faults().include_honest(self.tally.holders(fingerprint, State::Copied))
            || cx.view.allowances.is_salvage
                && is_salvaged(&self.tally, &self.lost, write.rank())
                && !self.tally.answers().iter().any(is_rival)
                && !is_heir
    }

    /// Whether a rotation before 0.4.0 has voided a record, and no recovery has undone that. Only this group's own
    /// can have, and it has not if an honest member's watermark has passed the record without it.
    fn stays_void(&self, cx: Context, record: Rank) -> bool {
        let is_heir = cx.view.has_switched() && cx.view.is_overridden;
        let is_salvage = cx.view.allowances.is_salvage || is_heir;
        let is_recovered = self.is_restored || cx.host.is_marked() || is_salvage;
        let has_passed = |it: &Answer| it.top < record && record.ballot < it.bounds.watermark;
        cx.host.is_left_behind(&self.namespace, record.ballot)
            && (!is_recovered || self.tally.faults().include_honest(self.tally.members(has_passed)))
    }

    /// Whether a write can be from before its signer's credential ended. A peer that does not vote may have lost what
    /// would show that. A write that fails this is no orphan, since a liar may hide that it was saved.
    fn is_backed(&self, cx: Context, key: &Wanted, rank: Rank) -> bool {
        let signers = key.fetched.iter().filter(|it| it.rank() == rank).map(|it| it.signer());
        let mut endings =
            signers.map(|key| cx.host.ending(&Holder { namespace: self.namespace, key }));
        let is_backed = |ending| {
            let votes = |member| self.conditions.contains(&(member, Condition::Voting));
            let backers = self.tally.members(|it| {
                it.backs(rank, ending) || !votes(it.member) && cx.view.me() != Some(it.member)
            });
            self.tally.faults().include_honest(backers)
        };
        rank.fingerprint == self.own.top.rank.fingerprint
            || !cx.view.is_usual()
            || endings.any(|it| it.is_none_or(is_backed))
    }

    /// Whether any candidate is current, apart from undecided writes that [lack backers](Self::is_backed).
    fn has_usable(&self, cx: Context, pass: &Pass, key: &Wanted) -> bool {
        let (known, rumoured) = self.candidates(cx, pass, key);
        let is_usable = |&(rank, finding): &(Rank, Finding)| {
            finding.is_decided || rank.is_absent() || self.is_backed(cx, key, rank)
        };
        !rumoured.is_empty() || known.iter().any(is_usable)
    }

    fn has_decided(&self, cx: Context, pass: &Pass, key: &Wanted) -> bool {
        self.candidates(cx, pass, key).0.iter().any(|(_, finding)| finding.is_decided)
    }

    /// An *orphan* is a top that nobody can copy, since its holders give no authentic write. They have lost a
    /// credential or a ceiling, can't read it, or lie.
    fn orphans(&self, cx: Context, key: &Wanted) -> Vec<Answer> {
        let is_orphan = |top: Rank| {
            let is_copy =
                |it: &Held| it.rank().fingerprint == top.fingerprint && self.is_authentic(cx, it);
            let mut holders = self.tally.holders(top.fingerprint, State::Copied);
            holders.all(|holder| key.tried.contains(&holder)) && !key.fetched.iter().any(is_copy)
        };
        let answers = self.tally.answers().iter().copied().filter(|_| !key.tried.is_empty());
        answers.filter(|it| is_orphan(it.top)).collect()
    }

    /// A lost disk may have kept a write and lost its credential or ceiling. No writer could decide that top, and its
    /// holder would agree with no lower one. So the merge goes on as if the damage had taken the write too.
    fn disown_orphan(
        &mut self,
        cx: Context,
        pass: &Pass,
        key: &mut Wanted,
    ) -> Result<Poll<()>, Damaged> {
        let Top { rank, state } = self.own.top;
        let holders = self.tally.holders(rank.fingerprint, State::Copied).chain(cx.view.me());
        if let Some(me) = cx.view.me()
            && pass.books().latest().condition == Condition::Lost
            && state != State::Final
            && !rank.is_absent()
            && !self.tally.faults().include_honest(holders)
            && let Some(read) =
                Damaged::tolerate(cx.host.store().try_write(&pass.books().key(key.id)))?
        {
            let Poll::Ready(stored) = read else { return Ok(Poll::Pending) };
            self.own.is_disowned = stored.is_some_and(|SignedWrite { write, proof }| {
                !cx.host.could_sign(&self.namespace, &proof.signer, write.header.ballot.era)
                    || self.is_uncovered(cx, write.header.ballot)
            });
            if self.own.is_disowned && !key.tried.contains(&me) {
                key.take(me, None);
            }
        }
        Ok(Poll::Ready(()))
    }

    /// Where every member must agree, one orphan would stop them all. So its holders count as having lost it,
    /// if that leaves no more than f lost.
    ///
    /// Otherwise it returns the members that have lost the key, since only a salvage can go on without them.
    fn discount_orphans(&mut self, cx: Context, pass: &Pass, key: &Wanted) -> Option<Vec<usize>> {
        if !cx.view.is_informed || !pass.books().is_merging() {
            return None;
        }
        let (answers, orphans) = (self.tally.answers().iter().copied(), self.orphans(cx, key));
        // A holder gives its present top, which may have replaced the one that it showed.
        let is_shown =
            |write: &Held| answers.clone().any(|it| it.top.fingerprint == write.rank().fingerprint);
        let for_this_key = |&(member, condition): &(usize, Condition)| {
            let has_orphan = orphans.iter().any(|it| it.member == member);
            (member, if has_orphan { Condition::Lost } else { condition })
        };
        let lost = cx.view.lost(self.conditions.iter().map(for_this_key));
        let is_blocked = self.basis == Basis::Everyone && !orphans.is_empty();
        let are_few = is_blocked && cx.view.allowances.admit(cx.view.faults(), &lost);
        // A salvage forgives lost disks, but not the lost credential of a write that an intact one calls final.
        let is_last_copy = |it: &Answer| {
            let is_given =
                key.fetched.iter().any(|own| own.rank().fingerprint == it.top.fingerprint);
            is_given && it.state == State::Final && !self.lost.contains(&it.member)
        };
        let is_salvage = cx.view.faults().include_honest(self.lost.iter().copied());
        let are_few = are_few && !(is_salvage && orphans.iter().any(is_last_copy));
        key.fetched.iter().all(is_shown).then_some(())?;
        for Answer { member, .. } in orphans.into_iter().filter(|_| are_few) {
            let (top, state, bounds) = (Rank::ABSENT, State::Copied, Bounds::default());
            self.tally.add(Answer { member, top, state, bounds });
        }
        (is_blocked && !are_few).then_some(lost)
    }

    /// The current candidates that it could store now, and those that would be current if their holders'
    /// word on their ballots is true. Lower ones come first.
    fn candidates(&self, cx: Context, pass: &Pass, key: &Wanted) -> (Candidates, Candidates) {
        let own = self.own.candidate();
        let mut known = Vec::from_iter(key.fetched.iter().map(|write| write.rank()));
        let is_held = |rank: &Rank| rank.fingerprint == own.fingerprint;
        if !pass.is_unreadable(&key.id) && !self.own.is_disowned && !known.iter().any(is_held) {
            known.push(own);
        }
        let mut rumoured = Vec::from_iter(self.tally.answers().iter().map(|answer| answer.top));
        known.extend(rumoured.iter().any(Rank::is_absent).then_some(Rank::ABSENT));
        rumoured.sort_unstable_by_key(|top| (top.fingerprint, std::cmp::Reverse(top.ballot)));
        rumoured.dedup_by_key(|top| top.fingerprint);
        // Under an override its own top may be a write's last copy, so only a horizon lets that fall.
        let is_kept = cx.view.is_overridden
            && !pass.is_unreadable(&key.id)
            && !self.own.is_disowned
            && (self.own.top.rank.ballot >= pass.books().latest().horizon.ballot
                || cx.view.has_switched() && cx.view.allowances.is_salvage);
        let judge = |rank: Rank| {
            let mut finding = find(&self.tally, self.basis, &cx.view.allowances.declared, rank)?;
            finding.is_decided |= cx.view.allowances.is_salvage
                && is_salvaged(&self.tally, &self.lost, rank)
                && key.fetched.iter().all(|it| it.rank() != rank || self.is_authentic(cx, it));
            let is_known_final = is_held(&rank) && self.own.top.state == State::Final
                || self.chosen == Some(rank.fingerprint);
            finding.is_decided |= is_known_final && !cx.view.is_overridden;
            (!is_kept || is_held(&rank) || self.own.top.rank < rank).then_some((rank, finding))
        };
        let judge_all = |mut ranks: Vec<Rank>| -> Candidates {
            ranks.sort_unstable();
            ranks.dedup();
            ranks.into_iter().filter_map(judge).collect()
        };
        rumoured.retain(|top| known.iter().all(|it| it.fingerprint != top.fingerprint));
        (judge_all(known), judge_all(rumoured))
    }

    fn fetch<'a>(
        &self,
        cx: Context,
        key: &Wanted,
        candidates: impl Iterator<Item = &'a (Rank, Finding)>,
    ) -> Option<Stage> {
        let holders =
            candidates.flat_map(|(rank, _)| self.tally.holders(rank.fingerprint, State::Copied));
        key.fetch_from(cx, self.namespace, holders)
    }
}

impl Own {
    /// Makes a current candidate the key's top, unless a higher open one may yet be chosen. Returns `false` if it can't.
    fn adopt(
        &self,
        cx: Context,
        pass: &mut Pass,
        key: &mut Wanted,
        rank: Rank,
        finding: Finding,
    ) -> bool {
        let (Finding { is_decided, through }, Own { top, is_open, .. }) = (finding, *self);
        let state = if is_decided { State::Final } else { State::Copied };
        let is_held = rank.fingerprint == top.rank.fingerprint;
        let seen_through = through.min(pass.closed_below(cx.view));
        if is_held && !pass.is_unreadable(&key.id) && (is_decided || is_open) {
            if is_decided {
                pass.books_mut().acceptor.make_final(key.id, rank.fingerprint);
            }
        } else if !is_open || self.is_disowned || may_replace(top.rank, rank, seen_through) {
            // A top that only counts as accepted is stored again, to become an open one.
            let stored = || key.stored.take()?.verify(&cx.view.cluster, pass.books().key(key.id));
            let fetched = key.fetched.iter().find(|write| write.rank() == rank).cloned();
            let write = fetched.or_else(stored).filter(|write| write.rank() == rank);
            if write.is_none() != rank.is_absent()
                || write
                    .as_ref()
                    .is_some_and(|it| !cx.host.take_room(it, pass.books().is_merging()))
                || !pass.books_mut().install(key.id, write, state)
            {
                return false;
            }
        }
        pass.settle(cx.view, key.id, rank, through);
        true
    }
}
