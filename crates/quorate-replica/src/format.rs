//! The first commit of a new server's store, and the record that keeps it from being made twice.
//!
//! A formatted store affirms that its server has never voted. The record lies beside the key, since a server that
//! still has its key can lose its store.

use anyhow::{Context, ensure};
use quorate_protocol::crypto::{Cluster, PublicKey};
use quorate_protocol::storage::Storage;

use crate::Config;

const KIND: &str = "format-record";

/// The server's key, and its cluster if it had a map.
type Record = (PublicKey, Option<Cluster>);

/// Prepares a new server's store. It refuses one that holds anything.
///
/// If the server has been formatted before, the store is left empty, and so counts as a lost disk.
pub fn format(config: &Config) -> anyhow::Result<()> {
    config.check()?;
    let key = config.key()?.public();
    let map = match quorate_files::read_map(&config.map_file) {
        Err(error) if error.is_not_found() => None,
        read => Some(read?),
    };
    let beside_key = || config.key_file.with_added_extension("formatted");
    let path = config.format_record.clone().unwrap_or_else(beside_key);
    let cluster = map.as_ref().map(|map| map.cluster);
    // The key may be a mounted secret, beside which nothing can be written.
    let record = || {
        if let Err(error) = quorate_files::write_public(&path, KIND, &(key, cluster)) {
            tracing::error!(%error, "can't record the format, so a second one would go unnoticed");
        }
    };

    let mut store = quorate_store::open(&config.data_dir, config.store_options(&key))?;
    let has_had_writes = store.reader.feed_end() > 0;
    if has_had_writes {
        record();
    }
    ensure!(
        !store.damaged && !has_had_writes && store.reader.notes()?.is_empty(),
        "the store in {:?} is not empty; only a new server is formatted",
        config.data_dir
    );
    let is_repeated = match quorate_files::read_public::<Record>(&path, KIND) {
        Err(error) if error.is_not_found() => false,
        read => read.map(|it| it.0 == key && it.1.zip(cluster).is_none_or(|(a, b)| a == b))?,
    };
    if is_repeated {
        tracing::error!(
            record = ?path,
            "this server has been formatted before, so its empty store counts as a lost disk. If it has \
             never held data, delete the record and format it again"
        );
        return Ok(());
    }
    let formatted = store.writer.commit(&quorate_member::format(&key, map.as_ref()), || Ok(()));
    formatted.with_context(|| format!("can't format the store in {:?}", config.data_dir))?;
    record();
    Ok(())
}
