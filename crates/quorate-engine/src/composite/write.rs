//! The one path of every [`Update`], by the rules of [`writes`].
//!
//! An update that meets an intent keeps its turn while a task learns the attempt's decision. So it keeps its
//! place among the key's updates, and a stream of transactions can't starve it.

use std::cell::{Cell, RefCell, RefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::task::{Poll, ready};

use super::call::{Answer, Mode, Update, Verdict};
use super::calls::{Decide, Decider, Ended};
use super::consent::Effect;
use super::executor::{Handle, Timing};
use super::transaction::{renew, version_under};
use crate::client::{Cause, Decision, Found, Growth, Operation, Replacement, Times, Turn, Write};
use crate::envelope::{MAX_ANNOTATION, Space};
use crate::error::{Error, ErrorKind, Reason};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::seen;
use crate::transactions::version::{Body, Change, Premise, Stamp, Version};
use crate::transactions::writes::{self, UpdateStep};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::write::Link;
use quorate_protocol::record::{self, Id, MAX_NAME, MAX_VALUE};
use quorate_protocol::register::{Goal, Parent, Purpose, Saved};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// How long an update keeps its turn while it waits for a decision. It then prepares again.
const LONGEST_HOLD: Micros = 2 * SECOND;
/// How long it waits before it looks again at a deadline that is in doubt.
const CATCH_UP: Micros = 20 * MILLISECOND;
/// The times by which a version with no deadline is judged.
const ANY_TIME: Times = Times { earlier: 0, later: 0 };

/// An update that is under way. The client runs its function, and the executor takes the result.
pub(super) struct Writer {
    handle: Handle,
    state: RefCell<State>,
}

struct State {
    id: Id,
    update: Update,
    timing: Timing,
    is_refill: writes::IsRefill,
    lock: Option<Box<Lock>>,
    progress: Progress,
    bytes_read: usize,
    /// The answer to its last question, if its function has not run since that.
    consent: Option<Rc<Cell<Poll<bool>>>>,
}

/// The last intent that an update has met.
struct Lock {
    origin: Ballot,
    /// Present until a task has taken it up.
    intent: Option<Body>,
    /// The version that follows it, once that is known.
    under: Option<Result<Version, Error>>,
}

/// What the last call of the function has come to.
enum Progress {
    /// It waits for an attempt's decision.
    Blocked,
    /// It must begin again after this pause.
    Again(Micros),
    /// It must run as a transaction. These were the times.
    Renews(Times),
    Failed(Error),
    Ran {
        found: Version,
        public: Option<record::Version>,
        wrote: bool,
    },
}

impl Decide for Writer {
    fn decide(self: Rc<Self>, turn: &Turn) -> Decision {
        let mut state = self.lock();
        state.bytes_read = state.bytes_read.max(turn.found.bytes().map_or(0, <[u8]>::len));
        state.consent = None;
        let failed = |error| (Progress::Failed(error), Decision::Keep);
        let decision;
        (state.progress, decision) = state.decide(turn).unwrap_or_else(failed);
        if let Some(met) = state.lock.as_mut().and_then(|it| Some((it.origin, it.intent.take()?))) {
            self.handle.spawn(self.clone().unblock(met));
        }
        decision
    }

    fn consent(self: Rc<Self>, write: &Link) -> Poll<bool> {
        let State { id, update, consent, .. } = &mut *self.lock();
        let ask = || {
            let consent = update.consent.as_ref().expect("it needs consent");
            let question = consent(Effect::Write(*id, write.clone().into()));
            let (answer, handle, id) =
                (Rc::new(Cell::new(Poll::Pending)), self.handle.clone(), *id);
            let own = answer.clone();
            self.handle.spawn(async move {
                own.set(Poll::Ready(question.await));
                handle.wake(id);
            });
            answer
        };
        consent.get_or_insert_with(ask).get()
    }
}

impl Writer {
    pub(super) fn new(handle: &Handle, id: Id, update: Update, timing: Timing) -> Rc<Self> {
        let (progress, (lock, bytes_read, consent)) = (Progress::Again(0), Default::default());
        let is_refill = handle.is_refill();
        let state = State { id, update, timing, is_refill, lock, progress, bytes_read, consent };
        Rc::new(Self { handle: handle.clone(), state: state.into() })
    }

    fn lock(&self) -> RefMut<'_, State> {
        self.state.borrow_mut()
    }

    /// One try at it.
    pub(super) fn operation(&self) -> Operation {
        let Update { mode, is_slow, bytes, is_admitted, .. } = self.lock().update;
        let plain = Write::hosted();
        let longest_hold = if is_slow { plain.longest_hold } else { LONGEST_HOLD };
        let (goal, takes_rubbish) = (mode.goal(), mode.ignores_content());
        // It asks while its batch gathers, and the key is likely to be written again soon.
        let needs_consent = self.lock().update.consent.is_some();
        let (is_prompt, keeps_promise) = (!is_slow && !needs_consent, needs_consent);
        let plain = Write { is_prompt, keeps_promise, needs_consent, ..plain };
        let mut operation = Write { goal, bytes, takes_rubbish, longest_hold, ..plain }.into();
        if matches!(mode, Mode::Settle | Mode::Mend) {
            operation = Operation::Overdraw(Growth::Create, Box::new(operation));
        }
        if is_admitted { Operation::Admitted(Box::new(operation)) } else { operation }
    }

    /// Takes the result of a try. It gives none if the update must [go on](Self::go_on).
    pub(super) fn conclude(&self, ended: Ended) -> Option<Result<Answer, Error>> {
        self.lock().conclude(ended.map(|success| success.certificate).map_err(Error::from))
    }

    /// Makes further tries until one ends it.
    pub(super) async fn go_on(self: Rc<Self>) -> Result<Answer, Error> {
        let id = self.lock().id;
        let handle = self.lock().timing.resumed(&self.handle);
        loop {
            let progress = std::mem::replace(&mut self.lock().progress, Progress::Again(0));
            if let Progress::Again(pause @ 1..) = progress {
                handle.sleep_until(handle.deadline.min(handle.now().steady + pause)).await;
            }
            let ended = if let Progress::Renews(times) = progress {
                self.renew(&handle, times).await
            } else {
                handle
                    .host(id, self.operation(), Decider::Function(self.clone()))
                    .await
                    .map(|success| success.certificate)
            };
            if let Some(result) = self.lock().conclude(ended) {
                return result;
            }
        }
    }

    async fn renew(self: &Rc<Self>, handle: &Handle, times: Times) -> Result<Option<Saved>, Error> {
        let (name, own) = (self.lock().update.name.to_vec(), self.clone());
        let (clock, began) = (handle.clone(), handle.now().steady);
        let function = move |found: &Version, public| {
            // Only the later time moves on, since this machine's clock alone must not expire a key.
            let times = Times { later: times.later + (clock.now().steady - began), ..times };
            own.lock().renewal(found, public, times)
        };
        let consent = self.lock().update.consent.clone();
        Ok(renew(handle, (name, consent), function).await?.map(Saved::from))
    }

    /// Learns what follows the intent that it has met, and has its function called again.
    async fn unblock(self: Rc<Self>, (origin, intent): (Ballot, Body)) {
        let State { id, timing, .. } = *self.lock();
        let handle = timing.resumed(&self.handle);
        let under = version_under(&handle, id, &intent).await.map_err(Error::into_not_applied);
        if let Some(lock) = self.lock().lock.as_mut().filter(|lock| lock.origin == origin) {
            lock.under = Some(under);
        }
        handle.wake(id);
    }
}

impl Mode {
    fn goal(self) -> Goal {
        if self == Self::Put { Goal::Overwrite } else { Goal::Update }
    }

    fn ignores_content(self) -> bool {
        matches!(self, Self::Put | Self::Overwrite)
    }
}

impl State {
    fn decide(&mut self, turn: &Turn) -> Result<(Progress, Decision), Error> {
        let (found, was_locked) = match self.body(turn).map_err(Error::NotApplied)? {
            Body::Plain(found) => (found, false),
            // That intent's attempt can't be decided until this write is saved.
            _ if turn.is_merged => return Ok((Progress::Again(0), Decision::Later)),
            intent => match self.version_under(turn.origin, intent) {
                Some(Err(error))
                    if error.reason().is_unreadable_record()
                        && self.update.mode.ignores_content() =>
                {
                    (Version::missing(Horizon::default()), true)
                }
                Some(found) => (found?, true),
                None => return Ok((Progress::Blocked, Decision::Pending)),
            },
        };
        let judges_deadline = found.deadline().is_some() && !self.update.mode.ignores_content();
        if turn.times.is_none() && (judges_deadline || self.update.needs_times) {
            return Ok((Progress::Again(0), Decision::NeedsTimes));
        }
        let decided = match self.update.mode.ignores_content() {
            true => self.replace(turn, &found),
            false => self.modify(turn, &found, was_locked),
        };
        decided.map_err(Error::NotApplied)
    }

    fn body(&self, turn: &Turn) -> Result<Body, Reason> {
        let unknown = || Version::missing(Horizon::default());
        let body = match turn.found {
            Found::Plaintext(plaintext) => {
                Plaintext::body_of((Space::User, &self.update.name), plaintext, turn.origin)
            }
            Found::Absent => Ok(Body::Plain(writes::missing(turn.parent).unwrap_or_else(unknown))),
            Found::Rubbish | Found::Unread => Err(Reason::Malformed),
        };
        let is_needless = self.update.mode.ignores_content();
        body.or_else(|reason| is_needless.then(|| Body::Plain(unknown())).ok_or(reason))
    }

    fn version_under(&mut self, origin: Ballot, intent: Body) -> Option<Result<Version, Error>> {
        self.lock.take_if(|lock| lock.origin != origin);
        let new = || Box::new(Lock { origin, intent: Some(intent), under: None });
        self.lock.get_or_insert_with(new).under.clone()
    }

    /// Calls the caller's function.
    fn run(&mut self, found: &Version, times: Option<Times>) -> Poll<Verdict> {
        let Update { name, function, required, .. } = &mut self.update;
        let holds = |it| Premise::of_public(self.id, it).holds(found, found.content.is_some());
        if !required.is_none_or(holds) {
            return Poll::Ready(Ok(None));
        }
        let verdict = catch_unwind(AssertUnwindSafe(|| function(found, times)));
        let Some(change) = ready!(verdict.map_err(|_| Reason::Panicked)?)? else {
            return Poll::Ready(Ok(None));
        };
        let value = change.content.as_ref().map_or(0, |content| content.bytes.len());
        Poll::Ready(match (name.len(), value, change.annotation.len()) {
            (..=MAX_NAME, ..=MAX_VALUE, ..=MAX_ANNOTATION) => Ok(Some(change)),
            (..=MAX_NAME, ..=MAX_VALUE, length) | (..=MAX_NAME, length, _) => {
                Err(Reason::ValueTooLong(length))
            }
            (length, ..) => Err(Reason::NameTooLong(length)),
        })
    }

    /// The function is shown no content, so no deadline can hold it up.
    fn replace(&mut self, turn: &Turn, found: &Version) -> Result<(Progress, Decision), Reason> {
        let change = at_once(self.run(&found.kept(false), turn.times))?;
        let new = change.map(|change| found.changed(turn.parent.ballot, change));
        let wrote = new.is_some();
        let decision = new.map(|new| self.write(turn, (found, new), Purpose::Effect));
        let began = Times { earlier: self.timing.began.wall, later: self.timing.began.wall };
        let is_live = found.is_live(turn.times.unwrap_or(began)) == Some(true);
        let found = found.kept(is_live && self.update.mode == Mode::Overwrite);
        Ok((Progress::Ran { found, public: None, wrote }, decision.unwrap_or(Decision::Keep)))
    }

    fn modify(
        &mut self,
        turn: &Turn,
        found: &Version,
        was_locked: bool,
    ) -> Result<(Progress, Decision), Reason> {
        let times = turn.times.unwrap_or(ANY_TIME);
        // An earlier update of this write made the version, and takes effect together with this one.
        let is_unsaved = found.stamp == Stamp::Written(turn.parent.ballot);
        let is_decided = turn.parent.is_decided || is_unsaved;
        // The client settles the parent of an update that keeps it.
        let parent = Parent { write: None, is_decided, is_settled: true, ..*turn.parent };
        let (mut verdict, mut shown, mut is_pending) = (Ok(None), None, false);
        let step = writes::update(&parent, (found, was_locked), times, |is_live| {
            let answer = self.run(shown.insert(found.kept(is_live)), turn.times);
            (is_pending, verdict) = (answer.is_pending(), at_once(answer));
            verdict.as_mut().ok()?.take_if(|_| self.update.mode != Mode::Settle)
        });
        let wrote = matches!(step, UpdateStep::Write(_, Purpose::Effect));
        let settled = verdict.as_mut().ok().and_then(Option::take).map(|it| it.annotation);
        let wrote = wrote || settled.is_some();
        // Otherwise each update behind this one would stop at the intent, and all before it would run again.
        let unlock = || match was_locked {
            true => self.write(turn, (found, found.clone()), Purpose::Housekeeping),
            false => Decision::Keep,
        };
        let (new, purpose) = match step {
            UpdateStep::Wait => return Ok((Progress::Again(CATCH_UP), unlock())),
            UpdateStep::Renew => return Ok((Progress::Renews(times), unlock())),
            UpdateStep::DecideParent(same) => {
                return Ok((
                    Progress::Again(0),
                    self.write(turn, (found, same), Purpose::Housekeeping),
                ));
            }
            UpdateStep::Answer => (None, Purpose::Housekeeping),
            UpdateStep::Write(new, purpose) => (Some(new), purpose),
        };
        let shown = shown.expect("the function has run");
        let decision = match (new, settled) {
            _ if is_pending => Decision::Pending,
            (_, Some(annotation)) if !annotation.is_empty() => {
                self.write(turn, (found, Version { annotation, ..shown.clone() }), purpose)
            }
            (Some(new), _) => self.write(turn, (found, new), purpose),
            (None, Some(_)) => Decision::Repeat,
            (None, None) => Decision::Keep,
        };
        // A refusal rests on what the function found, so it too stands only once the decision does.
        if let Err(reason) = verdict {
            return Ok((Progress::Failed(Error::NotApplied(reason)), decision));
        }
        let public = || seen::public(&shown, shown.content.is_some(), parent.watermark);
        let public = (!is_unsaved).then(public);
        Ok((Progress::Ran { found: shown, public, wrote }, decision))
    }

    fn write(&self, turn: &Turn, (old, new): (&Version, Version), purpose: Purpose) -> Decision {
        let (name, ballot) = (&self.update.name[..], turn.parent.ballot);
        let adds_nothing = new.content.is_none()
            || turn.is_full && !writes::grows(name, old, &new, self.is_refill);
        let plaintext = Plaintext { space: Space::User, name, body: Body::Plain(new) };
        let (goal, wall) = (self.update.mode.goal(), self.timing.began.wall);
        let replacement = writes::replacement(&plaintext, ballot, goal, purpose, wall);
        Decision::Write(Replacement { adds_nothing, ..replacement })
    }

    /// Calls the function for a transaction.
    fn renewal(
        &mut self,
        found: &Version,
        public: Option<record::Version>,
        times: Times,
    ) -> Option<Change> {
        let verdict = at_once(self.run(found, Some(times)));
        self.progress = match &verdict {
            Ok(change) => Progress::Ran { found: found.clone(), public, wrote: change.is_some() },
            Err(reason) => Progress::Failed(Error::NotApplied(reason.clone())),
        };
        verdict.ok().flatten()
    }

    fn conclude(&mut self, ended: Result<Option<Saved>, Error>) -> Option<Result<Answer, Error>> {
        let bare = Answer { bytes_read: self.bytes_read, ..Answer::default() };
        Some(match (ended, &mut self.progress) {
            (Err(error), Progress::Blocked)
                if error.is_retryable() && error.kind() == ErrorKind::Timeout =>
            {
                Err(Cause::Locked.into())
            }
            (Err(error), _) => Err(error),
            // It may have been absorbed, whatever its function had come to.
            (Ok(Some(certificate)), _) if self.update.mode == Mode::Put => {
                Ok(Answer { certificate: Some(certificate), ..bare })
            }
            (Ok(certificate), Progress::Ran { found, public, wrote }) => Ok(Answer {
                content: found.content.take().map(|content| content.map(Vec::from)),
                version: *public,
                certificate: certificate.filter(|_| *wrote),
                ..bare
            }),
            (Ok(_), Progress::Failed(error)) => Err(error.clone()),
            (Ok(_), Progress::Blocked | Progress::Again(_) | Progress::Renews(_)) => return None,
        })
    }
}

/// A function that has no answer yet writes nothing.
fn at_once(verdict: Poll<Verdict>) -> Verdict {
    if let Poll::Ready(verdict) = verdict { verdict } else { Ok(None) }
}
