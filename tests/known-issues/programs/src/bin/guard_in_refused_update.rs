//! CONFIG BYTES: an update's function owns a guard that deletes a key when dropped. The update is made while a put of BYTES is in flight.
use quorate_client::{Change, Client, ClientConfig};
use std::time::Duration;

struct Unlock(Client);

impl Drop for Unlock {
    fn drop(&mut self) {
        drop(self.0.delete("lock"));
    }
}

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let mut config = ClientConfig::load(args[1].as_ref())?;
    config.tuning.max_bytes_in_flight = Some((1 << 20).try_into()?);
    let (client, bytes) = (Client::from_config(&config)?, args[2].parse()?);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let guard = Unlock(client.clone());
        let put = client.put("large", vec![0; bytes]);
        let update = client.update("key", move |_| {
            let _held = &guard;
            Change::Delete
        });
        sender.send(format!(
            "update: {:?}, put: {:?}",
            update.wait().map(drop),
            put.wait().map(drop)
        ))
    });
    println!("{}", receiver.recv_timeout(Duration::from_secs(15)).unwrap_or("hung".into()));
    std::process::exit(0)
}
