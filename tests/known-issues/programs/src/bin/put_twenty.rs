//! CONFIG VALUE: connects, waits for a line on stdin, and then puts twenty keys with a timeout of 3 s. The value "-" deletes them.
use quorate_client::Client;
use std::time::Duration;

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let client = Client::open(&args[1])?.with_timeout(Duration::from_secs(3));
    client.put("warm-up", "").wait()?;
    std::thread::sleep(Duration::from_millis(200));
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;
    let write =
        |key: String| if args[2] == "-" { client.delete(key) } else { client.put(key, &args[2]) };
    let puts = Vec::from_iter((0..20).map(|key| write(format!("key-{key}"))));
    for put in puts {
        println!(
            "{}",
            match put.wait() {
                Ok(_) => "saved",
                Err(e) if e.is_outcome_unknown() => "unknown",
                Err(_) => "not-applied",
            }
        );
    }
    Ok(())
}
