//! Stores the pages of long lists, which [`List`](quorate_commands::List) describes.
//!
//! | Module | Its job |
//! |---|---|
//! | `pager` | Repeats a call's function until it has had all the pages and records that it needs |
//! | `fetch` | Gets pages, and finds out whether one is lost |
//! | `plan` | Spills the lists that a function has changed, and keeps their anchors true |
//! | `turns` | Chooses which call spills a hot key, and has a crowd wait for that |
//! | `slots` | Finds a place for a new anchor |
//! | `sweep` | Deletes the pages that no list uses |
//! | `whole` | Reads and writes all of a list |

mod fetch;
mod pager;
mod plan;
mod slots;
mod sweep;
mod turns;
mod whole;

use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Mutex, MutexGuard, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_commands::{List, PageId};
use quorate_engine::envelope::{Content, Kind, Space};
use quorate_protocol::crypto::encode;
use quorate_protocol::record::Id;

pub(crate) use self::fetch::{Calls, get_pages};
pub use self::pager::Pager;
pub(crate) use self::whole::{LARGEST, LARGEST_PUT, Replacement, join};
use crate::room::Room;
use crate::seal::Namer;
use crate::{Client, Error, Reason};

/// A key that only this module uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// How many slots there are for anchors.
    Slots,
    Anchor(u32),
    Page(PageId),
    /// Holds a list while that is written a part at a time. It expires if its writer dies.
    Draft(u128),
}

/// What the calls of one client share.
pub(crate) struct Lists {
    /// Begins the name of each [`Record`]. Only the namespace's keys give it, so no user of a gateway can
    /// name one.
    prefix: Id,
    turns: Mutex<turns::Turns>,
    /// The bytes of pages that calls hold.
    held: AtomicUsize,
    gets: fetch::Gets,
    /// Taken to fetch much of a whole list. Its waiters get it in order.
    bulk: tokio::sync::Mutex<()>,
    sweeps: Mutex<sweep::Pace>,
    /// How many slots there were when that was last read.
    slots: AtomicU32,
}

impl Lists {
    pub(crate) fn new(namer: &Namer, room: Room) -> Self {
        let (turns, held, bulk, sweeps, slots) = Default::default();
        let gets = fetch::Gets::new(room);
        // No status record has this name, so servers never see its id.
        Self {
            prefix: namer.id(Space::Status, b"long lists"),
            turns,
            held,
            gets,
            bulk,
            sweeps,
            slots,
        }
    }

    pub(crate) fn name(&self, record: Record) -> Vec<u8> {
        encode(&(self.prefix.0, record))
    }

    pub(crate) fn record(&self, name: &[u8]) -> Option<Record> {
        borsh::from_slice(name.strip_prefix(&self.prefix.0)?).ok()
    }
}

/// Refuses a caller's `new` content if that is the head of a long list, unless it is one that is `held` now.
/// The pages of any other may be swept.
pub(crate) fn check_head<'a>(
    new: Option<Content<&[u8]>>,
    held: impl IntoIterator<Item = Content<&'a [u8]>>,
) -> Result<(), Reason> {
    match new.filter(|new| List::slot_of(new).is_some()) {
        Some(new) if !held.into_iter().any(|it| (it.kind, it.bytes) == (new.kind, new.bytes)) => {
            Err(Reason::Refused(
                "that is only the head of a long list; read it with `get_whole`".into(),
            ))
        }
        _ => Ok(()),
    }
}

/// Whether a hidden key holds anything, even rubbish.
async fn exists(client: &Client, record: Record) -> Result<bool, Error> {
    match client.get_content(client.lists().name(record)).await {
        Err(error) if error.reason().is_unreadable_record() => Ok(true),
        found => Ok(found?.is_some()),
    }
}

/// The content of an anchor or a page.
fn hidden(bytes: impl Into<Vec<u8>>) -> Option<Content> {
    Some(Content { kind: Kind::Hidden, deadline: None, bytes: bytes.into() })
}

/// The client turns a panic of a caller's function into an error, which ends the call.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
