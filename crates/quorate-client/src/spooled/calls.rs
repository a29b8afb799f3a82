//! Reads and writes lists of any length.

use std::collections::HashMap;
use std::iter;
use std::ops::ControlFlow;

use futures_util::future::join_all;
use pollster::block_on;
use quorate_commands::{List, PageId, Pages};

use super::elements::sections;
use super::{DAMAGED, Elements, Head, MOST_IN_MEMORY, Whole, failed};
use crate::lists::{Calls, LARGEST, Replacement, get_pages, join};
use crate::spool::{Place, Spool};
use crate::{Client, Content, Entry, Error, MAX_VALUE, Version};
use quorate_engine::composite::Answer;

/// [`Client::read_lists`] reads at most so many lists at once, and begins none past so many bytes.
const LISTS_AT_ONCE: usize = 64;
const BYTES_AT_ONCE: usize = 4 * MAX_VALUE;

impl Client {
    /// All of a list, or of a later value of its key. There is none if the key has been deleted since.
    pub(crate) async fn read_list(&self, head: Head) -> Result<Option<Whole>, Error> {
        if head.bytes > MOST_IN_MEMORY {
            let client = self.clone();
            let spooled = self.spawner().spawn(async move { client.spool_list(head).await });
            return spooled.await.map_err(Error::into_not_applied);
        }
        let found = Answer { content: Some(head.content), ..Answer::default() };
        let (found, whole) = self.complete(&head.name, found).await?;
        Ok(whole.or(found.content).map(|content| Whole::in_memory(head.name, content)))
    }

    /// All of just this list. There is none if a page is absent, as after a change of its key.
    pub(crate) async fn read_exactly(&self, head: Head) -> Result<Option<Whole>, Error> {
        let (client, Head { name, content, bytes }) = (self.clone(), head);
        let read = self.spawner().spawn(async move {
            if bytes > MOST_IN_MEMORY {
                let mut spool = Spool::new(&std::env::temp_dir()).map_err(failed)?;
                let mut places = HashMap::new();
                let absent = client.spool_pages(&content, &mut spool, &mut places).await?;
                return absent.is_none().then(|| spooled(name, content, spool, places)).transpose();
            }
            let pages = Pages::new(LARGEST);
            loop {
                if let Some(whole) = join(&content, &pages)? {
                    return Ok(Some(Whole::in_memory(name, whole)));
                }
                let keep = |page, stored: Vec<u8>| {
                    pages.supply(page, Some(stored.into()));
                    Ok(())
                };
                if !get_pages(&|| client.clone(), pages.wanted(), Calls::Many, keep)
                    .await?
                    .is_empty()
                {
                    return Ok(None);
                }
            }
        });
        read.await.map_err(Error::into_not_applied)
    }

    /// All of each of these lists, or of later values, in order, a few at a time. It blocks this thread.
    pub fn read_lists(
        &self,
        mut heads: &[Head],
    ) -> impl Iterator<Item = Result<Option<Whole>, Error>> {
        let rounds = iter::from_fn(move || {
            let mut bytes = 0_usize;
            let fits = |head: &&Head| {
                let before = bytes;
                bytes = bytes.saturating_add(head.bytes);
                before < BYTES_AT_ONCE
            };
            let count = heads.iter().take(LISTS_AT_ONCE).take_while(fits).count();
            let round = heads.split_off(..count).filter(|round| !round.is_empty())?;
            Some(block_on(join_all(round.iter().map(|head| self.read_list(head.clone())))))
        });
        rounds.flatten()
    }

    /// Pages never change, so those that it has serve a later head too.
    async fn spool_list(&self, mut head: Head) -> Result<Option<Whole>, Error> {
        let mut spool = Spool::new(&std::env::temp_dir()).map_err(failed)?;
        let mut places = HashMap::new();
        while let Some(absent) = self.spool_pages(&head.content, &mut spool, &mut places).await? {
            let Some(content) = self.get_content(&head.name).await? else { return Ok(None) };
            head = match Whole::of_content(head.name, content) {
                Ok(whole) => return Ok(Some(whole)),
                Err(head) => head,
            };
            if List::open(head.content.bytes.clone().into()).is_none_or(|it| it.uses(absent)) {
                return Err(DAMAGED);
            }
        }
        spooled(head.name, head.content, spool, places).map(Some)
    }

    /// Fetches the head's pages that have no place yet. It stops at one that is absent, and returns that.
    async fn spool_pages(
        &self,
        head: &Content,
        spool: &mut Spool,
        places: &mut HashMap<PageId, Place>,
    ) -> Result<Option<PageId>, Error> {
        for section in sections(head) {
            let pages = Pages::new(LARGEST);
            join(&section?, &pages)?;
            let mut wanted = pages.wanted();
            wanted.retain(|(page, _)| !places.contains_key(page));
            let keep = |page, stored| {
                places.insert(page, spool.push(stored).map_err(failed)?);
                Ok(())
            };
            if let Some((absent, _)) =
                get_pages(&|| self.clone(), wanted, Calls::Many, keep).await?.pop()
            {
                return Ok(Some(absent));
            }
        }
        Ok(None)
    }

    /// Gives a key all of `new` at one instant. It blocks this thread.
    pub fn put_spooled(&self, new: &Whole) -> Result<(), Error> {
        let always = || async { Ok(ControlFlow::Continue(None)) };
        block_on(self.replace_if(new.name(), replacement(new)?, always)).map(drop)
    }

    /// The same, with the condition of [`Loader::put_unless_written`](crate::Loader::put_unless_written). Returns
    /// whether it did.
    pub fn put_spooled_unless_written(&self, new: &Whole, since: Version) -> Result<bool, Error> {
        block_on(self.replace_unless_written(new.name(), replacement(new)?, since))
    }

    /// The same, but only while `may_replace` accepts what the key holds. Returns whether it did.
    pub fn put_spooled_if(
        &self,
        new: &Whole,
        may_replace: impl Fn(Option<Whole>) -> Result<bool, Error>,
    ) -> Result<bool, Error> {
        let judge = || async {
            let (content, version) = self.get_versioned_content(new.name()).await?;
            let held = match content.map(|it| Whole::of_content(new.name().into(), it)).transpose()
            {
                Ok(held) => held,
                Err(head) => self.read_list(head).await?,
            };
            Ok(match may_replace(held)? {
                true => ControlFlow::Continue(Some(version)),
                false => ControlFlow::Break(false),
            })
        };
        block_on(self.replace_if(new.name(), replacement(new)?, judge))
    }
}

fn spooled(
    name: Vec<u8>,
    head: Content,
    mut spool: Spool,
    places: HashMap<PageId, Place>,
) -> Result<Whole, Error> {
    spool.flush().map_err(failed)?;
    Ok(Whole::spooled(name, head.deadline, Elements::of_pages(head, spool.into(), places)))
}

fn replacement(new: &Whole) -> Result<Replacement<'_>, Error> {
    match new {
        Whole::Spooled(list) => Ok(Replacement::List(list.elements.portions(), list.deadline)),
        Whole::InMemory(Entry { kind, value, deadline, .. }) => {
            Replacement::of(Content { kind: *kind, deadline: *deadline, bytes: value.clone() })
        }
    }
}
