//! Anchors are in numbered *slots*, so that a sweep finds them all without listing the namespace.
//!
//! A new anchor takes a free slot at random. Whoever finds none doubles the number of slots, which never falls.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{join, try_join_all};

use super::{Record, exists, hidden, lock};
use crate::{Client, Content, Error};

const FEWEST: u32 = 256;
/// How many slots it tries at first, and then. About half of a million are taken when they double.
const PROBES: [usize; 2] = [2, 14];

fn decode(content: &Option<Content>) -> u32 {
    content.as_ref().and_then(|it| borsh::from_slice(&it.bytes).ok()).unwrap_or(0)
}

/// How many slots there are.
pub(super) async fn count(client: &Client) -> Result<u32, Error> {
    let count = decode(&client.get_content(client.lists().name(Record::Slots)).await?);
    client.lists().slots.store(count, Relaxed);
    Ok(count)
}

/// Those that are free of so many random slots below `count`.
async fn probe(client: &Client, probes: usize, count: u32) -> Result<Vec<u32>, Error> {
    let slots = (0..probes).filter(|_| count > 0).map(|_| rand::random_range(0..count));
    let if_free = async |it| Ok((!exists(client, Record::Anchor(it)).await?).then_some(it));
    try_join_all(slots.map(if_free)).await.map(|free| free.into_iter().flatten().collect())
}

/// A slot that was free a moment ago, and that every later sweep comes to. It adds that to those that
/// its call has `chosen`.
pub(super) async fn find_free(
    client: &Client,
    chosen: &Mutex<BTreeSet<u32>>,
) -> Result<u32, Error> {
    // The number has seldom changed, so the first probes go beside its get.
    let likely = client.lists().slots.load(Relaxed);
    let (count, first) = join(count(client), probe(client, PROBES[0], likely)).await;
    let mut count = match count {
        Err(error) if error.reason().is_unreadable_record() => {
            client.delete(client.lists().name(Record::Slots)).await.map(|_| 0)?
        }
        count => count?,
    };
    let mut first = (count == likely).then_some(first);
    loop {
        for probes in PROBES {
            let free = match first.take() {
                Some(free) => free?,
                None => probe(client, probes, count).await?,
            };
            if let Some(free) = free.into_iter().find(|slot| lock(chosen).insert(*slot)) {
                return Ok(free);
            }
        }
        count = count.saturating_mul(2).max(FEWEST);
        let raise =
            move |it: &mut Option<Content>| *it = hidden(count.max(decode(it)).to_le_bytes());
        client.update_content(client.lists().name(Record::Slots), raise).await?;
    }
}
