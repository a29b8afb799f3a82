//! CONFIG FUNCTION_MS: runs 140,000 `update_async` calls, 4,000 at a time, on a client with a ten-minute
//! timeout. Once all have returned, it tries plain calls on the idle client.
use quorate_client::{Change, Client};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};
use std::time::{Duration, Instant};

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let pause = Duration::from_millis(args[2].parse()?);
    let client = Client::open(&args[1])?;
    client.put("greeting", "hello").await?;
    let patient = client.with_timeout(Duration::from_secs(600));
    let (next, saved, refused) = (
        Arc::new(AtomicUsize::new(0)),
        Arc::new(AtomicUsize::new(0)),
        Arc::new(AtomicUsize::new(0)),
    );
    let began = Instant::now();
    let workers: Vec<_> = (0..4000)
        .map(|worker| {
            let (client, next, saved, refused) =
                (patient.clone(), next.clone(), saved.clone(), refused.clone());
            tokio::spawn(async move {
                while next.fetch_add(1, SeqCst) < 140_000
                    && began.elapsed() < Duration::from_secs(80)
                {
                    let call = client.update_async(format!("key-{worker}"), async move |_| {
                        if !pause.is_zero() {
                            tokio::time::sleep(pause).await;
                        }
                        (Change::Set(b"value".to_vec()), ())
                    });
                    match call.await {
                        Ok(_) => _ = saved.fetch_add(1, SeqCst),
                        Err(_) => {
                            refused.fetch_add(1, SeqCst);
                            tokio::time::sleep(Duration::from_millis(200)).await
                        }
                    }
                }
            })
        })
        .collect();
    for worker in workers {
        worker.await?;
    }
    let took = began.elapsed().as_secs_f64();
    let (mut failed, mut error) = (0, String::new());
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if let Err(e) = client.get("greeting").await {
            failed += 1;
            error = e.to_string();
        }
    }
    let fresh = Client::open(&args[1])?.get("greeting").await.is_ok();
    println!(
        "{}",
        serde_json::json!({"saved": saved.load(SeqCst), "refused": refused.load(SeqCst), "seconds": took,
        "idle_gets_failed": failed, "error": error, "fresh_client_works": fresh})
    );
    Ok(())
}
