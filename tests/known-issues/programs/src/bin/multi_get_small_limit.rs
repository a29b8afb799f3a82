//! usage: multi_get_small_limit WRITER_CONFIG SMALL_CONFIG KEYS puts|transactions
//! Writes the keys, waits until all is quiet, and reads them with one `multi_get` of an idle client.
use quorate_client::{Client, Error, Transaction};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let (writer, small) = (Client::open(&args[1])?, Client::open(&args[2])?);
    let names: Vec<String> =
        (0..args[3].parse().unwrap()).map(|n: usize| format!("account/{n}")).collect();
    futures_util::future::try_join_all(names.iter().map(|name| writer.put(name, "100"))).await?;
    if args[4] == "transactions" {
        let transfer = async |tx: &mut Transaction| {
            tx.set(&names[0], "75");
            tx.set(&names[1], "125");
            Ok::<_, Error>(())
        };
        writer.transact(transfer).await?;
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    for _ in 0..3 {
        let results = small.multi_get(&names).await;
        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        println!(
            "{} {}",
            errors.len(),
            errors.first().map(|it| it.to_string()).unwrap_or_default()
        );
    }
    Ok(())
}
