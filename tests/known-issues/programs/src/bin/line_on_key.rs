//! CONFIG CLIENTS ttl|plain: separate clients with the default timeout each increment one key once, together.
use quorate_client::{Change, Client};
use std::time::{Duration, Instant};

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    _ = quorate_client::raise_file_limit();
    let clients = (0..args[2].parse::<usize>()?)
        .map(|_| Client::open(&args[1]))
        .collect::<Result<Vec<_>, _>>()?;
    match &*args[3] {
        "ttl" => clients[0].put_expiring("counter", "0", Duration::from_secs(86400)).await?,
        _ => clients[0].put("counter", "0").await?,
    };
    for get in Vec::from_iter(clients.iter().map(|client| client.get("counter"))) {
        get.await?;
    }
    let add = |old: Option<&[u8]>| {
        Change::Set(
            (str::from_utf8(old.unwrap()).unwrap().parse::<u64>().unwrap() + 1).to_string().into(),
        )
    };
    let began = Instant::now();
    let (mut saved, mut unknown, mut not_applied, mut error) = (0, 0, 0, String::new());
    for update in Vec::from_iter(clients.iter().map(|client| client.update("counter", add))) {
        match update.await {
            Ok(_) => saved += 1,
            Err(e) => {
                if e.is_outcome_unknown() {
                    unknown += 1
                } else {
                    not_applied += 1
                };
                error = e.to_string()
            }
        }
    }
    println!(
        "{}",
        serde_json::json!({"saved": saved, "unknown": unknown, "not_applied": not_applied, "error": error, "seconds": began.elapsed().as_secs_f64()})
    );
    Ok(())
}
