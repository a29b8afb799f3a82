//! Random pipelines on one key, from connections that close at once.

use std::time::Duration;

use futures_util::future::join_all;
use proptest::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::{Fate, Gateway};

const REMEDIES: [&str; 3] = ["SET k #", "SET k # EX 100", "ERASE k"];
const OTHERS: [&str; 6] =
    ["INCR k", "SETNX k #", "GET k", "GETSET k #", "MSET k # j 1", "EXPIRE k 100"];

/// The replies to each pipeline, and then to a `GET`. The next is sent after each one's delay.
async fn run(pipelines: &[(String, u64)], rounds: &[u64]) -> Vec<String> {
    let gateway = Gateway::with(|shared| shared.timeout = Duration::from_secs(60));
    gateway.script(rounds.iter().map(|round| Fate::After(*round)));
    let mut peers = Vec::new();
    for (commands, delay) in pipelines {
        let mut peer = gateway.connect();
        peer.send(commands).await;
        peer.stream.shutdown().await.unwrap();
        peers.push(peer);
        sleep(Duration::from_millis(*delay)).await;
    }
    sleep(Duration::from_secs(10)).await;
    let mut replies = join_all(peers.iter_mut().map(|peer| peer.replies())).await;
    replies.push(gateway.connect().ask("GET k").await);
    replies
}

proptest! {
    /// A read at a pipeline's end may see a later one's write, so each ends with an increment.
    #[test]
    fn pipelines_that_begin_with_an_overwrite_take_effect_in_the_order_of_their_arrival(
        shapes in prop::collection::vec((0..3usize, prop::collection::vec(0..9usize, 0..3), 1..30u64), 2..16),
        rounds in prop::collection::vec(1..60u64, 60),
    ) {
        let pipelines = Vec::from_iter(shapes.iter().enumerate().map(|(turn, (first, rest, delay))| {
            let all = [&REMEDIES[..], &OTHERS].concat();
            let lines = [first].into_iter().chain(rest).map(|index| all[*index]).chain(["INCR k\n"]);
            (Vec::from_iter(lines).join("\n").replace('#', &(100 * turn).to_string()), *delay)
        }));
        let one_by_one = Vec::from_iter(pipelines.iter().map(|(commands, _)| (commands.clone(), 100)));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        prop_assert_eq!(runtime.block_on(run(&pipelines, &rounds)), runtime.block_on(run(&one_by_one, &[])));
    }
}
