//! The list of an owner's credentials, which is kept beside the owner's file since no server has one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use quorate_client::keys::{Access, Owner, Role};
use quorate_files::{parse_public_line, public_line};
use quorate_protocol::credential::{Grant, Holder};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::time::Now;
use serde::Serialize;

use crate::output::{note, say, table};
use crate::rotation_record::Records;

/// The kinds of the list's lines. Release 0.1.0 wrote only `ISSUED`, which has a key and no terms.
const ISSUED: &str = "issued";
const GRANTED: &str = "granted";
const REVOKING: &str = "revoking";
const REVOKED: &str = "revoked";

/// What the owner's machine knows of one credential.
#[derive(Default)]
pub(crate) struct Entry {
    grant: Option<Grant>,
    label: Option<String>,
    /// Whether a `revoke` has begun, even if that failed.
    is_distrusted: bool,
    is_revoked: bool,
    /// Whether a `revoke` has succeeded with this copy of the owner's file.
    is_finished: bool,
    /// Whether the data key has been rotated, and this credential was not given the new one.
    lacks_data_key: bool,
}

/// Also gives the path that its list and rotation record are named after. Nothing can lie beside a pipe, so they are
/// then in the current directory, under the namespace's id.
pub(crate) fn load_owner(file: &Path) -> anyhow::Result<(Owner, PathBuf)> {
    let owner = Owner::load(file)?;
    if file.is_file() && !quorate_files::is_standard_stream(file) {
        return Ok((owner, file.into()));
    }
    let stem = std::path::absolute(owner.namespace().to_string())?;
    note(format_args!("the owner's records are kept in {}.*", stem.display()));
    Ok((owner, stem))
}

/// Beside the file itself, and not a link to it such as `/dev/stdin`.
fn path(owner_file: &Path) -> PathBuf {
    owner_file.canonicalize().as_deref().unwrap_or(owner_file).with_added_extension("issued")
}

fn append(owner_file: &Path, line: &str) -> anyhow::Result<()> {
    // A crash may have left the last line unfinished.
    Ok(quorate_files::append(&path(owner_file), format!("\n{line}").as_bytes())?)
}

pub(crate) fn record_grant(owner_file: &Path, access: &Access, label: &str) -> anyhow::Result<()> {
    append(owner_file, &public_line(GRANTED, &(&access.credential.grant.body, label)))
}

/// Call it before any server is told, since a restore can erase what a failed command has done.
pub(crate) fn record_attempts(
    owner_file: &Path,
    owner: &Owner,
    keys: &[PublicKey],
) -> anyhow::Result<()> {
    record_holders(owner_file, REVOKING, owner, keys)
}

pub(crate) fn record_revocations(
    owner_file: &Path,
    owner: &Owner,
    keys: &[PublicKey],
) -> anyhow::Result<()> {
    record_holders(owner_file, REVOKED, owner, keys)
}

fn record_holders(
    owner_file: &Path,
    kind: &str,
    owner: &Owner,
    keys: &[PublicKey],
) -> anyhow::Result<()> {
    let line = |&key| public_line(kind, &Holder { namespace: owner.namespace(), key });
    append(owner_file, &String::from_iter(keys.iter().map(line)))
}

/// The credentials that the list or the last rotation names. Lines that are damaged, or of
/// another namespace, count for nothing.
pub(crate) fn read(owner_file: &Path, owner: &Owner) -> anyhow::Result<BTreeMap<PublicKey, Entry>> {
    let mut entries: BTreeMap<Holder, Entry> = BTreeMap::new();
    if let Some(path) = Some(path(owner_file)).filter(|path| path.exists()) {
        let mut read_lines = || {
            for line in BufReader::new(File::open(&path)?).split(b'\n') {
                add_line(&mut entries, &String::from_utf8_lossy(&line?));
            }
            io::Result::Ok(())
        };
        read_lines().with_context(|| path.display().to_string())?;
    }
    let own = entries.into_iter().filter(|(holder, _)| holder.namespace == owner.namespace());
    let mut entries: BTreeMap<_, _> = own.map(|(holder, entry)| (holder.key, entry)).collect();
    if let Some(charter) = Records::of(owner_file, owner).last_charter() {
        charter.listed.keys().for_each(|key| _ = entries.entry(*key).or_default());
        for (key, entry) in &mut entries {
            entry.is_revoked |= charter.has_revoked(key);
            entry.lacks_data_key = !charter.allows(key, charter.era);
        }
    }
    Ok(entries)
}

/// Those of them that the owner has revoked or tried to revoke, if the list can be read.
pub(crate) fn revoked(owner_file: &Path, owner: &Owner) -> impl Iterator<Item = PublicKey> {
    let entries = read(owner_file, owner).inspect_err(|error| note(format_args!("{error:#}")));
    let entries = entries.into_iter().flatten();
    entries.filter_map(|(key, it)| (it.is_revoked || it.is_distrusted).then_some(key))
}

/// The grants that no `revoke` here has seen to its end. The record may list those of a run that did not finish.
pub(crate) fn unrevoked_grants(owner_file: &Path, owner: &Owner) -> anyhow::Result<Vec<Grant>> {
    let entries = read(owner_file, owner)?;
    ensure!(
        entries.values().any(|entry| entry.grant.is_some()),
        "{} lists no credential, so nothing shows which have expired. Use the copy of the owner's file \
         that issued them",
        path(owner_file).display()
    );
    Ok(entries.into_values().filter(|it| !it.is_finished).filter_map(|it| it.grant).collect())
}

fn add_line(entries: &mut BTreeMap<Holder, Entry>, line: &str) {
    if let Ok((grant, label)) = parse_public_line::<(Grant, String)>(GRANTED, line) {
        let entry = entries.entry(grant.holder()).or_default();
        (entry.grant, entry.label) = (Some(grant), Some(label));
    } else if let Ok(holder) = parse_public_line(REVOKED, line) {
        let entry = entries.entry(holder).or_default();
        (entry.is_revoked, entry.is_finished) = (true, true);
    } else if let Ok(holder) = parse_public_line(REVOKING, line) {
        entries.entry(holder).or_default().is_distrusted = true;
    } else if let Ok(holder) = parse_public_line(ISSUED, line) {
        entries.entry(holder).or_default();
    }
}

/// One credential in `namespace credentials --json`. What the list does not say is null.
#[derive(Serialize)]
struct Row {
    label: Option<String>,
    role: Option<&'static str>,
    /// A time, or `never`.
    expires: Option<String>,
    state: &'static str,
    key: String,
}

impl Row {
    fn new(key: PublicKey, entry: Entry) -> Self {
        let date = |micros: u64| {
            // The last second of the year 9999 is the last that can be printed.
            let since = Duration::from_micros(micros).min(Duration::from_secs(253_402_300_799));
            humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since).to_string()
        };
        let grant = entry.grant.as_ref();
        Self {
            role: grant.map(|grant| if grant.role == Role::Writer { "writer" } else { "reader" }),
            expires: grant.map(|grant| grant.expires.map_or("never".into(), date)),
            state: match grant {
                _ if entry.is_revoked => "revoked",
                Some(grant) if grant.has_expired(Now::read().wall) => "expired",
                _ if entry.lacks_data_key => "lacks_data_key",
                Some(_) => "active",
                None => "unknown",
            },
            label: entry.label,
            key: key.to_string(),
        }
    }

    fn cells(&self) -> Vec<String> {
        let Self { label, role, expires, state, key } = self;
        let cells = [label.as_deref(), *role, expires.as_deref(), Some(state), Some(key)];
        let printable = |cell: Option<&str>| cell.unwrap_or("-").replace(char::is_control, "?");
        cells.map(printable).into()
    }
}

/// `namespace credentials`.
pub(crate) fn show(owner_file: &Path, json: bool) -> anyhow::Result<()> {
    let (owner, owner_file) = load_owner(owner_file)?;
    let mut entries = read(&owner_file, &owner)?;
    entries.remove(&owner.own_access().key.public());
    let mut rows: Vec<Row> = entries.into_iter().map(|(key, entry)| Row::new(key, entry)).collect();
    rows.sort_by(|one, other| one.label.cmp(&other.label));
    if json {
        let namespace = owner.namespace().to_string();
        return Ok(say(serde_json::json!({ "namespace": namespace, "credentials": rows }))?);
    }
    note(format_args!("namespace {}", owner.namespace()));
    let head = ["LABEL", "ROLE", "EXPIRES", "STATE", "KEY"].map(String::from).into();
    Ok(say(table(&Vec::from_iter([head].into_iter().chain(rows.iter().map(Row::cells)))))?)
}
