//! Gives only the end of a long list whose start the stream has given before.

use std::collections::HashMap;

use quorate_commands::List;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

use super::{Event, Spooled};
use crate::spooled::{Head, Whole};
use crate::{Client, Content, Error, Reason};

/// It forgets a head once it has been given this many bytes of others, or up to twice that.
const GENERATION: usize = 16 << 20;
const OVERHEAD: usize = 128;

/// What a stream is to give of a key.
pub(super) struct Change {
    pub(super) item: Spooled,
    /// The head of the list that its consumer then has, if that is known.
    pub(super) head: Option<Content>,
}

impl Change {
    pub(super) fn whole(name: Vec<u8>, whole: Option<Whole>) -> Self {
        let item = whole.map_or(Spooled::Other(Event::Deleted(name)), Spooled::Written);
        Self { item, head: None }
    }
}

/// The heads of the lists that were given last.
#[derive(Default)]
pub(super) struct Given {
    /// The newer generation is first.
    heads: [HashMap<Id, Content>; 2],
    bytes: usize,
}

impl Given {
    pub(super) fn get(&self, id: &Id) -> Option<&Content> {
        self.heads.iter().find_map(|it| it.get(id))
    }

    /// It must be told of every change that is given.
    pub(super) fn note(&mut self, id: Id, head: Option<Content>) {
        let replaced = self.heads.each_mut().map(|it| it.remove(&id));
        self.bytes -= replaced[0].as_ref().map_or(0, |it| OVERHEAD + it.bytes.len());
        let Some(head) = head else { return };
        if self.bytes >= GENERATION {
            (self.heads[1], self.bytes) = (std::mem::take(&mut self.heads[0]), 0);
        }
        self.bytes += OVERHEAD + head.bytes.len();
        self.heads[0].insert(id, head);
    }
}

const DAMAGED: Error = Error::NotApplied(Reason::Malformed);

fn open(stored: &[u8]) -> Result<List, Error> {
    List::open(stored.to_vec().into()).ok_or(DAMAGED)
}

fn encode(list: &List) -> Result<Vec<u8>, Error> {
    list.encode().map(Into::into).ok_or(DAMAGED)
}

/// Reads what a list has that its `earlier` state lacks. If the list changes meanwhile, it may give all of a later one.
pub(super) async fn read(
    client: &Client,
    head: Head,
    earlier: Option<Content>,
) -> Result<Change, Error> {
    let list = open(&head.content.bytes)?;
    // The consumer may come to this change after the earlier deadline, and has then let the list expire.
    let end = |content: &Content| content.deadline.unwrap_or(Micros::MAX);
    let earlier = earlier.filter(|it| end(it) >= end(&head.content));
    let earlier = earlier.map_or(Ok(List::default()), |it| open(&it.bytes))?;
    let mut kept = list.common_prefix(&earlier);
    let rest = Content { bytes: encode(&list.without_prefix(kept))?, ..head.content };
    let Some(mut rest) = client.read_exactly(Head::new(head.name.clone(), rest)).await? else {
        return Ok(Change::whole(head.name.clone(), client.read_list(head).await?));
    };
    // The elements that the earlier head held itself may have moved to pages.
    if let Whole::InMemory(entry) = &mut rest {
        let list = open(&entry.value)?;
        let moved = list.common_prefix(&earlier.without_prefix(kept));
        (entry.value, kept) = (encode(&list.without_prefix(moved))?, kept + moved);
    }
    let item = if kept == 0 { Spooled::Written(rest) } else { Spooled::Tail(kept, rest) };
    Ok(Change { item, head: Some(head.content) })
}
