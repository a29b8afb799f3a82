//! A write that its origin has sent to a home.
//!
//! The home gives it only an effect to which the origin has consented, and asks about a second only once the
//! first can't succeed. So if the home falls silent, the last such effect alone is in doubt. The origin
//! resolves it, and then gives the replies that it was shown, or has the write run again.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use quorate_engine::composite::Effect;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::homes::{Route, Target};
use super::hot::Kind;
use super::link::{Place, Sent};
use super::{Finish, Homes, Job, MAX_FORWARDED, MAX_UPDATED, Work, checks};
use crate::budget::Reservation;
use crate::call::Call;
use crate::found::{Done, Found};
use crate::guest::Proposal;
use crate::judge::{Caller, Judge};
use crate::order::Cutoffs;
use crate::outcome::{Failure, NO_ROOM, OVERDUE, Outcome, size};
use crate::scripts::Eval;
use crate::snapshot::AtHome;
use crate::store::Operation;
use crate::transact::{self};

const HOME_LOST: &str = "the gateway that ran the command for this one did not finish it in time";
/// A write runs at its origin once homes have dismissed it so often, since that is too far away for them.
const DISMISSALS: u32 = 3;

/// What decides on a home's questions about one write.
pub(super) struct Assent {
    caller: Caller,
    latest: Instant,
    room: Reservation,
    /// The last effect to which it has consented, and the replies if that succeeds.
    given: Option<(Effect, Vec<Outcome>)>,
}

impl Assent {
    pub(super) fn answer(&mut self, effect: Effect, proposal: Proposal) -> bool {
        let Proposal { admitted, replies } = proposal;
        let holds =
            |(received, it): &(_, Vec<u8>)| self.caller.admits(*received, &Cutoffs::decode(it));
        let consents =
            Instant::now() < self.latest && admitted.iter().all(holds) && self.fits(&replies);
        if consents {
            self.given = Some((effect, replies));
        }
        consents
    }

    fn fits(&mut self, replies: &[Outcome]) -> bool {
        self.room.clear();
        self.room.grow(replies.iter().map(size).sum(), true)
    }
}

/// An operation, as a connection's queue is given it.
pub(super) struct Errand {
    pub(super) key: Bytes,
    pub(super) operation: Operation,
    pub(super) deadline: Instant,
}

/// An errand's stay at one home.
struct Trip {
    target: Target,
    caller: Caller,
    sent: Sent,
    _place: Option<Place>,
}

impl Errand {
    /// Sends it at once if it has a home. The future gives it back if it must run here after all.
    pub(super) fn send(
        mut self,
        homes: &Arc<Homes>,
    ) -> Result<BoxFuture<'static, Result<Found, Self>>, Self> {
        // A snapshot that has a way home locks sooner. Without homes, each gateway would do so for itself.
        if let Operation::Call(Call::Snapshot(snapshot), room) = &mut self.operation
            && homes.is_enabled()
        {
            snapshot.at_home = Some(at_home(homes.clone(), room.another(), self.deadline));
        }
        self.dispatch(homes, true)
    }

    /// The same, but it is [read](Self::read) only on its first try.
    fn dispatch(
        self,
        homes: &Arc<Homes>,
        is_first_try: bool,
    ) -> Result<BoxFuture<'static, Result<Found, Self>>, Self> {
        let latest = transact::latest(self.deadline);
        match (
            self.route(homes).and_then(|route| self.set_out(homes, route, latest)),
            &self.operation,
        ) {
            (Some(trip), _) => Ok(self.follow(homes.clone(), trip, latest).boxed()),
            (None, Operation::Call(Call::Transact(it), _)) if it.may_update() => Err(self),
            (None, Operation::Call(Call::Transact(it), _))
                if is_first_try
                    && !it.locks()
                    && (it.is_merged
                        || !it.may_write() && homes.settings.clients.borrow().may_write()) =>
            {
                Ok(self.read(homes.clone()).boxed())
            }
            (None, Operation::Call(Call::Transact(it), _)) if it.may_write() || it.locks() => {
                Ok(self.stay(homes.clone(), latest))
            }
            _ => Err(self),
        }
    }

    /// Runs commands that are likely only to read here, with no lock. If their keys keep changing, it locks them as a write would, and so at
    /// their home. Locks that every gateway took for itself would hold up the home, and fail its writes.
    async fn read(mut self, homes: Arc<Homes>) -> Result<Found, Self> {
        let Operation::Call(Call::Transact(transaction), room) = &mut self.operation else {
            return Err(self);
        };
        let mut unlocked = transaction.clone();
        unlocked.spares_locks = true;
        let (call, clients) = (Call::Transact(unlocked), homes.settings.clients.clone());
        let has_time = || Instant::now() + homes.settings.timeout / 8 < self.deadline;
        match call.run(clients, self.deadline, room.another()).await {
            // A script that has only read so far may have written this time.
            Err(it) if it.is_timeout && !it.outcome_unknown && has_time() => {
                transaction.lock_reads()
            }
            found => return Ok(found),
        }
        // A script that has declared no key has none to lock, so its snapshot locks those that it finds.
        self.dispatch(&homes, false)?.await
    }

    /// Runs a transaction here, and recalls it if it waits for a key that has turned out to have a home. The
    /// first transactions of a crowd would otherwise take turns until their timeouts.
    fn stay(self, homes: Arc<Homes>, latest: Instant) -> BoxFuture<'static, Result<Found, Self>> {
        self.run_until_recalled(homes, latest).boxed()
    }

    async fn run_until_recalled(
        mut self,
        homes: Arc<Homes>,
        latest: Instant,
    ) -> Result<Found, Self> {
        let Operation::Call(Call::Transact(transaction), room) = &self.operation else {
            return Err(self);
        };
        let Some((Judge::Own(caller), received)) = transaction.order.clone() else {
            return Err(self);
        };
        let (recall, mut own) = (CancellationToken::new(), transaction.clone());
        own.order = Some((Judge::Recallable(caller, recall.clone()), received));
        let mut run = pin!(Call::Transact(own).run(
            homes.settings.clients.clone(),
            self.deadline,
            room.another()
        ));
        let (timeout, mut moved) = (homes.settings.timeout, None);
        while moved.is_none() && Instant::now() + timeout / 3 < self.deadline {
            // All leave together once there is a way, or those that were left would take the next place in the key's line.
            tokio::select! {
                biased;
                found = &mut run => return Ok(found),
                _ = timeout_at(Instant::now() + timeout / 8, homes.linked.notified()) => {}
            }
            moved = self.route(&homes).filter(|route| route.hot.is_some() && self.can_go_home());
        }
        let Some(route) = moved else { return Ok(run.await) };
        recall.cancel();
        match run.await {
            Err(failure) if !failure.outcome_unknown => match self.set_out(&homes, route, latest) {
                Some(trip) => Box::pin(self.follow(homes, trip, latest)).await,
                None => Err(self),
            },
            found => Ok(found),
        }
    }

    /// A script's first calls begin before anything is known of it, and so lock no key.
    fn can_go_home(&mut self) -> bool {
        let Operation::Call(Call::Transact(transaction), _) = &mut self.operation else {
            return false;
        };
        transaction.lock_likely_writes();
        transaction.pack().is_some()
    }

    fn route(&self, homes: &Homes) -> Option<Route> {
        match &self.operation {
            Operation::Update(it) | Operation::Overwrite(it)
                if !it.writes_once && it.shortage.is_none() && it.size() <= MAX_UPDATED =>
            {
                homes.route([&self.key].into_iter(), Kind::Update)
            }
            Operation::Call(Call::Transact(it), _)
                if it.payload() <= MAX_FORWARDED && (it.may_write() || it.locks()) =>
            {
                homes.route(it.keys(), Kind::of(it))
            }
            _ => None,
        }
    }

    fn set_out(
        &self,
        homes: &Homes,
        Route { target, hot, link, place }: Route,
        latest: Instant,
    ) -> Option<Trip> {
        let (work, judge, room) = match &self.operation {
            Operation::Update(batch) | Operation::Overwrite(batch) => {
                let (key, items) = (self.key.clone(), batch.items.to_vec());
                let (must_write, reading) = (batch.must_write, batch.reading);
                (Work::Update { key, items, must_write, reading }, &batch.judge, batch.room())
            }
            // A slow script with a hot key goes too, or one slow run would give that key a second home.
            Operation::Call(Call::Transact(it), room)
                if hot.is_some() || !it.scripts().any(Eval::is_slow) =>
            {
                let packed = it.pack()?;
                // No run here will show that it is quick again, and until then it would join no wave.
                it.scripts().for_each(|eval| eval.habits.is_slow.set(false));
                (Work::Transact(packed), it.judge(), room.another())
            }
            _ => return None,
        };
        borsh::object_length(&work).ok().filter(|bytes| *bytes <= MAX_FORWARDED)?;
        let caller = judge.caller()?.clone();
        // Reads alone keep no key hot.
        let is_read = matches!(&self.operation, Operation::Call(call, _) if !call.may_write());
        let job = Job::Write { hot: hot.filter(|_| !is_read), caller: caller.describe(), work };
        let assent = Assent { caller: caller.clone(), latest, room, given: None };
        homes.sent.inc();
        Some(Trip {
            target,
            caller,
            sent: link.run(job, self.deadline, Some(assent)),
            _place: place,
        })
    }

    async fn follow(
        self,
        homes: Arc<Homes>,
        mut trip: Trip,
        latest: Instant,
    ) -> Result<Found, Self> {
        let (timeout, overdue) = (homes.settings.timeout, Failure::not_applied(OVERDUE));
        let (mut dismissals, mut has_left) = (0, false);
        loop {
            let Trip { target, caller, sent, _place } = trip;
            let link = sent.link.clone();
            let (finish, assent) = sent.finish(timeout_at(latest, caller.has_left())).await;
            if matches!(finish, Finish::Failed(_) | Finish::Unknown) {
                checks::suspect(&link, &homes.settings);
            }
            let mut assent = assent.expect("a write has one");
            has_left |= link.has_been_up();
            dismissals += u32::from(matches!(finish, Finish::Dismissed));
            let has_time = || Instant::now() + timeout / 8 < self.deadline;
            match (finish, assent.given.take()) {
                (Finish::Committed, Some((_, replies))) => {
                    return Ok(self.succeed(replies, assent.room));
                }
                (Finish::Read(replies), _) if assent.fits(&replies) => {
                    return Ok(self.succeed(replies, assent.room));
                }
                (Finish::Read(_), _) => return Ok(Err(Failure::not_applied(NO_ROOM))),
                // What a busy home has refused would only get in its way from here.
                (Finish::Failed(it), _) => {
                    let is_own = !it.is_overload && !it.is_timeout && has_time();
                    return if is_own { Err(self) } else { Ok(Err(it)) };
                }
                (Finish::Declined | Finish::Unsupported, _) => {
                    let is_update = !matches!(self.operation, Operation::Call(..));
                    let id = homes.settings.client().id(&self.key);
                    homes.with_hot(|keys| keys.get(id).map(|key| key.is_declined |= is_update));
                    return if has_time() { Err(self) } else { Ok(Err(overdue)) };
                }
                (Finish::Unknown, Some((effect, replies))) => {
                    let resolving = resolve(&homes, target, &effect);
                    match caller.wait_for(resolving, (!self.must_resolve()).then_some(latest)).await
                    {
                        Some(true) => return Ok(self.succeed(replies, assent.room)),
                        Some(false) => {}
                        None => return Ok(Err(self.unknown(effect))),
                    }
                }
                (Finish::Unknown | Finish::Committed, None) | (Finish::Dismissed, _) => {}
            }
            let is_awaited = Instant::now() < caller.due || !caller.sender.leaving.is_cancelled();
            // An attempt that times out at the next home holds the key until it has been rolled back.
            let is_late = Instant::now() + timeout / 2 >= self.deadline;
            if is_awaited && has_time() && (is_late && !has_left || dismissals == DISMISSALS) {
                return Err(self);
            } else if is_late || !is_awaited {
                return Ok(Err(Failure { is_timeout: true, ..Failure::not_applied(HOME_LOST) }));
            }
            match self.route(&homes).and_then(|route| self.set_out(&homes, route, latest)) {
                Some(next) => trip = next,
                // The gateways that it knows of may all have died, and the next have yet to list themselves.
                None if self.is_writing_transaction() => return self.stay(homes, latest).await,
                None => return Err(self),
            }
        }
    }

    fn is_writing_transaction(&self) -> bool {
        matches!(&self.operation, Operation::Call(Call::Transact(it), _) if it.may_write() && !it.may_update())
    }

    fn must_resolve(&self) -> bool {
        matches!(&self.operation, Operation::Call(Call::Transact(it), _) if it.must_resolve)
    }

    fn succeed(self, mut replies: Vec<Outcome>, room: Reservation) -> Found {
        let (Operation::Update(batch) | Operation::Overwrite(batch)) = self.operation else {
            return replies
                .pop()
                .unwrap_or_else(|| Err(Failure::unknown(HOME_LOST)))
                .map(Done::Reply);
        };
        batch.adopt(replies.into(), room);
        Ok(Done::Value(None, None))
    }

    /// The caller of an update is told to settle its key, as it is without a home.
    fn unknown(&self, effect: Effect) -> Failure {
        match (&self.operation, effect) {
            (Operation::Call(Call::Transact(it), _), Effect::Attempt(attempt))
                if !it.may_update() =>
            {
                Failure::undecided(HOME_LOST, attempt)
            }
            _ => Failure::unknown(HOME_LOST),
        }
    }
}

/// A snapshot's way to the home of the keys that it must lock.
fn at_home(homes: Arc<Homes>, room: Reservation, deadline: Instant) -> AtHome {
    Arc::new(move |transaction, bytes| {
        let operation = Operation::Call(Call::Transact(transaction.into()), room.another());
        let (errand, homes) = (Errand { key: Bytes::new(), operation, deadline }, homes.clone());
        Box::pin(async move {
            let route = (bytes <= MAX_FORWARDED).then(|| errand.route(&homes))??;
            let latest = transact::latest(deadline);
            let trip = errand.set_out(&homes, route, latest)?;
            errand.follow(homes, trip, latest).await.ok()
        })
    })
}

/// It first asks the key's next home, since all origins would otherwise take turns on one record.
async fn resolve(homes: &Homes, target: Target, effect: &Effect) -> Option<bool> {
    if let Some(link) = homes.home_of(target) {
        let deadline = Instant::now() + homes.settings.timeout / 3;
        let sent = link.run(Job::Resolve(effect.clone()), deadline, None);
        match sent.finish(sleep_until(deadline)).await {
            (Finish::Committed, _) => return Some(true),
            (Finish::Declined, _) => return Some(false),
            _ => {}
        }
    }
    transact::until_resolved(|| homes.resolver.resolve(homes.settings.client(), effect)).await
}
