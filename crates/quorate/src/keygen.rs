//! `keygen`.

use std::path::PathBuf;

use quorate_files::{NODE_KEY, OPERATOR_KEY};
use quorate_protocol::crypto::SecretKey;
use serde_json::json;

use crate::output::{report, report_secret};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Where to write the key, or - for standard output. It must not exist
    file: PathBuf,
    /// Make the operator's key, which signs maps, instead of a server's
    #[arg(long)]
    operator: bool,
    /// Make nothing, and print the public half of the key in FILE
    #[arg(long)]
    show: bool,
}

impl Args {
    pub(crate) fn run(self, json: bool) -> anyhow::Result<()> {
        let kind = if self.operator { OPERATOR_KEY } else { NODE_KEY };
        if self.show {
            let key = quorate_files::read_key(&self.file, kind)?.public();
            return Ok(report(json, json!({ "key": key.to_string() }), key)?);
        }
        let secret = SecretKey::generate(&mut rand::rng());
        quorate_files::write_key(&self.file, kind, &secret)?;
        let key = secret.public();
        Ok(report_secret((&self.file, json), json!({ "key": key.to_string() }), key)?)
    }
}
