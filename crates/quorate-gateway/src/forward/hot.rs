//! The keys that several gateways write. No answer rests on this.
//!
//! A key becomes *hot* when a write of it meets a rival. Its home then sees all of its writes, and tells its
//! origins for as long as those come from more than one gateway.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use quorate_client::Id;
use tokio::time::Instant;

/// How long a key stays hot after the last sign of a rival.
const TERM: Duration = Duration::from_secs(10);
const MAX_KEYS: usize = 16_384;
/// What each review leaves of a key's count of writes.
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
    /// How often it has lately been written here as at its home.
    hosted: f32,
    /// The key by which this gateway's last transaction on it went, if there has been one.
    pub(super) leader: Option<Id>,
    /// Whether its home has declined an update of it.
    pub(super) is_declined: bool,
}

impl HotKeys {
    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(super) fn get(&mut self, id: Id) -> Option<&mut Key> {
        self.keys.get_mut(&id)
    }

    pub(super) fn get_if_hot(&mut self, id: Id, now: Instant) -> Option<&mut Key> {
        self.get(id).filter(|key| now < key.hot_until)
    }

    pub(super) fn mark(&mut self, id: Id, now: Instant) {
        if self.keys.len() < MAX_KEYS || self.keys.contains_key(&id) {
            let (announced, last_writer, hosted, leader, is_declined) = Default::default();
            let new = Key { hot_until: now, announced, last_writer, hosted, leader, is_declined };
            self.keys.entry(id).or_insert(new).hot_until = now + TERM;
        }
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
        self.keys.values_mut().for_each(|key| key.hosted *= COOLING);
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
            writers.into_iter().flatten().for_each(|writer| home.host(KEY, writer, now));
            home.news(&mut told).into_iter().for_each(|id| origin.mark(id, now));
            is_hot
        });
        assert_eq!(Vec::from_iter(forwarded), Vec::from_iter(0..70));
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
