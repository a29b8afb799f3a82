//! CONFIG WORKERS SECONDS: each worker increments its own key once a second, through one shared client that makes
//! no other call. Prints each second's counts. A line "get" on stdin makes it do one get.
use quorate_client::{Change, Client};
use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::SeqCst},
};
use std::time::Duration;

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let client = Client::open(&args[1])?;
    let (saved, failed, error) = (
        Arc::new(AtomicUsize::new(0)),
        Arc::new(AtomicUsize::new(0)),
        Arc::new(Mutex::new(String::new())),
    );
    for worker in 0..args[2].parse::<usize>()? {
        let (client, saved, failed, error) =
            (client.clone(), saved.clone(), failed.clone(), error.clone());
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(worker as u64 % 1000)).await;
            loop {
                let add = |old: Option<&[u8]>| {
                    let old = old.map_or(0, |old| u64::from_le_bytes(old.try_into().unwrap()));
                    Change::Set((old + 1).to_le_bytes().to_vec())
                };
                match client.update(format!("counter-{worker}"), add).await {
                    Ok(_) => _ = saved.fetch_add(1, SeqCst),
                    Err(e) => {
                        failed.fetch_add(1, SeqCst);
                        *error.lock().unwrap() = e.to_string();
                    }
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
    }
    let reader = client.clone();
    std::thread::spawn(move || {
        for _ in std::io::stdin().lines() {
            _ = reader.get("anything").wait();
        }
    });
    for second in 1..=args[3].parse::<usize>()? {
        tokio::time::sleep(Duration::from_secs(1)).await;
        println!(
            "{}",
            serde_json::json!({"second": second, "saved": saved.swap(0, SeqCst), "failed": failed.swap(0, SeqCst),
            "error": std::mem::take(&mut *error.lock().unwrap())})
        );
    }
    std::process::exit(0)
}
