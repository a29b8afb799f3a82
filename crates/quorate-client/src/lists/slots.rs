//! Anchors are in numbered *slots*, so that a sweep finds them all without listing the namespace.
//!
//! A new anchor takes a free slot at random. Whoever finds none doubles the number of slots, which never falls.

use std::collections::BTreeSet;
use std::sync::Mutex;

use futures_util::future::try_join_all;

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
    Ok(decode(&client.get_content(client.lists().name(Record::Slots)).await?))
}

/// A slot that was free a moment ago, and that every later sweep comes to. It adds that to those that
/// its call has `chosen`.
pub(super) async fn find_free(
    client: &Client,
    chosen: &Mutex<BTreeSet<u32>>,
) -> Result<u32, Error> {
    let mut count = match count(client).await {
        Err(error) if error.reason().is_unreadable_record() => {
            client.delete(client.lists().name(Record::Slots)).await.map(|_| 0)?
        }
        count => count?,
    };
    loop {
        for probes in PROBES.into_iter().filter(|_| count > 0) {
            let slots = Vec::from_iter((0..probes).map(|_| rand::random_range(0..count)));
            let are_taken =
                try_join_all(slots.iter().map(|it| exists(client, Record::Anchor(*it)))).await?;
            let mut probed = slots.into_iter().zip(are_taken);
            if let Some((free, _)) =
                probed.find(|(slot, is_taken)| !is_taken && lock(chosen).insert(*slot))
            {
                return Ok(free);
            }
        }
        count = count.saturating_mul(2).max(FEWEST);
        let raise =
            move |it: &mut Option<Content>| *it = hidden(count.max(decode(it)).to_le_bytes());
        client.update_content(client.lists().name(Record::Slots), raise).await?;
    }
}
