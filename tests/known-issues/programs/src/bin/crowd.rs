//! `crowd CONFIG KEY N`: N separate clients each increment KEY in a loop, for two minutes at most.
//! It prints a line once each has had a success.

use std::sync::Arc;
use std::time::Duration;

use quorate_client::{Change, Client};
use tokio::sync::Semaphore;

fn increment(value: Option<&[u8]>) -> Change {
    let old: u64 = value.map_or(0, |value| String::from_utf8_lossy(value).parse().unwrap());
    Change::Set((old + 1).to_string().into())
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (count, served) = (args[3].parse().unwrap(), Arc::new(Semaphore::new(0)));
    _ = quorate_client::raise_file_limit();
    for _ in 0..count {
        let (client, key, served) =
            (Client::open(&args[1]).unwrap(), args[2].clone(), served.clone());
        tokio::spawn(async move {
            while client.update(&key, increment).await.is_err() {}
            served.add_permits(1);
            loop {
                _ = client.update(&key, increment).await;
            }
        });
    }
    _ = served.acquire_many(count).await;
    println!("running");
    tokio::time::sleep(Duration::from_secs(120)).await;
}
