//! Puts a copy's long lists together, whose heads and pages come in the order of their ids.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use quorate_commands::{List, PageId};
use quorate_protocol::crypto::encode;
use quorate_protocol::record::Id;

use super::record::Record;
use super::{Settings, failed};
use crate::roll::{Merge, Roll};
use crate::spool::{Place, Spool};
use crate::spooled::{Elements, Head, MOST_IN_MEMORY, Whole, join_spooled};
use crate::{Content, Error};

/// Where a page is in the spool, or with no page a head.
type Kept = Option<(Option<PageId>, Place)>;

/// Sorts by slot, with the heads after the pages.
pub(super) fn order(slot: u32, is_head: bool, count: u64) -> Id {
    Id((u128::from(slot) << 65 | u128::from(is_head) << 64 | u128::from(count)).to_be_bytes())
}

const HEAD_WORDS: usize = 1 << 20;

/// Many slots share one.
fn bit_of(slot: u32) -> (usize, u64) {
    (slot as usize / 64 % HEAD_WORDS, 1 << (slot % 64))
}

/// Keeps them in encrypted temporary files.
pub struct LongLists {
    spool: Arc<Spool>,
    /// It is taken once all have come.
    roll: Option<Roll<Kept>>,
    count: u64,
    /// Has the bit of each head's slot.
    heads: Vec<u64>,
    has_all_heads: bool,
    sorted: Option<Merge<Kept>>,
    /// Those of the slot that it has come to.
    pages: HashMap<PageId, Place>,
}

#[allow(missing_docs)]
impl LongLists {
    pub fn new(settings: &Settings) -> io::Result<Self> {
        Ok(Self {
            spool: Spool::new(&settings.temp_dir)?.into(),
            roll: Some(Roll::new(settings.max_ids, settings.temp_dir.clone())),
            count: 0,
            heads: vec![0; HEAD_WORDS],
            has_all_heads: false,
            sorted: None,
            pages: HashMap::new(),
        })
    }

    /// Takes a head or a page.
    pub fn keep(&mut self, record: Record) -> io::Result<()> {
        let (slot, page, bytes) = match record {
            Record::Absent => return Ok(()),
            Record::Page(page, _) if self.has_all_heads && !self.may_have_head(page.slot) => {
                return Ok(());
            }
            Record::Page(page, bytes) => (page.slot, Some(page), bytes),
            Record::Key(name, content) => {
                let slot = List::slot_of(&content).expect("it is a head");
                let (word, bit) = bit_of(slot);
                self.heads[word] |= bit;
                (slot, None, encode(&(name, content)))
            }
        };
        self.count += 1;
        let kept = (
            order(slot, page.is_none(), self.count),
            Some((page, self.unshared_spool().push(bytes)?)),
        );
        self.roll.as_mut().expect("no list has been asked for").add([kept])
    }

    /// Says that no more heads will come, so that it need not keep the pages of other lists.
    pub fn end_heads(&mut self) {
        self.has_all_heads = true;
    }

    fn may_have_head(&self, slot: u32) -> bool {
        let (word, bit) = bit_of(slot);
        self.heads[word] & bit != 0
    }

    /// The next list, once every record has come.
    pub fn next_list(&mut self) -> Result<Option<Whole>, Error> {
        let Some((name, head)) = self.next_head().map_err(failed)? else { return Ok(None) };
        let (deadline, Head { name, content, bytes }) = (head.deadline, Head::new(name, head));
        Ok(Some(if bytes <= MOST_IN_MEMORY {
            Whole::in_memory(name, join_spooled(&content, &self.spool, &self.pages)?)
        } else {
            let elements = Elements::of_pages(content, self.spool.clone(), self.pages.clone());
            Whole::spooled(name, deadline, elements)
        }))
    }

    fn unshared_spool(&mut self) -> &mut Spool {
        Arc::get_mut(&mut self.spool).expect("no list has been asked for")
    }

    fn next_head(&mut self) -> io::Result<Option<(Vec<u8>, Content)>> {
        if let Some(roll) = self.roll.take() {
            self.unshared_spool().flush()?;
            self.sorted = Some(roll.finish()?);
        }
        for kept in self.sorted.iter_mut().flatten() {
            match kept?.1.expect("each was added") {
                (None, place) => return borsh::from_slice(&self.spool.read(place)?).map(Some),
                (Some(page), place) => {
                    if self.pages.keys().next().is_some_and(|other| other.slot != page.slot) {
                        self.pages = HashMap::new();
                    }
                    self.pages.insert(page, place);
                }
            }
        }
        Ok(None)
    }
}
