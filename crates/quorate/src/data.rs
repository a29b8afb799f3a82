//! `get`, `put`, `del`, `cas`, `settle`, `expire` and `ttl`.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::ArgGroup;
use clap::builder::TypedValueParser;
use futures_executor::block_on;
use quorate_client::collections::Data;
use quorate_client::spooled::Whole;
use quorate_client::{Certificate, Client, Content, Entry, Kind, MAX_VALUE};
use quorate_files::is_standard_stream;
use quorate_protocol::time::Now;
use serde_json::{Value, json};

use crate::cli::Global;
use crate::exit::Exit;
use crate::output::{note, say};
use crate::{arguments, certificate, names, times};

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Print a key's value. Exits with 1 if it is absent
    Get {
        /// The key
        #[arg(value_parser = key())]
        key: OsString,
        /// Print the value's exact bytes, with no newline after them
        #[arg(long)]
        raw: bool,
    },
    /// Write a value
    #[command(group = ArgGroup::new("new").required(true).args(["value", "file"]))]
    #[command(override_usage = "quorate put [OPTIONS] <KEY> <VALUE|--file <PATH>>")]
    Put {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        new: NewValue,
        /// Have the key expire after this time, such as 90s or 12h
        #[arg(long, value_name = "TIME", value_parser = times::lifetime)]
        ttl: Option<Duration>,
    },
    /// Set when a key expires. Exits with 1 if it is absent
    #[command(group = ArgGroup::new("when").required(true).args(["time", "never"]))]
    #[command(override_usage = "quorate expire [OPTIONS] <KEY> <TIME|--never>")]
    Expire {
        /// The key
        #[arg(value_parser = key())]
        key: OsString,
        /// The time from now, such as 90s or 12h
        #[arg(value_parser = times::lifetime)]
        time: Option<Duration>,
        /// Keep the key for good
        #[arg(long)]
        never: bool,
    },
    /// Print the seconds until a key expires, or `never`. Exits with 1 if it is absent
    Ttl {
        /// The key
        #[arg(value_parser = key())]
        key: OsString,
    },
    /// Delete a key
    Del(Target),
    /// Write or delete only if the key holds what you expect. Exits with 1 if it does not
    #[command(group = ArgGroup::new("new").required(true).args(["value", "file", "delete"]))]
    #[command(override_usage = "quorate cas [OPTIONS] <KEY> <VALUE|--file <PATH>|--delete> \
        <--expect <VALUE>|--expect-file <PATH>|--expect-absent>")]
    Cas {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        new: NewValue,
        /// Delete the key instead of writing a value
        #[arg(long)]
        delete: bool,
        #[command(flatten)]
        expected: Expected,
    },
    /// After an unknown outcome: end a key's unfinished updates for good, and print its value
    ///
    /// Exits with 1 if the key is absent. An unknown put or del may still take effect afterwards,
    /// unless a later one has replaced it.
    Settle {
        /// The key
        #[arg(value_parser = key())]
        key: OsString,
        /// Print the value's exact bytes, with no newline after them
        #[arg(long)]
        raw: bool,
    },
}

#[derive(Debug, clap::Args)]
pub(crate) struct Target {
    /// The key
    #[arg(value_parser = key())]
    key: OsString,
    /// Save the write's certificate here, for `quorate verify`
    #[arg(long, value_name = "PATH")]
    certificate: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct NewValue {
    /// The value
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Take the value from this file, or from standard input if it is -
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    /// Write an empty value if that file or input is empty, as a failed command leaves it
    #[arg(long, requires = "file")]
    allow_empty: bool,
}

impl NewValue {
    fn read(self) -> anyhow::Result<Option<Vec<u8>>> {
        let may_be_empty = self.allow_empty || self.file.is_none();
        let value = bytes(self.value, self.file, "--file")?;
        ensure!(
            may_be_empty || value.as_ref().is_some_and(|value| !value.is_empty()),
            "--file is empty, so whatever was to write it may have failed. To write an empty value, \
             add --allow-empty"
        );
        Ok(value)
    }
}

fn key() -> impl TypedValueParser<Value = OsString> {
    arguments::not_empty("it is empty; the key whose name is empty is written `quorate-escaped:`")
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct Expected {
    /// The value that the key must hold
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    expect: Option<OsString>,
    /// Take that value from this file, or from standard input if it is -
    #[arg(long, value_name = "PATH")]
    expect_file: Option<PathBuf>,
    /// The key must be absent
    #[arg(long)]
    expect_absent: bool,
}

impl Command {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        let client = Client::open(global.config()?)?;
        let (target, certificate) = match self {
            Self::Get { key, raw } => {
                let key = names::parse(&key);
                let content = client.get_content(&key).wait()?;
                let kind = content.as_ref().map_or(Kind::String, |content| content.kind);
                ensure!(
                    kind == Kind::String || global.json,
                    "the key holds a {kind}, which --json shows"
                );
                return show_whole(&client, &key, content, raw, global);
            }
            Self::Settle { key, raw } => {
                let key = names::parse(&key);
                return show_whole(&client, &key, client.settle_content(&key).wait()?, raw, global);
            }
            Self::Expire { key, time, never: _ } => {
                let found = block_on(client.expire(names::parse(&key), time))?;
                let report = conclude(found, json!({ "found": found }), "saved", global);
                return if found { Ok(after_saving(report.map(drop))) } else { report };
            }
            Self::Ttl { key } => return show_ttl(&client, &names::parse(&key), global),
            Self::Put { target, new, ttl } => {
                let value = new.read()?.context("a value is needed")?;
                let key = names::parse(&target.key);
                let certificate = match ttl {
                    Some(ttl) => block_on(client.put_expiring(key, value, ttl))?,
                    None => client.put(key, value).wait()?,
                };
                (target, certificate)
            }
            Self::Del(target) => {
                let certificate = client.delete(names::parse(&target.key)).wait()?;
                (target, certificate)
            }
            Self::Cas { target, new, expected, delete: _ } => {
                let files = [&new.file, &expected.expect_file];
                let both_piped =
                    files.iter().all(|file| file.as_deref().is_some_and(is_standard_stream));
                ensure!(!both_piped, "only one value can come from standard input");
                let old = bytes(expected.expect, expected.expect_file, "--expect-file")?;
                let new = new.read()?;
                let key = names::parse(&target.key);
                let updated =
                    client.compare_and_swap(key, old.as_deref(), new.as_deref()).wait()?;
                match updated.certificate {
                    Some(certificate) => (target, certificate),
                    None => return mismatch(updated.previous.as_deref(), global),
                }
            }
        };
        Ok(after_saving(report_saved(&client, &target, &certificate, global)))
    }
}

/// A failure to report a saved write must not read as "nothing was written".
fn after_saving(report: anyhow::Result<()>) -> Exit {
    let Err(error) = report else { return Exit::Success };
    note(format_args!("error: the write is saved, but: {error:#}"));
    Exit::OutcomeUnknown
}

/// Reads the rest of a long list, if it has found only the head.
fn show_whole(
    client: &Client,
    key: &[u8],
    found: Option<Content>,
    raw: bool,
    global: &Global,
) -> anyhow::Result<Exit> {
    let whole = match found.map(|content| Whole::of_content(key.into(), content)).transpose() {
        Ok(whole) => whole,
        Err(head) => client.read_lists(&[head]).next().expect("each head has a result")?,
    };
    match whole {
        Some(Whole::Spooled(list)) => {
            crate::bulk::write_found_list(&list, &mut io::stdout().lock()).map(|()| Exit::Success)
        }
        Some(Whole::InMemory(entry)) => show(Some(entry), raw, global),
        None => show(None, raw, global),
    }
}

/// A collection is shown as it is in an export.
fn show(entry: Option<Entry>, raw: bool, global: &Global) -> anyhow::Result<Exit> {
    let value = match entry {
        Some(Entry { kind, value, .. }) if kind != Kind::String => {
            let data = Data::decode(kind, value)
                .with_context(|| format!("the key holds a damaged {kind}"))?;
            let mut object = crate::bulk::value_as_json(data);
            object["found"] = true.into();
            say(object)?;
            return Ok(Exit::Success);
        }
        string => string.map(|entry| entry.value),
    };
    match &value {
        _ if global.json => say(with_value(json!({"found": value.is_some()}), value.as_deref()))?,
        None => note("the key is absent"),
        Some(value) => {
            let mut stdout = io::stdout().lock();
            stdout.write_all(value)?;
            stdout.write_all(if raw { b"" } else { b"\n" })?;
            stdout.flush()?;
        }
    }
    Ok(if value.is_some() { Exit::Success } else { Exit::No })
}

fn show_ttl(client: &Client, key: &[u8], global: &Global) -> anyhow::Result<Exit> {
    let content = client.get_content(key).wait()?;
    let left = match content {
        Some(Content { deadline: Some(deadline), .. }) => {
            // A lifetime that this machine has set counts from its own clock, if that is ahead.
            let now = client.times(key).wait()?.later.max(Now::read().wall);
            Some(deadline.saturating_sub(now) / 1000)
        }
        _ => None,
    };
    let text = left.map_or("never".into(), |millis| format!("{:.3}", millis as f64 / 1000.0));
    conclude(content.is_some(), json!({"found": content.is_some(), "ttl_ms": left}), &text, global)
}

fn conclude(found: bool, json: Value, text: &str, global: &Global) -> anyhow::Result<Exit> {
    match found {
        _ if global.json => say(json)?,
        true => say(text)?,
        false => note("the key is absent"),
    }
    Ok(if found { Exit::Success } else { Exit::No })
}

fn mismatch(found: Option<&[u8]>, global: &Global) -> anyhow::Result<Exit> {
    match found {
        _ if global.json => {
            say(with_value(json!({"saved": false, "found": found.is_some()}), found))?;
        }
        None => note("not applied: the key is absent"),
        Some(_) => note("not applied: the key holds another value"),
    }
    Ok(Exit::No)
}

fn report_saved(
    client: &Client,
    target: &Target,
    certificate: &Certificate,
    global: &Global,
) -> anyhow::Result<()> {
    let map = client.map_of(certificate.epoch).context("the map of its epoch is gone")?;
    if let Some(path) = &target.certificate {
        certificate::save(path, certificate, &map)?;
    }
    let summary = certificate::summary(certificate, &map);
    if global.json {
        say(json!({"saved": true, "certificate": summary}))?;
    } else {
        say(format_args!("saved, and signed by {} replicas", summary.signers.len()))?;
    }
    Ok(())
}

/// Adds `value` as text if it is UTF-8, and as `value_base64` if not.
fn with_value(mut object: Value, value: Option<&[u8]>) -> Value {
    match value.map(|bytes| str::from_utf8(bytes).map_err(|_| bytes)) {
        None => object["value"] = Value::Null,
        Some(Ok(text)) => object["value"] = text.into(),
        Some(Err(bytes)) => object["value_base64"] = BASE64_STANDARD.encode(bytes).into(),
    }
    object
}

fn bytes(
    argument: Option<OsString>,
    file: Option<PathBuf>,
    option: &str,
) -> anyhow::Result<Option<Vec<u8>>> {
    let Some(path) = file else { return Ok(argument.map(OsString::into_vec)) };
    let read = || {
        let source: Box<dyn Read> = if is_standard_stream(&path) {
            Box::new(io::stdin())
        } else {
            Box::new(File::open(&path)?)
        };
        let mut value = Vec::new();
        source.take(MAX_VALUE as u64 + 1).read_to_end(&mut value)?;
        ensure!(value.len() <= MAX_VALUE, "the value is over the limit of {MAX_VALUE} bytes");
        Ok(Some(value))
    };
    // What stands in the path's place may be the value itself.
    read().with_context(|| format!("can't take the value from the path given to {option}"))
}

#[cfg(test)]
#[allow(dead_code)]
#[path = "../../quorate-client/tests/support/cluster.rs"]
mod cluster;

#[test]
fn a_certificate_is_saved_with_its_own_map_though_newer_ones_have_arrived() {
    use quorate_protocol::map::{Map, SignedMap};

    let cluster = cluster::TestCluster::start(1);
    let (client, mut admin, mut certificates) = (cluster.client(), cluster.admin(), Vec::new());
    for epoch in 2..=4 {
        let next = Map::sign(admin.map().draft_next(), &cluster.operator).unwrap();
        assert!(admin.offer_map(&next, cluster::PATIENCE).unwrap().values().all(Result::is_ok));
        certificates.push(client.put("k", "v").wait().unwrap());
        assert_eq!(client.map().epoch(), epoch);
    }
    let path = cluster.dir.path().join("certificate");
    let target = Target { key: "k".into(), certificate: Some(path.clone()) };
    for certificate in certificates {
        report_saved(&client, &target, &certificate, &Global { config: None, json: true }).unwrap();
        let (saved, map): (Certificate, SignedMap) =
            quorate_files::read_public(&path, "write-certificate").unwrap();
        assert_eq!(saved.verify(&Map::verify(map).unwrap()), Ok(()));
    }
}
