//! Gets the pages that commands want, and tells a lost page from one that is only absent.
//!
//! A page is also absent if the head that named it never took effect, or has been replaced since.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use quorate_commands::{List, PageId, Pages};
use quorate_protocol::time::Now;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use super::Record;
use crate::room::Room;
use crate::{Client, Error};

/// How many pages a call gets at once, and how many bytes.
const AT_ONCE: (usize, usize) = (512, 4 << 20);

/// How many such calls fit in the room of one bulk job.
#[derive(Clone, Copy)]
pub(crate) enum Calls {
    Many = 32,
    /// For the one call at a time that fetches much of a whole list.
    Two = 2,
}

/// A permit for each page that a client's calls get at once, so that its other operations wait behind no more.
/// They must fill the round trip to distant servers.
pub(super) struct Gets {
    permits: Arc<Semaphore>,
    total: usize,
}

impl Gets {
    pub(super) fn new(room: Room) -> Self {
        let total = room.count(0).min(Calls::Many as usize * AT_ONCE.0);
        Self { permits: Semaphore::new(total).into(), total }
    }

    fn per_call(&self, calls: Calls) -> usize {
        (self.total / calls as usize).clamp(1, AT_ONCE.0)
    }

    fn turn(
        &self,
        pages: usize,
        calls: Calls,
    ) -> impl Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + use<> {
        self.permits.clone().acquire_many_owned(pages.min(self.per_call(calls)) as u32)
    }
}

/// A call that needs only so many is not counted.
const FEW: usize = 8;

/// Each with its likely size.
type Wanted = Vec<(PageId, usize)>;

/// Gets the pages that are wanted for the lists of these keys. Returns false if some are absent but not lost,
/// so that the keys must be read again.
pub(super) async fn fetch(
    client: impl Fn() -> Client,
    names: &BTreeSet<Vec<u8>>,
    pages: &Pages,
    calls: Calls,
) -> Result<bool, Error> {
    let (mut wanted, mut is_current) = (pages.wanted(), true);
    let own = client();
    let _turn = match wanted.len() {
        ..=FEW => None,
        count => {
            let turn = own.lists().gets.turn(count, calls);
            // A hurried write is likely to end as unknown.
            let latest = Now::read().steady + own.timeout_micros() / 2;
            Some(own.spawner().wait_for_room(latest, turn).await?)
        }
    };
    // A page is saved with the first head that uses it, and freed after the last. So it is lost only if a get
    // misses it between two that find such a head.
    for _ in 0..2 {
        let absent = get_pages(&client, wanted, calls, |page, stored| {
            pages.supply(page, Some(stored.into()));
            Ok(())
        })
        .await?;
        if absent.is_empty() {
            return Ok(is_current);
        }
        let heads = try_join_all(names.iter().map(|name| client().get_content(name))).await?;
        let heads = heads.into_iter().flatten().filter(|it| List::slot_of(it).is_some());
        let lists = Vec::from_iter(heads.filter_map(|head| List::open(head.bytes.into())));
        let unused: Wanted;
        (wanted, unused) =
            absent.into_iter().partition(|(page, _)| lists.iter().any(|list| list.uses(*page)));
        is_current &= unused.is_empty();
        unused.into_iter().for_each(|(page, _)| pages.pass_over(page));
    }
    wanted.into_iter().for_each(|(page, _)| pages.supply(page, None));
    Ok(is_current)
}

/// Gives `take` those that it finds, and returns the others.
pub(crate) async fn get_pages(
    client: &impl Fn() -> Client,
    wanted: Wanted,
    calls: Calls,
    mut take: impl FnMut(PageId, Vec<u8>) -> Result<(), Error>,
) -> Result<Wanted, Error> {
    let largest = wanted.iter().map(|(_, bytes)| *bytes).max().unwrap_or(1);
    let gets = stream::iter(wanted).map(|wanted| {
        let client = client();
        let name = client.lists().name(Record::Page(wanted.0));
        client.get_content(name).map_ok(move |found| (wanted, found))
    });
    let most = (AT_ONCE.1 / largest).min(client().lists().gets.per_call(calls));
    let mut gets = gets.buffer_unordered(most.max(1));
    let mut absent = Vec::new();
    while let Some((wanted, found)) = gets.try_next().await? {
        match found {
            Some(content) => take(wanted.0, content.bytes)?,
            None => absent.push(wanted),
        }
    }
    Ok(absent)
}

#[test]
fn hundreds_of_calls_get_their_pages_in_one_round_trip_and_leave_room_for_others() {
    use futures_util::FutureExt;

    let calls_at_once = |max_in_flight| {
        let gets =
            Gets::new(Room::new(&crate::config::Tuning { max_in_flight, ..Default::default() }));
        Vec::from_iter((0..9999).map_while(|_| gets.turn(50, Calls::Many).now_or_never())).len()
    };
    assert!((300..400).contains(&calls_at_once(None)));
    assert!((1024..=2048).contains(&(50 * calls_at_once(4096.try_into().ok()))));
}
