//! When each of a namespace's unsettled keys is looked up. A mistake here can only make a pass slow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::api::Settings;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::table::{Table, prefetch, table};
use quorate_protocol::time::Micros;

/// The members that may have a hint for one key, which saves asking them all. In a huge group, several share a bit.
#[derive(Clone, Copy, Default)]
pub(super) struct Hinters(u32);

impl Hinters {
    fn bit(member: usize) -> u32 {
        1 << (member % u32::BITS as usize)
    }

    /// Those of a group of this size.
    pub(super) fn among(self, size: usize) -> impl Iterator<Item = usize> + Clone {
        (0..if self.0 == 0 { 0 } else { size }).filter(move |it| self.0 & Self::bit(*it) != 0)
    }
}

#[derive(Clone, Copy, Default)]
struct Item {
    /// How many lookups have left it unsettled.
    tries: u32,
    hinters: Hinters,
    /// The top that a listing has named, until the key's first lookup ends.
    listed: Option<Fingerprint>,
}

/// A key stays from its first hint until it is [done](Agenda::done), and is in one lookup at a time.
pub(super) struct Agenda {
    items: Table<Id, Item>,
    /// In the order of a peer's log, in which they are cheapest to fetch.
    fresh: VecDeque<Id>,
    later: BTreeSet<(Micros, Id)>,
    /// When each of those is due, unless it has been tried.
    untried: Table<Id, Micros>,
    /// Those that have been offered to writers.
    offered: BTreeSet<Id>,
    /// Those whose last lookups ended while there was no room.
    turned_away: BTreeSet<Id>,
    /// One that more than f members have lost, and those members.
    lost: Option<(Id, Vec<usize>)>,
    /// One that had no current candidate in its last lookup, which needed every member, and those that disagreed.
    disputed: Option<(Id, BTreeSet<usize>)>,
    /// Each witness against a doubted key, with the last such key.
    witnesses: BTreeMap<usize, Id>,
    /// Whether the last lookup was of fresh keys.
    was_fresh: bool,
}

impl Agenda {
    pub(super) fn new(seed: u64) -> Self {
        let (fresh, later, offered) = Default::default();
        Self {
            items: table(seed),
            fresh,
            later,
            untried: table(seed),
            offered,
            turned_away: BTreeSet::new(),
            lost: None,
            disputed: None,
            witnesses: BTreeMap::new(),
            was_fresh: false,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    pub(super) fn prefetch(&self, ids: impl Iterator<Item = Id>) {
        prefetch(&self.items, ids);
    }

    pub(super) fn hinters(&self, id: &Id) -> Hinters {
        self.items.get(id).map(|it| it.hinters).unwrap_or_default()
    }

    pub(super) fn has_fresh(&self) -> bool {
        !self.fresh.is_empty()
    }

    pub(super) fn fresh_len(&self) -> usize {
        self.fresh.len()
    }

    /// Whether the key has been added, and no lookup of it has ended since.
    pub(super) fn is_untried(&self, id: &Id) -> bool {
        self.items.get(id).is_some_and(|it| it.tries == 0)
    }

    /// When a key is next due.
    pub(super) fn due(&self) -> Micros {
        if self.has_fresh() { 0 } else { self.later.first().map_or(Micros::MAX, |(at, _)| *at) }
    }

    /// Adds a key that is due at once, or else `at` some time.
    pub(super) fn add(&mut self, id: Id, at: Option<Micros>) {
        self.add_with(id, at, Hinters::default());
    }

    /// The same for a key for which this member has a hint.
    pub(super) fn add_hinted(&mut self, id: Id, at: Option<Micros>, member: usize) {
        self.add_with(id, at, Hinters(Hinters::bit(member)));
    }

    /// Adds a key that a listing has named, unless it has been added before. Returns whether its first lookup is still
    /// to end, and is for a listing.
    pub(super) fn add_listed(&mut self, id: Id, top: Fingerprint) -> bool {
        let new = || {
            self.fresh.push_back(id);
            Item { listed: Some(top), ..Item::default() }
        };
        self.items.entry(id).or_insert_with(new).listed.is_some()
    }

    pub(super) fn listed(&self, id: &Id) -> Option<Fingerprint> {
        self.items.get(id)?.listed
    }

    fn add_with(&mut self, id: Id, at: Option<Micros>, hinters: Hinters) {
        let known = self.items.len();
        self.items.entry(id).or_default().hinters.0 |= hinters.0;
        let is_new = self.items.len() > known;
        match at {
            Some(at) if is_new => {
                self.later.insert((at, id));
                self.untried.insert(id, at);
            }
            None if is_new => self.fresh.push_back(id),
            None if let Some(at) = self.untried.remove(&id) => {
                self.later.remove(&(at, id));
                self.fresh.push_back(id);
            }
            _ => {}
        }
    }

    /// Takes keys for one lookup. Fresh ones and later ones take turns. Returns them, and the most tries of any.
    pub(super) fn take(&mut self, now: Micros, limit: usize) -> (Vec<Id>, u32) {
        let is_due = |later: &BTreeSet<(Micros, Id)>| later.first().is_some_and(|it| it.0 <= now);
        self.was_fresh = self.has_fresh() && !(self.was_fresh && is_due(&self.later));
        if self.was_fresh {
            return (self.fresh.drain(..limit.min(self.fresh.len())).collect(), 0);
        }
        let due = std::iter::from_fn(|| is_due(&self.later).then(|| self.later.pop_first())?);
        let ids = Vec::from_iter(due.take(limit).map(|(_, id)| id));
        ids.iter().for_each(|id| _ = self.untried.remove(id));
        let tries = ids.iter().map(|id| self.items[id].tries).max().unwrap_or(0);
        (ids, tries)
    }

    pub(super) fn done(&mut self, id: &Id) {
        self.items.remove(id);
        self.offered.remove(id);
        self.turned_away.remove(id);
        self.note_losers(*id, None);
        self.note_dispute(*id, None);
        self.note_witnesses(*id, &[]);
    }

    /// Notes the members that have lost a key, if they are more than f.
    pub(super) fn note_losers(&mut self, id: Id, members: Option<Vec<usize>>) {
        let other = self.lost.take().filter(|it| it.0 != id);
        self.lost = members.map(|members| (id, members)).or(other);
    }

    pub(super) fn note_dispute(&mut self, id: Id, members: Option<BTreeSet<usize>>) {
        let other = self.disputed.take().filter(|it| it.0 != id);
        self.disputed = members.map(|members| (id, members)).or(other);
    }

    pub(super) fn note_witnesses(&mut self, id: Id, members: &[usize]) {
        self.witnesses.retain(|_, doubted| *doubted != id);
        self.witnesses.extend(members.iter().map(|member| (*member, id)));
    }

    pub(super) fn witnesses(&self) -> impl Iterator<Item = usize> {
        self.witnesses.keys().copied()
    }

    pub(super) fn disputed(&self) -> Option<&(Id, BTreeSet<usize>)> {
        self.disputed.as_ref()
    }

    pub(super) fn losers(&self) -> Option<&[usize]> {
        self.lost.as_ref().map(|(_, members)| &members[..])
    }

    pub(super) fn note_room(&mut self, id: Id, has_room: bool) {
        _ = if has_room { self.turned_away.remove(&id) } else { self.turned_away.insert(id) };
    }

    /// Whether some key waits for room.
    pub(super) fn lacks_room(&self) -> bool {
        !self.turned_away.is_empty()
    }

    pub(super) fn note_offer(&mut self, id: Id) {
        self.offered.insert(id);
    }

    /// One key that waits for a writer.
    pub(super) fn offered(&self) -> Option<Id> {
        self.offered.first().copied()
    }

    /// The second try follows at once, since the first had no exact ballots. Later ones fall on round times, so
    /// that keys share their lookups.
    pub(super) fn retry(&mut self, now: Micros, settings: &Settings, id: Id, is_urgent: bool) {
        let Item { tries, listed, .. } = self.items.get_mut(&id).expect("the key was taken");
        *listed = None;
        let pause = settings.patience * ((1 << (*tries).min(20)) - 1);
        *tries = tries.saturating_add(1);
        let longest = if is_urgent { 2 * settings.lateness } else { settings.longest_pause };
        let pause = pause.min(longest);
        self.later.insert(((now + pause / 2).next_multiple_of(pause.max(1)), id));
    }
}
