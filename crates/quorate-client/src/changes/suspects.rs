//! Reads each status record once, and tells the trackers which keys may be locked.

use futures_util::FutureExt;
use quorate_engine::composite::Spawned;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

use super::group::Group;
use crate::{Client, Error};

type ListedKeys = Result<Vec<Id>, Error>;

pub(super) struct Suspects {
    unread: Vec<u8>,
    reads: Option<Spawned<Vec<ListedKeys>>>,
}

impl Suspects {
    pub(super) fn new(are_needed: bool) -> Self {
        Self { unread: (0..=u8::MAX).filter(|_| are_needed).collect(), reads: None }
    }

    pub(super) fn are_known(&self) -> bool {
        self.unread.is_empty()
    }

    /// It fails if a try has read no record. The next call tries again.
    pub(super) fn poll(
        &mut self,
        now: Micros,
        client: &Client,
        groups: &mut [Group],
    ) -> Result<(), Error> {
        if self.are_known() {
            return Ok(());
        }
        let read =
            || client.spawner().listed_keys(now + client.timeout_micros(), self.unread.clone());
        let Some(reads) = self.reads.get_or_insert_with(read).now_or_never() else { return Ok(()) };
        self.reads = None;
        let reads = reads?;
        for (record, read) in std::mem::take(&mut self.unread).into_iter().zip(&reads) {
            match read {
                Ok(ids) => groups.iter_mut().for_each(|group| group.suspect(ids)),
                Err(_) => self.unread.push(record),
            }
        }
        reads.into_iter().reduce(Result::or).transpose().map(drop)
    }
}
