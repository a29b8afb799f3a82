//! Deletes the pages that no list uses.
//!
//! No command frees a page, so a list that is overwritten by a blind put, or expires, or whose writer dies,
//! needs no rule of its own. Any number of clients may sweep at once, and may stop at any point.
//!
//! A sweep trusts an anchor to name every key that has its slot. A restore can take either back without the other, so
//! no page is freed until the [search](crate::restored_locks) has had each head named again.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_commands::{Anchor, List, PageId};
use quorate_engine::composite::{Mode, Update};
use quorate_protocol::credential::Role;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::time::{Micros, Now, SECOND};

use super::{Record, exists, hidden, lock, slots};
use crate::pending::Finish;
use crate::{Client, Content, Declared, Error, Running};

/// How many slots a step looks at, and how many of those at once.
const STEP: u32 = 256;
const SLOTS_AT_ONCE: usize = 64;
/// How many pages of a slot are deleted at once.
const DELETES_AT_ONCE: usize = 128;
const REST: Micros = SECOND / 2;
/// A client that spills lists takes a step at once, and then after so many spills.
const SPILLS_PER_STEP: u32 = STEP / 2;

type Unused = Box<dyn Iterator<Item = PageId> + Send>;

/// Where a client's steps have come to.
#[derive(Default)]
pub(super) struct Pace {
    next_slot: Option<u32>,
    not_before: Micros,
    /// How many spills may yet pass without one.
    spills_left: u32,
}

/// The list that an owner of this slot holds, if it uses the slot. It fails if that is damaged.
fn list_of(slot: u32, content: &Option<Content>) -> Result<Option<List>, ()> {
    let content = content.as_ref().filter(|it| List::slot_of(it) == Some(slot));
    content.map(|it| List::open(it.bytes.clone().into()).ok_or(())).transpose()
}

fn anchor_of(content: &Option<Content>) -> Option<Anchor> {
    Anchor::decode(&content.as_ref()?.bytes)
}

fn content_of(anchor: &Anchor) -> Option<Content> {
    hidden(anchor.encode()).filter(|_| !anchor.is_empty())
}

impl Client {
    /// Frees the space of all that has been removed from [long lists](crate::collections), before it
    /// returns, unless another sweep is doing that. [`sweep`](Self::sweep) does the same a little at a time.
    /// After a restore or a salvage it waits until every key has been read once, and fails if that outlasts the timeout.
    pub fn sweep_lists(&self) -> Running<()> {
        let client = self.clone();
        Running::new(self.spawner().spawn(async move {
            let count = slots::count(&client).await?;
            client.await_search().await?;
            client.sweep_slots(0..count).await
        }))
    }

    /// So a program that only uses lists frees their pages too, and looks at lists faster than it spills them.
    pub(super) fn sweep_for_spill(&self) {
        let mut pace = lock(&self.lists().sweeps);
        pace.spills_left = pace.spills_left.saturating_sub(1);
        if pace.spills_left == 0 {
            drop(pace);
            self.sweep_some_lists();
        }
    }

    /// Sweeps the next slots in the background, unless it has just done so.
    pub(crate) fn sweep_some_lists(&self) {
        let mut pace = lock(&self.lists().sweeps);
        if Now::read().steady < pace.not_before
            || self.access().credential.grant.body.role != Role::Writer
        {
            return;
        }
        let (client, first) =
            (self.with_own_timeout(), pace.next_slot.unwrap_or_else(rand::random));
        *pace = Pace {
            next_slot: Some(first.wrapping_add(STEP)),
            not_before: Micros::MAX,
            spills_left: SPILLS_PER_STEP,
        };
        drop(self.spawner().spawn(async move {
            let swept = async {
                let count = slots::count(&client).await?;
                let slots = (0..STEP.min(count)).map(|step| first.wrapping_add(step) % count);
                client.sweep_slots(Vec::from_iter(slots)).await
            };
            if let Err(error) = swept.await {
                tracing::debug!(%error, "can't look for unused pages of lists");
            }
            lock(&client.lists().sweeps).not_before = Now::read().steady + REST;
            Ok(())
        }));
    }

    /// A slot that fails does not keep it from the others.
    async fn sweep_slots(&self, slots: impl IntoIterator<Item = u32>) -> Result<(), Error> {
        let searched = self.searched_recovery().await?;
        let swept = stream::iter(slots).map(|slot| self.sweep_slot(slot, searched));
        let all = swept.buffer_unordered(SLOTS_AT_ONCE).fold(Ok(()), async |all, one| all.and(one));
        all.await.map_err(Error::into_not_applied)
    }

    /// Anchors have been true since the recovery that has been `searched`.
    async fn sweep_slot(&self, slot: u32, searched: Option<Era>) -> Result<(), Error> {
        let name = self.lists().name(Record::Anchor(slot));
        let Some(mut unused) = self.unused_pages(slot, &name).await? else { return Ok(()) };
        // A sweep that died has deleted one portion at most. Past that, another is ahead or the anchor lies.
        let mut empty_portions = 0;
        while empty_portions < 2
            && self.known_recovery() == searched
            && let pages = Vec::from_iter(unused.by_ref().take(8 * DELETES_AT_ONCE))
            && !pages.is_empty()
        {
            let deletes = stream::iter(pages.clone()).map(|page| self.delete_page(page));
            let were_there: Vec<bool> =
                deletes.buffer_unordered(DELETES_AT_ONCE).try_collect().await?;
            empty_portions += usize::from(!were_there.contains(&true));
            let forget = move |content: &mut Option<Content>| {
                if let Some(mut anchor) = anchor_of(content) {
                    anchor.forget(&pages);
                    *content = content_of(&anchor);
                }
            };
            self.update_content(&name, forget).await?;
        }
        Ok(())
    }

    /// Has the anchor of this slot name a key that holds one of its lists.
    pub(crate) async fn name_owner(&self, slot: u32, owner: Vec<u8>) -> Result<(), Error> {
        let name = self.lists().name(Record::Anchor(slot));
        let update = Update::new(&name, Mode::Mend, move |found| {
            let stored = found.content.as_ref().and_then(|it| Anchor::decode(&it.bytes));
            let mut anchor = stored.unwrap_or_default();
            Ok(anchor.owners.insert(owner.clone()).then(|| hidden(anchor.encode()).into()))
        });
        match self.start(&name, [], || (update.into(), Finish::wrote())).await {
            // No sweep can read it either.
            Err(error) if error.reason().is_unreadable_record() => Ok(()),
            named => named.map(drop),
        }
    }

    /// Returns whether it was there.
    async fn delete_page(&self, page: PageId) -> Result<bool, Error> {
        let is_there = exists(self, Record::Page(page)).await?;
        if is_there {
            self.delete(self.lists().name(Record::Page(page))).await?;
        }
        Ok(is_there)
    }

    /// The pages of the anchor `name` that no list will use again. It drops the owners that use none.
    async fn unused_pages(&self, slot: u32, name: &[u8]) -> Result<Option<Unused>, Error> {
        let Some(anchor) = anchor_of(&self.get_content(name).await?) else { return Ok(None) };
        let heads = try_join_all(anchor.owners.iter().map(|it| self.get_content(it))).await?;
        let lists = heads.iter().map(|head| list_of(slot, head));
        let Ok(lists) = lists.collect::<Result<Vec<_>, _>>() else { return Ok(None) };
        let has_left = Vec::from_iter(lists.iter().map(Option::is_none));
        let must_write = has_left.contains(&true) || anchor.is_empty();
        if !must_write && anchor.unused(slot, lists.iter().flatten()).next().is_none() {
            return Ok(None);
        }
        // Those gets were of different instants, between which a list may have moved. An owner that has left is
        // locked, which deletes it if it has expired, so that no slower clock finds it again.
        let owners = Vec::from_iter(anchor.owners.into_iter().zip(has_left));
        let keys = [(name.to_vec(), must_write)].into_iter().chain(owners.clone());
        let keys = keys.map(|(name, may_write)| Declared { name, may_write, required: None });
        let judge = move |contents: &mut [Option<Content>]| {
            let (mut anchor, mut lists) = (anchor_of(&contents[0])?, Vec::new());
            if !anchor.owners.iter().eq(owners.iter().map(|(name, _)| name)) {
                return None;
            }
            for ((owner, is_locked), head) in owners.iter().zip(&contents[1..]) {
                match list_of(slot, head).ok()? {
                    Some(list) => lists.push(list),
                    None if *is_locked => _ = anchor.owners.remove(owner),
                    None => return None,
                }
            }
            if must_write {
                contents[0] = content_of(&anchor);
            }
            Some(anchor.unused(slot, &lists))
        };
        Ok(self.transact_declared(keys.collect(), judge).await?.and_then(|it| it.value))
    }
}
