//! Finds out whether a home has failed a write for a fault of its own, and avoids it for as long as that lasts.
//!
//! Both gateways read every group's clocks, which takes a quorum and a right clock. Only the groups that have just
//! answered the origin count against the home. So neither a stalled group nor a contended key moves a home.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use quorate_client::Client;
use tokio::time::{Instant, sleep, sleep_until};

use super::link::Link;
use super::{Finish, Job, Settings};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How many names are tried for each group. One that has no slots gets none.
const NAMES: usize = 64;

/// Checks a home, unless that is under way.
pub(super) fn suspect(link: &Arc<Link>, settings: &Settings) {
    let Some(turn) = link.begin_check() else { return };
    let (link, settings) = (Arc::downgrade(link), settings.clone());
    tokio::spawn(async move {
        let (_turn, mut is_suspect) = (turn, true);
        while is_suspect && let Some(link) = Weak::upgrade(&link) {
            let fault = fault_of(&link, &settings).await;
            is_suspect = fault.is_some();
            link.avoid(fault);
            sleep(if is_suspect { CHECK_EVERY } else { settings.timeout / 8 }).await;
        }
    });
}

async fn fault_of(link: &Arc<Link>, settings: &Settings) -> Option<Arc<str>> {
    let (client, began) = (&settings.client().with_timeout(settings.timeout / 2), Instant::now());
    let read = |key: Bytes| async move { client.times(&key).await.ok().map(|_| key) };
    let keys = join_all(key_of_each_group(client).into_iter().map(read)).await;
    let keys = Some(Vec::from_iter(keys.into_iter().flatten())).filter(|keys| !keys.is_empty())?;
    // A write that is withdrawn after that has time for the next home.
    let time = (4 * began.elapsed()).clamp(settings.timeout / 5, settings.timeout / 2);
    let deadline = Instant::now() + time;
    let sent = link.clone().run(Job::Check(keys), deadline, None);
    match sent.finish(sleep_until(deadline + settings.timeout / 4)).await.0 {
        Finish::Failed(failure) if !failure.is_overload => Some(failure.cause),
        _ => None,
    }
}

fn key_of_each_group(client: &Client) -> Vec<Bytes> {
    let (map, mut keys) = (client.map(), BTreeMap::new());
    let groups = map.layout.groups.len();
    for name in (0..NAMES * groups).map(|number| format!("quorate:probe:{number}")) {
        keys.insert(map.layout.group_of(&client.id(&name)), name.into());
        if keys.len() == groups {
            break;
        }
    }
    keys.into_values().collect()
}

/// The home's part.
pub(super) async fn answer(client: Client, keys: Vec<Bytes>) -> Finish {
    match try_join_all(keys.into_iter().map(|key| client.times(key))).await {
        Ok(_) => Finish::Read(Vec::new()),
        Err(error) => Finish::Failed(error.into()),
    }
}
