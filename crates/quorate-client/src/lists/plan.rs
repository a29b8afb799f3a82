//! Spills the lists that a run of a function has changed, and keeps their anchors true.
//!
//! Both take a transaction that has the anchors and the new pages among its keys. A run that lacks them is
//! *put off*: it is undone, and the plan notes which records the next must have.

use std::collections::{BTreeMap, BTreeSet};

use quorate_commands::{Anchor, Edition, List, Pages, Value};
use quorate_protocol::time::Now;

use super::turns::{Intention, MOST_TAKEN, Turn, Wait};
use super::{Record, hidden, lock};
use crate::collections::reason_of;
use crate::{Client, Content, Kind, Reason};

/// A run that writes more than this can't leave its spills to another call. A crowd's head grows by about two
/// attempts between its planned spills, and runs that find it full are wasted.
const URGENT: usize = 192 << 10;
/// The most bytes of pages that one transaction writes.
const MAX_SPILLED: usize = 32 << 20;
/// Past this many bytes of pages, a transaction leaves the lists that were put as one record to later ones.
const CATCH_UP: usize = 512 << 10;
/// How many keys may share pages. A further copy gets its own.
const MAX_OWNERS: usize = 256;
/// How often a call is put off for a spill that could wait.
const TRIES: usize = 2;

/// The hidden keys that a run has, and what they hold.
pub(super) type Records = BTreeMap<Record, Option<Content>>;

/// A key that a run has changed.
pub(super) struct Changed<'a> {
    pub(super) name: &'a [u8],
    /// That of the list that it held before.
    pub(super) old_slot: Option<u32>,
    /// The size of its record before.
    pub(super) old_bytes: usize,
    /// Whether another key of the run held a list of that slot, which this one may have taken. After a restore
    /// of its group, an anchor need not name every key that has its slot.
    pub(super) shares_slot: bool,
    pub(super) content: &'a mut Option<Value>,
}

/// What one call means to do with each list.
#[derive(Default)]
pub(super) struct Plan {
    intentions: BTreeMap<Vec<u8>, Intention>,
    turns: Vec<Turn>,
    /// Present if the last run was put off for another call's spill.
    pub(super) wait: Option<Wait>,
    /// Whether a caller's own code runs between its steps. It then neither waits nor is waited for.
    pub(super) is_interactive: bool,
    /// Whether it would be no transaction, but for its spill.
    pub(super) is_update: bool,
}

/// `None` if the run does not have it. One that is damaged has lost track of its pages, which then stay.
fn anchor(records: &Records, slot: u32) -> Option<Anchor> {
    let content = records.get(&Record::Anchor(slot))?.as_ref();
    Some(content.and_then(|it| Anchor::decode(&it.bytes)).unwrap_or_default())
}

impl Plan {
    pub(super) fn is_empty(&self) -> bool {
        self.intentions.is_empty()
    }

    /// The hidden keys that the next run must have, for the lists that it `uses`.
    pub(super) fn records(&self, uses: impl Fn(&Vec<u8>) -> bool) -> BTreeSet<Record> {
        let used = self.intentions.iter().filter(|(name, _)| uses(name));
        let placed = used.filter_map(|(_, it)| Some((it.slot?, &it.pages)));
        let records = placed.flat_map(|(slot, pages)| {
            pages.iter().map(move |it| Record::Page(it.at(slot))).chain([Record::Anchor(slot)])
        });
        records.collect()
    }

    pub(super) fn slots(&self) -> BTreeSet<u32> {
        self.intentions.values().filter_map(|it| it.slot).collect()
    }

    /// How many free slots it needs.
    pub(super) fn missing_slots(&self) -> usize {
        self.intentions.values().filter(|it| it.slot.is_none()).count()
    }

    pub(super) fn take_slots(&mut self, slots: Vec<u32>) {
        let missing = self.intentions.values_mut().filter(|it| it.slot.is_none());
        missing.zip(slots).for_each(|(it, slot)| it.slot = Some(slot));
    }

    /// Makes it the call that spills this key, unless another is. One that `is_admitted` has just left an attempt
    /// for a small spill, and must not wait in line again for that.
    pub(super) fn take_turn(&mut self, client: &Client, name: &[u8], is_admitted: bool) {
        self.turns.extend(Turn::take(client, name, (!self.is_interactive, is_admitted)));
    }

    /// Takes a spill that another call has left, unless a third is spilling that key.
    pub(super) fn adopt(&mut self, client: &Client, name: &[u8], intention: Intention) {
        if let Some(turn) = Turn::take(client, name, (true, true)) {
            self.turns.push(turn);
            self.intentions.insert(name.into(), intention);
        }
    }

    pub(super) fn has_turn(&self) -> bool {
        !self.turns.is_empty()
    }

    fn has_turn_of(&self, name: &[u8]) -> bool {
        self.turns.iter().any(|turn| turn.name == name)
    }

    pub(super) fn has_priority(&self) -> bool {
        self.turns.iter().any(|turn| turn.has_priority)
    }

    /// Whether a run that writes `bytes` should spill this key, if that is due.
    pub(super) fn is_its_turn(&self, client: &Client, name: &[u8], bytes: usize) -> bool {
        bytes > URGENT
            || self.intentions.contains_key(name)
            || self.has_turn_of(name)
            || self.intentions.len() < MOST_TAKEN
                && lock(&client.lists().turns).is_free(name, bytes, self.is_update)
    }

    /// Finishes a run, or returns false if it is put off. Unless the call `has_slack`, it spills only if it must.
    /// Its transaction has `room` for so many more keys.
    pub(super) fn finish(
        &mut self,
        (client, pages): (&Client, &Pages),
        (changed, has_slack, room): (&mut [Changed], bool, usize),
        records: &mut Records,
    ) -> Result<bool, Reason> {
        self.wait = None;
        let bytes = changed.iter().flat_map(|key| &*key.content).map(|it| it.bytes.len()).sum();
        let slot_of = |key: &Changed| key.content.as_ref().and_then(List::slot_of);
        for key in changed.iter().filter(|key| slot_of(key) != key.old_slot) {
            if let Some(slot) = key.old_slot
                && let Some(mut anchor) = anchor(records, slot)
                && anchor.owners.remove(key.name)
            {
                records.insert(Record::Anchor(slot), hidden(anchor.encode()));
            }
        }
        let (is_urgent, mut is_finished) = (bytes > URGENT, true);
        let mut spilled: usize = self.intentions.values().map(|it| it.bytes).sum();
        let mut planned: usize = self.intentions.values().map(Intention::keys).sum();
        for key in changed {
            let is_new_owner =
                slot_of(key).is_some_and(|slot| Some(slot) != key.old_slot || key.shares_slot);
            let Some(content) = key.content.as_mut().filter(|it| it.kind == Kind::List) else {
                continue;
            };
            // Such pages would count as this transaction's keys, although it has added little.
            let is_backlog = key.old_slot.is_none()
                && key.old_bytes > List::SHORT
                && content.bytes.len() <= URGENT.min(key.old_bytes + List::SHORT);
            // Lists that grow together are due together, and those that are left spill in the next calls.
            let is_surplus = planned >= room / 2 && content.bytes.len() <= URGENT;
            if (is_backlog && spilled >= CATCH_UP || is_surplus)
                && !is_new_owner
                && !self.intentions.contains_key(key.name)
            {
                continue;
            }
            let may_spill = (content.bytes.len() > List::SHORT || List::slot_of(content).is_some())
                && self.is_its_turn(client, key.name, bytes);
            let open = || List::open(content.bytes.clone());
            let list = (is_new_owner || may_spill).then(open).flatten();
            let Some(list) = list.filter(|list| is_new_owner || list.is_due()) else { continue };
            let is_new = !self.intentions.contains_key(key.name);
            let new = || Intention { seed: rand::random(), ..Intention::default() };
            let recovered = client.known_recovery().unwrap_or_default();
            let now = Edition { recovered, time: Now::read().wall };
            let plan = || {
                let (mut intention, list, pages) = (new(), (key.name, list.clone()), Pages::new(0));
                intention
                    .carry_out(list, (false, false), (&pages, now), &mut Records::new())
                    .ok()?;
                (intention.slot.is_some() && !intention.pages.is_empty()).then_some(intention)
            };
            let may_leave =
                is_new && !is_urgent && !is_new_owner && !self.is_update && !self.is_interactive;
            if may_leave
                && !self.has_turn_of(key.name)
                && lock(&client.lists().turns).leave(key.name, plan)
            {
                continue;
            } else if is_new && !has_slack && !is_urgent && !is_new_owner {
                lock(&client.lists().turns).want(key.name);
                continue;
            } else if is_new || is_urgent {
                self.take_turn(client, key.name, !self.is_update && !is_urgent);
            }
            // A call that has a turn waits for none, so no two wait for each other.
            if is_urgent && !self.has_turn() && !self.is_interactive {
                self.wait = lock(&client.lists().turns).wait(key.name);
                if self.wait.is_some() {
                    return Ok(false);
                }
            }
            let intention = self.intentions.entry(key.name.into()).or_insert_with(new);
            if !has_slack {
                intention.tries = TRIES;
            }
            spilled -= intention.bytes;
            planned -= intention.keys();
            match intention.carry_out(
                (key.name, list),
                (is_new_owner, is_urgent),
                (pages, now),
                records,
            )? {
                Some(list) => content.bytes = list.encode().expect("it is not empty"),
                None => is_finished = false,
            }
            // Each list is spilled on the client's thread, so no more are once the limit has been passed.
            spilled += intention.bytes;
            planned += intention.keys();
            if spilled > MAX_SPILLED {
                let limit = MAX_SPILLED >> 20;
                let cause = format!("a transaction may rewrite {limit} MiB of lists");
                return Err(Reason::Refused(cause));
            }
        }
        Ok(is_finished)
    }
}

impl Intention {
    /// How many hidden keys it adds to its transaction, once it has pages.
    fn keys(&self) -> usize {
        self.pages.len() + usize::from(!self.pages.is_empty())
    }

    /// The list as it is to be saved, or `None` if the run is put off.
    fn carry_out(
        &mut self,
        (name, mut list): (&[u8], List),
        (is_new_owner, is_urgent): (bool, bool),
        (pages, now): (&Pages, Edition),
        records: &mut Records,
    ) -> Result<Option<List>, Reason> {
        let is_full = |it: Anchor| it.owners.len() >= MAX_OWNERS && !it.owners.contains(name);
        self.is_detached |= list.slot().and_then(|slot| anchor(records, slot)).is_some_and(is_full);
        if is_new_owner && self.is_detached {
            match list.detach(pages) {
                Err(error) if error.is_lack_of_pages() => return Ok(None),
                detached => detached.map_err(reason_of)?,
            }
        }
        self.slot = list.slot().or(self.slot);
        // Gathering may empty all of its pages. The slot is still its own, whichever key the anchor names.
        let is_new_slot = list.slot().is_none();
        let has_gathered = match list.gather_short_runs(pages) {
            Err(error) if error.is_lack_of_pages() => return Ok(None),
            // A lost page must not fail a push.
            gathered => gathered == Ok(true),
        };
        let mut found = self.slot.and_then(|slot| Some((slot, anchor(records, slot)?)));
        let is_taken = |it: &Anchor| !it.is_empty() && !it.owners.contains(name);
        if found.take_if(|(_, anchor)| is_new_slot && is_taken(anchor)).is_some() {
            self.slot = None;
        }
        let must_spill = is_urgent || self.is_detached || has_gathered;
        if let Some((slot, mut anchor)) = found.clone() {
            let (mut spilled, mut is_short_of_keys) = (list.clone(), false);
            // A list and its copy may want the same pages. If one took those of the other's plan, that
            // plan would change at each run.
            let planned = BTreeSet::from_iter(self.pages.iter().map(|page| page.at(slot)));
            let new = spilled.spill((slot, &mut anchor), (self.seed, now), |page| {
                let has_key = planned.contains(&page) && records.contains_key(&Record::Page(page));
                is_short_of_keys |= !has_key;
                has_key
            });
            let is_too_little = must_spill && spilled.inline_bytes() > List::MOST_LEFT
                || new.is_empty() && (must_spill || self.tries < TRIES);
            if !(is_short_of_keys && is_too_little) {
                anchor.owners.insert(name.into());
                records.insert(Record::Anchor(slot), hidden(anchor.encode()));
                records.extend(new.into_iter().map(|(page, it)| (Record::Page(page), hidden(it))));
                return Ok(Some(spilled));
            }
        } else if !is_new_owner && !must_spill && self.tries >= TRIES {
            return Ok(Some(list));
        }
        let (slot, mut anchor) = found.unwrap_or_else(|| (0, Anchor::presumed(&list)));
        let new = list.spill((slot, &mut anchor), (self.seed, now), |_| true);
        self.bytes = new.iter().map(|(_, stored)| stored.len()).sum();
        self.pages = new.into_iter().map(|(page, _)| page).collect();
        self.tries += 1;
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use quorate_commands::{Data, convert};
    use quorate_protocol::crypto::{Cluster, SecretKey};
    use quorate_protocol::map::{Map, Node};
    use quorate_protocol::placement::first_map;

    use super::*;
    use crate::keys::{Owner, Role};

    #[test]
    fn a_run_spills_no_further_list_once_it_has_passed_its_limit() {
        let operator = SecretKey::from_seed([9; 32]);
        let cluster = Cluster { operator: operator.public(), nonce: 0 };
        let node = |at: u8| Node {
            name: format!("s{at}"),
            provider: format!("p{at}"),
            address: format!("127.0.0.1:{}", at + 1),
            key: SecretKey::from_seed([at; 32]).public(),
        };
        let map = Map::sign(first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap(), &operator);
        let access = Owner::create(&cluster, &operator).unwrap().issue(Role::Writer, None);
        // It dials nobody until it has a call.
        let client = Client::new(map.unwrap(), &access, Default::default()).unwrap();

        let list: Value = convert(Data::List(vec![vec![0; 1000]; 900]).encode().unwrap());
        let mut keys = Vec::from_iter((0..100).map(|name| ([name], Some(list.clone()))));
        let mut changed = Vec::from_iter(keys.iter_mut().map(|(name, content)| Changed {
            old_bytes: 0,
            name,
            old_slot: None,
            shares_slot: false,
            content,
        }));
        let mut plan = Plan::default();
        let ended = plan.finish(
            (&client, &Pages::new(0)),
            (&mut changed, true, usize::MAX),
            &mut Records::new(),
        );
        assert!(matches!(ended, Err(Reason::Refused(_))));
        assert!(plan.intentions.len() <= MAX_SPILLED / 850_000 + 1, "{}", plan.intentions.len());
    }
}
