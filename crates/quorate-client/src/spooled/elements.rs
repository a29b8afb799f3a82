//! A list's elements in a temporary file.

use std::collections::HashMap;
use std::sync::Arc;
use std::{io, iter};

use bytes::Bytes;
use quorate_commands::{List, PageId, Pages};
use quorate_protocol::crypto::encode;

use super::{DAMAGED, failed};
use crate::collections::Data;
use crate::lists::{LARGEST, join};
use crate::spool::{Place, Spool};
use crate::{Content, Error, Kind, MAX_VALUE};

/// The elements of a spooled list.
pub struct Elements {
    spool: Arc<Spool>,
    layout: Layout,
}

enum Layout {
    /// As the servers hold it, with its head.
    Pages(Content, HashMap<PageId, Place>),
    Portions(Vec<Place>),
}

/// Cuts a head into heads that each name about a record's worth of its pages.
pub(super) fn sections(head: &Content) -> impl Iterator<Item = Result<Content, Error>> + use<> {
    let mut rest = List::open(head.bytes.clone().into());
    let damage = rest.is_none().then_some(Err(DAMAGED));
    damage.into_iter().chain(iter::from_fn(move || {
        let bytes = rest.as_mut()?.split_front(MAX_VALUE)?.encode()?.into();
        Some(Ok(Content { kind: Kind::List, deadline: None, bytes }))
    }))
}

/// All of a list, whose pages are at these places.
pub(crate) fn join_spooled(
    head: &Content,
    spool: &Spool,
    places: &HashMap<PageId, Place>,
) -> Result<Content, Error> {
    let pages = Pages::new(LARGEST);
    loop {
        if let Some(whole) = join(head, &pages)? {
            return Ok(whole);
        }
        for (page, _) in pages.wanted() {
            let stored = places.get(&page).map(|place| spool.read(*place));
            pages.supply(page, stored.transpose().map_err(failed)?.map(Into::into));
        }
    }
}

impl Elements {
    pub(crate) fn of_pages(
        head: Content,
        spool: Arc<Spool>,
        places: HashMap<PageId, Place>,
    ) -> Self {
        Self { spool, layout: Layout::Pages(head, places) }
    }

    /// Gives them in order, about a record's worth at a time.
    pub fn portions(&self) -> Box<dyn Iterator<Item = Result<Vec<Bytes>, Error>> + Send + '_> {
        match &self.layout {
            Layout::Pages(head, places) => Box::new(sections(head).map(|section| {
                let stored = join_spooled(&section?, &self.spool, places)?.bytes;
                Ok(List::open(stored.into()).ok_or(DAMAGED)?.portion(0, usize::MAX))
            })),
            Layout::Portions(places) => Box::new(places.iter().map(|place| {
                self.spool.read(*place).and_then(|bytes| borsh::from_slice(&bytes)).map_err(failed)
            })),
        }
    }
}

/// Makes [`Elements`], in a file of [`std::env::temp_dir`].
pub struct ElementsWriter {
    spool: Spool,
    places: Vec<Place>,
    /// The portion that it has yet to write, and its size.
    portion: Vec<Vec<u8>>,
    bytes: usize,
}

#[allow(missing_docs)]
impl ElementsWriter {
    pub fn new() -> io::Result<Self> {
        let spool = Spool::new(&std::env::temp_dir())?;
        Ok(Self { spool, places: Vec::new(), portion: Vec::new(), bytes: 0 })
    }

    /// Fails if no list can have this element.
    pub fn push(&mut self, element: Vec<u8>) -> io::Result<()> {
        if element.len() > MAX_VALUE / 2 {
            Data::List(vec![element.clone()]).encode().map_err(io::Error::other)?;
        }
        if self.bytes >= MAX_VALUE {
            self.end_portion()?;
        }
        self.bytes += size_of::<u32>() + element.len();
        self.portion.push(element);
        Ok(())
    }

    fn end_portion(&mut self) -> io::Result<()> {
        self.places.push(self.spool.push(encode(&std::mem::take(&mut self.portion)))?);
        self.bytes = 0;
        Ok(())
    }

    /// There are none if nothing was pushed.
    pub fn finish(mut self) -> io::Result<Option<Elements>> {
        if self.portion.is_empty() {
            return Ok(None);
        }
        self.end_portion()?;
        self.spool.flush()?;
        Ok(Some(Elements { spool: self.spool.into(), layout: Layout::Portions(self.places) }))
    }
}
