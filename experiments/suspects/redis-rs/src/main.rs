//! Appends marks to one value under `WATCH`, and prints each that was saved.

use std::time::Duration;

use redis::aio::ConnectionLike;
use redis::{Client, RedisResult, cmd, pipe};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(20);

async fn append(connection: &mut impl ConnectionLike, mark: &str) -> RedisResult<()> {
    cmd("WATCH").arg("rust").exec_async(connection).await?;
    let marks: String = cmd("GET").arg("rust").query_async(connection).await?;
    sleep(5 * PAUSE).await;
    let mut write = pipe();
    write.atomic().set("rust", format!("{marks} {mark}"));
    if write.query_async::<Option<(String,)>>(connection).await?.is_some() {
        println!("{mark}");
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> RedisResult<()> {
    let port = std::env::args().nth(1).expect("a port");
    // Only RESP3 lets a manager reconnect before its next command.
    let client = Client::open(format!("redis://127.0.0.1:{port}/?protocol=resp3"))?;
    let mut manager = match std::env::var_os("MANAGER") {
        Some(_) => Some(client.get_connection_manager().await?),
        None => None,
    };
    for number in 0.. {
        let mark = format!("r{port}-{number}");
        if let Some(manager) = &mut manager {
            _ = append(manager, &mark).await;
        } else if let Ok(mut plain) = client.get_multiplexed_async_connection().await {
            _ = append(&mut plain, &mark).await;
        }
        sleep(PAUSE).await;
    }
    Ok(())
}
