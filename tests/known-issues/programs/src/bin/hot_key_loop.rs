//! CONFIG CLIENTS SECONDS [OTHER_KEY]: separate clients each increment one key in a loop, with a timeout of 5 s. Each first creates OTHER_KEY.
use quorate_client::{Change, Client};
use std::time::{Duration, Instant};

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let end = Instant::now() + Duration::from_secs(args[3].parse()?);
    let mut threads = Vec::new();
    for _ in 0..args[2].parse::<usize>()? {
        let client = Client::open(&args[1])?.with_timeout(Duration::from_secs(5));
        if let Some(other) = args.get(4) {
            client.create(other, "v").wait()?;
        }
        threads.push(std::thread::spawn(move || {
            let (mut saved, mut failed, mut longest, mut error) = (0, 0, 0, String::new());
            while Instant::now() < end {
                let add = |old: Option<&[u8]>| Change::Set((old.map_or(0, |old| u64::from_le_bytes(old.try_into().unwrap())) + 1).to_le_bytes().into());
                let began = Instant::now();
                match client.update("counter", add).wait() {
                    Ok(_) => saved += 1,
                    Err(e) => (failed, error) = (failed + 1, e.to_string()),
                }
                longest = longest.max(began.elapsed().as_millis() as u64);
            }
            serde_json::json!({"saved": saved, "failed": failed, "longest_ms": longest, "error": error})
        }));
    }
    println!(
        "{}",
        serde_json::Value::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    );
    Ok(())
}
