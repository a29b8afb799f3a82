//! The stored form of a long list's head. It is kept for ever.
//!
//! It is the layout byte 2, and then the anchor's slot and the parts, in Borsh. An inline part and a page are
//! each stored as a short list is, and a page may have its [`Edition`] before that.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_engine::envelope::{Content, Kind};

use super::{Edition, List, Part};
use crate::collection::Collection;

const LONG: u8 = 2;
/// No position in a series is further from zero, so that no sum of them overflows.
const FURTHEST: i64 = 1 << 46;

/// Consecutive elements of a *series*, whose page n has the positions from n times `per_page` on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    /// A random number.
    pub(super) series: u64,
    pub(super) per_page: u16,
    pub(super) positions: Range<i64>,
    /// The mean size of its pages.
    pub(super) page_bytes: u32,
    /// That of its latest page.
    #[borsh(skip)]
    pub(super) edition: Edition,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Stored {
    /// So many bytes follow.
    Inline(u32),
    /// One that 0.4.0 last extended. Like its pages, it has the lowest edition.
    Run(Run),
    DatedRun(Run, Edition),
}

impl Run {
    pub(super) fn len(&self) -> usize {
        (self.positions.end - self.positions.start) as usize
    }

    pub(super) fn bytes(&self) -> usize {
        self.len().saturating_mul(self.page_bytes as usize) / usize::from(self.per_page)
    }

    pub(super) fn slice(&self, offsets: Range<usize>) -> Self {
        let first = self.positions.start;
        Self { positions: first + offsets.start as i64..first + offsets.end as i64, ..*self }
    }

    /// The numbers of its pages.
    pub(super) fn numbers(&self) -> Range<i64> {
        let page = |position: i64| position.div_euclid(self.per_page.into());
        page(self.positions.start)..page(self.positions.end - 1) + 1
    }

    fn is_sound(&self) -> bool {
        let Range { start, end } = self.positions;
        self.per_page > 0 && -FURTHEST < start && start < end && end < FURTHEST
    }
}

impl List {
    /// The slot of its anchor, if this is the head of a long list.
    pub fn slot_of(content: &Content<impl AsRef<[u8]>>) -> Option<u32> {
        match (content.kind, content.bytes.as_ref()) {
            (Kind::List, [LONG, rest @ ..]) => u32::deserialize(&mut &*rest).ok(),
            _ => None,
        }
    }

    /// Reads a short list or a head. Returns `None` if it is damaged.
    pub fn open(stored: Bytes) -> Option<Self> {
        let inline = |stored| Collection::open(Kind::List, stored).map(Box::new).map(Part::Inline);
        let [LONG, rest @ ..] = &stored[..] else {
            return Some(Self { slot: None, parts: vec![inline(stored)?] });
        };
        let (rest, sound) = (&mut &*rest, |run| Some(run).filter(Run::is_sound).map(Part::Run));
        let (slot, count) = <(u32, u32)>::deserialize(rest).ok()?;
        let mut list = Self { slot: Some(slot), parts: Vec::new() };
        for _ in 0..count {
            list.push(match Stored::deserialize(rest).ok()? {
                Stored::Inline(size) => inline(stored.slice_ref(rest.split_off(..size as usize)?))?,
                Stored::Run(run) => sound(run)?,
                Stored::DatedRun(run, edition) => sound(Run { edition, ..run })?,
            });
        }
        let is_whole = rest.is_empty() && list.parts.len() == count as usize;
        Some(list).filter(|list| is_whole && list.runs().next().is_some())
    }

    /// The stored form, which may need a [spill](Self::spill) to fit a record. An empty list has none.
    pub fn encode(&self) -> Option<Bytes> {
        let slot = match (self.slot, self.parts.first()?) {
            (None, Part::Inline(inline)) => return inline.encode(),
            (slot, _) => slot.expect("it has a run"),
        };
        let mut out = Vec::with_capacity(self.inline_bytes() + 64 * self.parts.len());
        (LONG, slot, self.parts.len() as u32).serialize(&mut out).expect("it is in memory");
        for part in &self.parts {
            let stored = match part {
                Part::Inline(inline) => Stored::Inline(inline.stored_size() as u32),
                Part::Run(run) if run.edition == Edition::default() => Stored::Run(run.clone()),
                Part::Run(run) => Stored::DatedRun(run.clone(), run.edition),
            };
            stored.serialize(&mut out).expect("it is in memory");
            if let Part::Inline(inline) = part {
                inline.write(&mut out);
            }
        }
        Some(out.into())
    }
}
