//! The keys that several gateways write. No answer rests on this.
//!
//! A key becomes *hot* when a write of it meets a rival. Its home then sees all of its writes, and tells its
//! origins for as long as those come from more than one gateway.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use quorate_client::Id;
use smallvec::SmallVec;
use tokio::time::Instant;

/// How long a key stays hot after the last sign of a rival.
const TERM: Duration = Duration::from_secs(10);
const MAX_KEYS: usize = 16_384;
/// What each review leaves of a key's heat.
const COOLING: f32 = 0.9;

#[derive(Default)]
pub(super) struct HotKeys {
    keys: HashMap<Id, Key>,
    /// The keys that it has lately announced as their home, and how many it announced before those.
    news: VecDeque<(Instant, Id)>,
    older_news: usize,
}

pub(super) struct Key {
    hot_until: Instant,
    announced: Option<Instant>,
    /// The nonce of the gateway whose write of it came last.
    last_writer: Option<u64>,
    /// How often this gateway's callers have lately written it.
    heat: f32,
    /// How often it has lately been written here as at its home.
    hosted: f32,
    /// The key by which its last write went.
    leader: Option<Id>,
    /// Whether they have done so in a transaction.
    pub(super) is_transacted: bool,
    /// Whether its home has declined an update of it.
    pub(super) is_declined: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Hottest {
    pub(super) id: Id,
    /// Whether one of the command's hot keys last went by another key, and so perhaps to another home.
    pub(super) crosses: bool,
}

impl HotKeys {
    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(super) fn get(&mut self, id: Id) -> Option<&mut Key> {
        self.keys.get_mut(&id)
    }

    pub(super) fn mark(&mut self, id: Id, now: Instant) {
        if self.keys.len() < MAX_KEYS || self.keys.contains_key(&id) {
            let (announced, last_writer, heat, hosted, leader) = Default::default();
            let (hot_until, is_transacted, is_declined) = (now, false, false);
            let new = Key {
                hot_until,
                announced,
                last_writer,
                heat,
                hosted,
                leader,
                is_transacted,
                is_declined,
            };
            self.keys.entry(id).or_insert(new).hot_until = now + TERM;
        }
    }

    /// Counts a command on these keys, and gives the hot one that is used most. Of keys that are used about as much,
    /// as a balance and its history are, every gateway picks the same.
    pub(super) fn hottest(&mut self, ids: &[Id], now: Instant) -> Option<Hottest> {
        let heat = |id: &Id| {
            let key = self.keys.get_mut(id).filter(|key| now < key.hot_until)?;
            key.heat += 1.0;
            Some((*id, key.heat))
        };
        let hot = SmallVec::<[_; 8]>::from_iter(ids.iter().filter_map(heat));
        let most = hot.iter().map(|it| it.1).fold(0.0, f32::max);
        let id = hot.iter().filter(|it| 2.0 * it.1 > most).map(|it| it.0).max()?;
        let last_leaders = hot.iter().filter_map(|it| self.keys.get_mut(&it.0)?.leader.replace(id));
        Some(Hottest { id, crosses: last_leaders.filter(|it| *it != id).count() > 0 })
    }

    /// The key that it has lately hosted most.
    pub(super) fn busiest(&self) -> Option<Id> {
        let hosted = self.keys.iter().filter(|(_, key)| key.hosted >= 1.0);
        hosted.max_by(|a, b| a.1.hosted.total_cmp(&b.1.hosted)).map(|(id, _)| *id)
    }

    /// Notes that this gateway runs a write of a key as its home, for the gateway with the nonce `writer`.
    pub(super) fn host(&mut self, id: Id, writer: u64, now: Instant) {
        if !self.keys.contains_key(&id) {
            self.mark(id, now);
        }
        let Some(key) = self.keys.get_mut(&id) else { return };
        key.hosted += 1.0;
        let is_shared = key.last_writer.replace(writer) != Some(writer);
        if is_shared && key.announced.is_none_or(|at| at + TERM / 2 <= now) {
            (key.announced, key.hot_until) = (Some(now), now + TERM);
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
        self.keys
            .values_mut()
            .for_each(|key| (key.heat, key.hosted) = (key.heat * COOLING, key.hosted * COOLING));
        while self.news.pop_front_if(|(at, _)| *at + TERM / 2 <= now).is_some() {
            self.older_news += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const KEYS: [Id; 3] = [Id([1; 16]), Id([2; 16]), Id([3; 16])];

    #[test]
    fn a_key_stays_hot_only_while_several_gateways_write_it() {
        let (mut home, mut origin, mut told) = (HotKeys::default(), HotKeys::default(), 0);
        let start = Instant::now();
        origin.mark(KEYS[0], start);
        let forwarded = (0..120).filter(|&second| {
            let now = start + second * SECOND;
            home.review(now);
            origin.review(now);
            let is_hot = origin.hottest(&KEYS, now).is_some();
            let writers = [is_hot.then_some(1), (second < 60).then_some(2)];
            writers.into_iter().flatten().for_each(|writer| home.host(KEYS[0], writer, now));
            home.news(&mut told).into_iter().for_each(|id| origin.mark(id, now));
            is_hot
        });
        assert_eq!(Vec::from_iter(forwarded), Vec::from_iter(0..70));
    }

    #[test]
    fn a_command_goes_by_the_key_that_is_used_most() {
        let (mut hot, now) = (HotKeys::default(), Instant::now());
        KEYS[..2].iter().for_each(|&id| hot.mark(id, now));
        let mut hottest = |ids: &[Id]| hot.hottest(ids, now).map(|it| it.id);
        assert_eq!(hottest(&KEYS[2..]), None);
        assert_eq!(hottest(&KEYS[..1]), Some(KEYS[0]));
        assert_eq!(hottest(&KEYS), Some(KEYS[0]));
        assert!((0..100).all(|_| hottest(&KEYS) == Some(KEYS[1])), "they are used about as much");
    }

    #[test]
    fn it_holds_only_so_many_keys_and_forgets_them() {
        let (mut hot, now) = (HotKeys::default(), Instant::now());
        (0..2 * MAX_KEYS as u128).for_each(|id| hot.host(Id(id.to_le_bytes()), 1, now));
        assert_eq!((hot.keys.len(), hot.news(&mut 0).len()), (MAX_KEYS, MAX_KEYS));
        hot.review(now + 2 * TERM);
        assert!(hot.is_empty() && hot.news(&mut 0).is_empty());
    }
}
