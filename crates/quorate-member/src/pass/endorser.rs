//! One namespace's endorsements: the replica's own, and the horizons that the members' make.

use super::books::Books;
use super::source::Source;
use super::view::View;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::horizon::Endorsement;
use quorate_protocol::rules::endorse::{certify, endorsable, is_of_latest, ripe};
use quorate_protocol::time::{Micros, Now};

/// Claims are sampled, and clocks endorsed, this many times in a grace.
const STEPS: Micros = 8;

#[derive(Default)]
pub(super) struct Endorser {
    own: Option<Signed<Endorsement>>,
    /// The highest ballot that an era or a writer has hurried, and until when it waits for all members' claims.
    hurried: (Ballot, Micros),
    /// When it may next ask a writer for the time.
    ask_at: Micros,
    /// When it first looked at the ledger's claims, and the time of the last of them then.
    resumed: Option<(Micros, Micros)>,
}

/// The watermark that each member has claimed in its present incarnation.
pub(super) fn claims(view: &View, books: &Books, sources: &[Source]) -> Vec<(usize, Ballot)> {
    let claim = |(member, source): (usize, &Source)| {
        (member, if view.me() == Some(member) { books.durable().watermark } else { source.claim })
    };
    sources.iter().enumerate().map(claim).collect()
}

impl Endorser {
    pub(super) fn own(&self) -> Option<&Signed<Endorsement>> {
        self.own.as_ref()
    }

    pub(super) fn hurry(&mut self, now: Micros, view: &View, first: Ballot) {
        if first > self.hurried.0 {
            self.hurried = (first, now + view.settings.hurried_wait);
        }
    }

    /// Whether it has yet to endorse the latest hurried ballot.
    pub(super) fn is_hurrying(&self) -> bool {
        self.own.as_ref().map_or(Ballot::ZERO, |own| own.body.watermark) < self.hurried.0
    }

    pub(super) fn next_wake(&self, now: Micros, view: &View) -> Micros {
        let step = now + view.settings.grace / STEPS;
        if self.hurried.1 > now { step.min(self.hurried.1) } else { step }
    }

    /// Whether to ask a writer for the time now.
    pub(super) fn wants_clock(&mut self, now: Now, view: &View, books: &Books) -> bool {
        let step = view.settings.grace / STEPS;
        let is_old = books.latest().signed_clock.saturating_add(step) <= now.wall;
        let is_due = is_old && self.ask_at <= now.steady;
        if is_due {
            self.ask_at = now.steady + step;
        }
        is_due
    }

    /// Signs what a voter may endorse. It first waits until the ledger on disk says that it may have.
    pub(super) fn endorse(&mut self, now: Now, view: &View, books: &mut Books, sources: &[Source]) {
        // A namespace that has only had readers keeps no ledger on the disk.
        if !view.may_endorse() || books.durable().is_suspect() || books.durable().is_unused() {
            return;
        }
        let by_all = view.faults().reached_by_all(claims(view, books, sources)).unwrap_or_default();
        let a_grace_ago = self.ripen(now.steady, view.settings.grace, books, by_all);
        // Slots that have been joined catch up with each other's horizons, with no second grace.
        let (joined_ripe, joined) = joined_horizons(books, sources);
        let a_grace_ago = a_grace_ago.max(joined_ripe);
        let ripe = ripe(books.durable().watermark, by_all, a_grace_ago);
        let (first, waits_until) = self.hurried;
        let hurried =
            if first <= by_all || waits_until <= now.steady { first } else { Ballot::ZERO };
        let watermark = endorsable(books.durable().watermark, ripe, hurried);
        let watermark = watermark.max(joined);
        books.raise_endorsed(watermark);
        if watermark == Ballot::ZERO || books.durable().endorsed < watermark {
            return;
        }
        let (ripe, signed_clock) = (ripe.min(watermark), books.durable().signed_clock);
        let new = Endorsement {
            scope: view.scope(),
            namespace: books.namespace(),
            watermark,
            ripe,
            clock: now.wall.min(signed_clock),
            incarnations: view.durable_numbers(),
        };
        let is_news = |old: &Endorsement| {
            old.watermark < new.watermark
                || old.ripe < new.ripe
                || old.clock > now.wall
                || old.clock.saturating_add(view.settings.grace / STEPS) <= new.clock
                || old.clock < new.clock
                    && new.clock < now.wall.saturating_sub(view.settings.grace / STEPS)
                || (old.scope, &old.incarnations) != (new.scope, &new.incarnations)
        };
        if self.own.as_ref().is_none_or(|own| is_news(&own.body)) {
            self.own = Some(Signed::new(&view.cluster, &view.secret, new));
        }
    }

    /// Samples what all members claim, and returns what they claimed a grace ago.
    ///
    /// Samples age by the steady clock, so no step of the wall clock shortens a grace. A restart goes on from
    /// the last one, so they are taken for as long as any claim waits.
    fn ripen(
        &mut self,
        steady: Micros,
        grace: Micros,
        books: &mut Books,
        by_all: Ballot,
    ) -> Ballot {
        let mut claimed = books.latest().claimed.clone();
        let (last_at, last) = claimed.last().copied().unwrap_or_default();
        let (since, from) = *self.resumed.get_or_insert((steady, last_at));
        let now = from + (steady - since);
        let ripe = claimed.partition_point(|(at, _)| at + grace <= now).checked_sub(1);
        let watermark = ripe.map_or(Ballot::ZERO, |ripe| claimed[ripe].1);
        let highest = last.max(by_all);
        if watermark < highest && (claimed.is_empty() || last_at + grace / STEPS <= now) {
            claimed.push((now, highest));
        }
        claimed.drain(..ripe.unwrap_or(0));
        books.set_claimed(claimed);
        watermark
    }

    /// Makes the best horizons of the members' latest endorsements.
    pub(super) fn certify(&self, view: &View, books: &mut Books, sources: &[Source]) {
        let known = view.numbers();
        let latest = sources.iter().enumerate().filter_map(|(member, source)| {
            let signed = if view.me() == Some(member) { &self.own } else { &source.endorsement };
            let body = &signed.as_ref()?.body;
            let counts = is_of_latest(&known, member, &body.incarnations)
                && body.scope == view.scope()
                && body.watermark >= books.latest().restored;
            counts.then_some((member, signed.as_ref()?))
        });
        let latest = Vec::from_iter(latest);
        let best = [
            certify(&view.group().scope, &latest, |it| it.watermark),
            certify(&view.group().scope, &latest, |it| it.clock),
            certify(&view.group().scope, &latest, |it| it.ripe.min(it.watermark)),
        ];
        for certificate in best.iter().flatten() {
            books.learn_certificate(view, certificate);
        }
    }
}

/// The highest ripe part among its own head starts and those of its peers whose horizons it has, and the highest of
/// their horizons that its watermark has reached.
fn joined_horizons(books: &Books, sources: &[Source]) -> (Ballot, Ballot) {
    let (own, shown) = (books.durable(), sources.iter().flat_map(|it| it.head_starts.iter()));
    let reached = shown.filter(|it| it.is_reached_by(own.horizon, own.ripe));
    let joined = own.head_starts.iter().chain(reached);
    let horizons = joined.clone().map(|it| it.horizon.ballot).filter(|it| *it <= own.watermark);
    (joined.map(|it| it.ripe).max().unwrap_or_default(), horizons.max().unwrap_or_default())
}
