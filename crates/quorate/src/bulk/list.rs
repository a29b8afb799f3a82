//! `quorate list`.

use std::ffi::OsString;
use std::io::{self, BufWriter, Write};

use anyhow::Result;
use quorate_client::Client;

use super::lines;
use super::source::Reading;
use crate::arguments::not_empty;
use crate::names;

/// Print the name of every key, in no useful order
#[derive(Debug, clap::Args)]
pub(crate) struct List {
    /// Print only names that start with this. Servers don't know names, so every key is still read
    #[arg(long, value_parser = not_empty("it is empty; to list every key, leave the option out"))]
    prefix: Option<OsString>,
    #[command(flatten)]
    reading: Reading,
}

impl List {
    /// A reader that has seen enough, such as `head`, is no failure.
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        self.print(client, json).or_else(|error| {
            let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
            if kind == Some(io::ErrorKind::BrokenPipe) { Ok(()) } else { Err(error) }
        })
    }

    fn print(self, client: &Client, json: bool) -> Result<()> {
        let mut source = self.reading.scan(client, &std::env::temp_dir())?;
        let prefix = self.prefix.unwrap_or_default();
        let mut output = BufWriter::new(io::stdout().lock());
        while let Some(entry) = source.next()? {
            let name = entry.name();
            match name.starts_with(prefix.as_encoded_bytes()) {
                false => {}
                true if json => output.write_all(&lines::encode_name(name))?,
                true => writeln!(output, "{}", names::show(name))?,
            }
        }
        Ok(output.flush()?)
    }
}
