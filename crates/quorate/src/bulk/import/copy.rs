//! `quorate import --from`, which copies a Redis database.

use anyhow::{Context, Result, ensure};
use quorate_client::Client;
use serde_json::json;

use super::batch::Batch;
use super::reads::read_all;
use super::redis::{Found, Source};
use super::reread::FirstReading;
use super::server::ClientCertificate;
use super::writer::{Policy, Writer};
use crate::bulk::Progress;
use crate::output::{count, note, say};

const READ_FAILED: &str = "can't read from Redis";
const TORN: &str = "the source was written meanwhile, so the copy may mix two times, and hold keys that \
    have been deleted. Stop its writers, and import it again into an empty namespace";

pub(super) fn copy(
    client: &Client,
    url: &str,
    certificate: &ClientCertificate,
    policy: Policy,
    json: bool,
) -> Result<()> {
    let mut source = Source::connect(url, certificate).context(READ_FAILED)?;
    if !source.others.is_empty() {
        note(format_args!(
            "These databases have keys too, and are not copied: {}.",
            source.others.join(", ")
        ));
    }
    let (mut writer, mut skipped) = (Writer::new(client, policy), 0);
    writer.has_lines = false;
    let ended = put_all(client, &mut source, &mut writer, |name, cause| {
        skipped += 1;
        let key = crate::names::show(name);
        Ok(say(if json {
            json!({ "skipped": key, "cause": cause }).to_string()
        } else {
            format!("{key}\t{cause}")
        })?)
    });
    let ended = ended.and_then(|first| {
        ensure!(first.still_holds(client, &mut source, skipped > 0).context(READ_FAILED)?, TORN);
        ensure!(skipped == 0, "skipped {}, which the output lists", count(skipped, "key"));
        Ok(())
    });
    writer.report(ended, 0, json)
}

fn put_all(
    client: &Client,
    source: &mut Source,
    writer: &mut Writer,
    mut skip: impl FnMut(&[u8], &str) -> Result<()>,
) -> Result<FirstReading> {
    let mut first = FirstReading::default();
    let (progress, mut page, mut seen) = (Progress::new(), Vec::<Found>::new(), 0);
    loop {
        let (batch, goes_on) = Batch::collect(|| {
            loop {
                match page.pop() {
                    Some(Ok(entry)) => {
                        first.note(client, &entry)?;
                        return Ok(Some((entry, (0, false))));
                    }
                    Some(Err((name, cause))) => progress.aside(|| skip(&name, &cause))?,
                    None => match source.next(client).context(READ_FAILED)? {
                        Some(next) => (seen, page) = (seen + next.len(), next),
                        None => return Ok(None),
                    },
                }
            }
        });
        let held = read_all(client, &batch.entries)?;
        let steps = held.into_iter().enumerate().map(|(at, held)| writer.step((&batch, at), held));
        let steps = steps.collect::<Result<Vec<_>>>()?;
        writer.check(&batch, &steps)?;
        writer.put(batch, steps)?;
        progress.show(writer.imported as u64, seen as f64 / source.size as f64);
        if !goes_on? {
            return Ok(first);
        }
    }
}
