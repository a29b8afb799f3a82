//! CONFIG BYTES SECONDS put|create: makes one write of this size with the default timeout, and then only small gets of another key.
use quorate_client::Client;
use std::time::{Duration, Instant};

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let client = Client::open(&args[1])?;
    client.put("small", "hello").wait()?;
    let began = Instant::now();
    let value = vec![b'v'; args[2].parse()?];
    let put = match &*args[4] {
        "create" => client.create("large", value).wait().map(drop),
        _ => client.put("large", value).wait().map(drop),
    };
    println!(
        "{}",
        serde_json::json!({"put": put.map_or_else(|e| e.to_string(), |_| "saved".into())})
    );
    while began.elapsed() < Duration::from_secs(args[3].parse()?) {
        let at = began.elapsed().as_secs();
        let error = client.get("small").wait().err().map(|e| e.to_string());
        println!(
            "{}",
            serde_json::json!({"at": at, "error": error, "in_doubt": client.has_put_in_doubt("large")})
        );
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}
