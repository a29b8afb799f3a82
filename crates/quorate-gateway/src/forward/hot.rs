//! The keys that several gateways write. No answer rests on this.
//!
//! A key becomes *hot* when a write of it meets a rival. Its home then sees all of its writes, and *announces* it to its
//! origins for as long as those come often, and from more than one gateway. A key that the home of the transactions
//! announces is *tied* to that, so that all gateways send its updates there too.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use quorate_client::Id;
use tokio::time::Instant;

use crate::transaction::Transaction;

/// How long a key stays hot after the last sign of a rival. It is announced again after half of that.
const TERM: Duration = Duration::from_secs(10);
/// A tie ends while its key is still hot, so the updates go straight to their group's home.
const TIE: Duration = TERM.saturating_sub(TERM.checked_div(4).expect("it is not zero"));
const MAX_KEYS: usize = 16_384;
/// A key is announced only after so many uses. One at which two payments met by chance must not draw its next ones to
/// the home, which can't leave them to others.
const OFTEN: u8 = 8;

/// How a call uses its keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Update,
    Transaction,
    /// A transaction that only locks them.
    Read,
}

impl Kind {
    pub(super) fn of(transaction: &Transaction) -> Self {
        match (transaction.may_update(), transaction.may_write()) {
            (true, _) => Self::Update,
            (false, true) => Self::Transaction,
            (false, false) => Self::Read,
        }
    }
}

#[derive(Default)]
pub(super) struct HotKeys {
    keys: HashMap<Id, Key>,
    /// The keys that it has lately announced as their home, and how many it announced before those.
    news: VecDeque<(Instant, Id)>,
    older_news: usize,
}

pub(super) struct Key {
    hot_until: Instant,
    /// When it was last announced here, and when last by the home of the transactions.
    announced: Option<Instant>,
    tied: Option<Instant>,
    /// The nonce of the gateway whose call on it came last.
    last_user: Option<u64>,
    /// How often it has been used here since it was announced, and whether by rivals.
    uses: u8,
    is_shared: bool,
    /// Whether its home has declined an update of it.
    pub(super) is_declined: bool,
}

impl Key {
    pub(super) fn is_tied(&self, now: Instant) -> bool {
        self.tied.is_some_and(|at| now < at + TIE)
    }
}

impl HotKeys {
    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(super) fn get(&mut self, id: Id) -> Option<&mut Key> {
        self.keys.get_mut(&id)
    }

    pub(super) fn get_if_hot(&self, id: Id, now: Instant) -> Option<&Key> {
        self.keys.get(&id).filter(|key| now < key.hot_until)
    }

    /// Makes a key hot, unless it is known already.
    pub(super) fn add(&mut self, id: Id, now: Instant) -> Option<&mut Key> {
        if self.keys.len() >= MAX_KEYS {
            return self.get(id);
        }
        let (announced, tied, last_user, uses, is_shared, is_declined) = Default::default();
        let hot_until = now + TERM;
        let new = Key { hot_until, announced, tied, last_user, uses, is_shared, is_declined };
        Some(self.keys.entry(id).or_insert(new))
    }

    /// Notes a sign of a rival.
    pub(super) fn mark(&mut self, id: Id, now: Instant) {
        self.add(id, now)
            .into_iter()
            .for_each(|it| (it.hot_until, it.is_shared) = (now + TERM, true));
    }

    /// Notes that the home of the transactions has announced a key.
    pub(super) fn tie(&mut self, id: Id, now: Instant) {
        self.mark(id, now);
        self.get(id).into_iter().for_each(|key| key.tied = Some(now));
    }

    /// Notes that this gateway runs a call on a key as its home, for the gateway with the nonce `user`. One that
    /// `is_large` counts as often, since it meets its rivals at other keys each time.
    pub(super) fn host(
        &mut self,
        (id, user): (Id, u64),
        (kind, is_large): (Kind, bool),
        may_announce: impl FnOnce() -> bool,
        now: Instant,
    ) {
        let Some(key) = self.keys.get_mut(&id) else { return };
        key.uses = key.uses.saturating_add(if is_large { OFTEN } else { 1 });
        // Reads alone keep no key hot.
        key.is_shared |=
            key.last_user.replace(user).is_some_and(|it| it != user) && kind != Kind::Read;
        let last = if kind == Kind::Update { key.announced } else { key.tied };
        let is_due = last.is_none_or(|at| at + TERM / 2 <= now);
        if is_due && key.is_shared && key.uses >= OFTEN && may_announce() {
            (key.announced, key.hot_until, key.uses, key.is_shared) =
                (Some(now), now + TERM, 0, false);
            key.tied = key.tied.max((kind != Kind::Update).then_some(now));
            self.news.push_back((now, id));
        }
    }

    /// The announcements that a link has yet to make, if it has `told` so many.
    pub(super) fn news(&self, told: &mut usize) -> Vec<Id> {
        let known = std::mem::replace(told, self.older_news + self.news.len());
        self.news.iter().skip(known.saturating_sub(self.older_news)).map(|(_, id)| *id).collect()
    }

    /// A key is kept past its term, or the last writes of a lone origin would make it hot anew.
    pub(super) fn review(&mut self, now: Instant) {
        self.keys.retain(|_, key| now < key.hot_until + TERM / 2);
        while self.news.pop_front_if(|(at, _)| *at + TERM / 2 <= now).is_some() {
            self.older_news += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const KEY: Id = Id([1; 16]);

    fn host(home: &mut HotKeys, (id, user): (Id, u64), kind: Kind, now: Instant) {
        home.add(id, now);
        (0..OFTEN).for_each(|_| home.host((id, user), (kind, false), || true, now));
    }

    #[test]
    fn a_key_stays_hot_only_while_several_gateways_write_it() {
        let (mut home, mut origin, mut told) = (HotKeys::default(), HotKeys::default(), 0);
        let start = Instant::now();
        origin.mark(KEY, start);
        let forwarded = (0..120).filter(|&second| {
            let now = start + second * SECOND;
            home.review(now);
            origin.review(now);
            let is_hot = origin.get_if_hot(KEY, now).is_some();
            let writers = [is_hot.then_some(1), (second < 60).then_some(2)];
            writers
                .into_iter()
                .flatten()
                .for_each(|it| host(&mut home, (KEY, it), Kind::Update, now));
            home.news(&mut told).into_iter().for_each(|id| origin.mark(id, now));
            is_hot
        });
        assert_eq!(Vec::from_iter(forwarded), Vec::from_iter(0..70));
    }

    #[test]
    fn a_key_is_announced_only_if_it_is_used_often_and_not_only_read() {
        let announces = |kind, is_large, users: &[u64]| {
            let (mut home, now) = (HotKeys::default(), Instant::now());
            home.add(KEY, now);
            users.iter().for_each(|user| home.host((KEY, *user), (kind, is_large), || true, now));
            !home.news(&mut 0).is_empty()
        };
        let often = [1, 2].repeat(4);
        assert!(
            announces(Kind::Transaction, false, &often) && !announces(Kind::Read, false, &often)
        );
        assert!(!announces(Kind::Transaction, false, &often[1..]));
        assert!(announces(Kind::Transaction, true, &[1, 2]));
        assert!(!announces(Kind::Transaction, true, &[1; 20]));
    }

    #[test]
    fn it_holds_only_so_many_keys_and_forgets_them() {
        let (mut hot, now) = (HotKeys::default(), Instant::now());
        for id in (0..2 * MAX_KEYS as u128).map(|id| Id(id.to_le_bytes())) {
            [1, 2].into_iter().for_each(|user| host(&mut hot, (id, user), Kind::Update, now));
        }
        assert_eq!((hot.keys.len(), hot.news(&mut 0).len()), (MAX_KEYS, MAX_KEYS));
        hot.review(now + 2 * TERM);
        assert!(hot.is_empty() && hot.news(&mut 0).is_empty());
    }
}
