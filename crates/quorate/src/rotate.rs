//! `namespace revoke`, `rotate`, `share` and `reopen`, each of which signs a charter.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quorate_client::Options;
use quorate_client::keys::Owner;
use quorate_client::rotation::{CharterError, Era, RotationError, Rotator};
use serde_json::json;

use crate::bulk::Progress;
use crate::cli::Global;
use crate::holders::Target;
use crate::issued;
use crate::lock::{self, Lock};
use crate::output::{count, note, report};
use crate::rotation_record::{self, Records};

const BOOKMARK_FILE: &str = "rotation-bookmark";
const BOOKMARK_EVERY: Duration = Duration::from_secs(1);
/// For one key, which waits behind thousands of others.
const TIMEOUT: Duration = Duration::from_secs(30);

const LOCKED: &str = "another command is rotating this namespace's key";
const UNOPENED: &str = "can't reopen the namespace. Every group must vote first";

/// A rotator whose charters go to the rotation record.
struct Session {
    records: Records,
    bookmark: PathBuf,
    rotator: Rotator,
}

impl Session {
    fn open(owner: &Owner, target: &Target, global: &Global) -> anyhow::Result<Self> {
        let records = Records::of(&target.owner, owner);
        // The cluster has the charter too, and a thief must be shut out whatever has become of this file.
        let recorded = records.read_own().inspect_err(|error| {
            if !error.is_not_found() {
                note(format_args!("{error}. The cluster's record is used"));
            }
        });
        let opening = |path: &Path| format!("opening the namespace with {}", path.display());
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let mut rotator =
            Rotator::open(owner, target.map(global)?, options, recorded.ok().as_ref())
                .with_context(|| opening(&records.own))?;
        for (path, other) in records.others() {
            rotator.recall(&other).with_context(|| opening(path))?;
        }
        let own = records.clone();
        // The end of each step tries again, and reports a failure.
        rotator.record_with(move |latest| _ = own.update(latest));
        let bookmark = rotation_record::path(&target.owner).with_added_extension("bookmark");
        Ok(Self { records, bookmark, rotator })
    }

    /// Takes a step, and records the charter even if the step fails.
    fn run<T>(
        &mut self,
        step: impl FnOnce(&mut Rotator) -> Result<T, RotationError>,
    ) -> Result<T, RotationError> {
        let outcome = step(&mut self.rotator);
        if let Some(Err(error)) = self.rotator.certificate().map(|it| self.records.update(it)) {
            // The owner's file may be on a medium that can't be written, and a thief must still be shut out.
            note(format_args!(
                "can't update the rotation record ({error}), so give --keep to any later `reopen`"
            ));
        }
        outcome
    }

    /// Encrypts again the keys that are left, and ends the rotation. Returns how many it covered.
    fn finish(&mut self, may_resume: bool) -> anyhow::Result<u64> {
        let path = self.bookmark.clone();
        let start = quorate_files::read_public(&path, BOOKMARK_FILE).ok().filter(|_| may_resume);
        let (bar, mut saved_at) = (Progress::new(), Instant::now());
        // A log gets no progress bar, and a rotation can take hours.
        let (is_logged, mut logged) = (!io::stderr().is_terminal(), 0);
        let keys = self.run(|rotator| {
            rotator.finish(start, |keys, bookmark| {
                bar.update(keys, || bookmark.progress());
                let percent = (100.0 * bookmark.progress()) as u8;
                if is_logged && std::mem::replace(&mut logged, percent) != percent {
                    note(format_args!("{percent}% done"));
                }
                if saved_at.elapsed() >= BOOKMARK_EVERY {
                    // Without a bookmark, the next run only reads again what this one has done.
                    _ = quorate_files::write_public(&path, BOOKMARK_FILE, bookmark);
                    saved_at = Instant::now();
                }
            })
        });
        let is_overtaken = matches!(keys, Err(RotationError::Overtaken));
        let keys = keys.context(match self.rotator.charter().keyring.is_rotating {
            _ if is_overtaken => "a later rotation has taken over",
            true => "the rotation has stopped; run `quorate namespace rotate` to resume",
            false => "erased writes can still return; run this again",
        })?;
        _ = std::fs::remove_file(path);
        Ok(keys)
    }
}

/// With no `credential`, it revokes those that have expired.
pub(crate) fn revoke(
    target: &Target,
    credential: Option<String>,
    global: &Global,
) -> anyhow::Result<()> {
    let (owner, ref target) = target.load()?;
    let keys = match &credential {
        Some(name) => {
            let keys = target.holders(&owner, std::slice::from_ref(name))?;
            if let Err(error) = issued::record_attempts(&target.owner, &owner, &keys) {
                note(format_args!("can't list the credential as revoked: {error:#}"));
            }
            let revoked = Session::open(&owner, target, global)?.run(|it| it.revoke(&keys));
            revoked.map(|()| keys)
        }
        None => {
            let grants = issued::unrevoked_grants(&target.owner, &owner)?;
            Session::open(&owner, target, global)?.run(|it| it.revoke_expired(&grants))
        }
    };
    let keys = keys.context("the revocation is not complete; run this again")?;
    if let Err(error) = issued::record_revocations(&target.owner, &owner, &keys) {
        note(format_args!("can't list the credential as revoked: {error:#}"));
    }
    let keys = Vec::from_iter(keys.iter().map(ToString::to_string));
    let (value, text) = match credential {
        Some(_) => (json!(keys[0]), keys[0].clone()),
        None => (json!(keys), count(keys.len(), "expired credential")),
    };
    Ok(report(global.json, json!({ "revoked": value }), format_args!("revoked {text}"))?)
}

/// It keeps two commands from encrypting the keys again, with one bookmark.
fn try_lock(target: &Target) -> anyhow::Result<Option<Lock>> {
    lock::take(&rotation_record::path(&target.owner).with_added_extension("lock"))
}

/// Waits for a command that has been overtaken to notice that.
fn await_lock(target: &Target) -> anyhow::Result<Lock> {
    let began = Instant::now();
    loop {
        if let Some(lock) = try_lock(target)? {
            return Ok(lock);
        }
        ensure!(began.elapsed() < 2 * TIMEOUT, "{LOCKED}; stop it, and run this again");
    }
}

pub(crate) fn reopen(
    target: &Target,
    keep: &[String],
    keeps_all: bool,
    global: &Global,
) -> anyhow::Result<()> {
    let (owner, ref target) = target.load()?;
    let keep = target.holders(&owner, keep)?;
    let _lock = try_lock(target)?.context(LOCKED)?;
    let mut session = Session::open(&owner, target, global)?;
    if keep.is_empty() && !keeps_all {
        ensure!(
            session.rotator.certificate().is_some(),
            "nothing was done, since only the rotation record shows whom the owner has shut out, and {} \
             can't be read. Name the credentials to let in with --keep. If you have never revoked, \
             rotated or reopened in this namespace, add --keep-all instead",
            session.records.own.display()
        );
        ensure!(
            !session.run(Rotator::has_missed_a_charter).context(UNOPENED)?,
            "nothing was done, since the rotation record is out of date: the servers have a rotation \
             or a revocation that it lacks, and a later one may have been erased. Use the copy of the \
             owner's file that has the latest record, or name the credentials to let in with --keep"
        );
    }
    session.rotator.recall_revoked(issued::revoked(&target.owner, &owner));
    let reopened = session.run(|rotator| rotator.reopen((!keep.is_empty()).then_some(&keep)));
    let is_crowded = matches!(reopened, Err(RotationError::Charter(CharterError::TooMany)));
    reopened.context(if is_crowded { "run this again with --keep" } else { UNOPENED })?;
    note("the namespace is open. Now waiting until no erased write can return");
    let keys = session.finish(false)?;
    let Era(generation) = session.rotator.charter().keyring.current;
    let text = format!("reopened in generation {generation}; this run encrypted {keys} keys again");
    Ok(report(global.json, json!({ "generation": generation, "keys": keys }), text)?)
}

pub(crate) fn rotate(target: &Target, keep: &[String], global: &Global) -> anyhow::Result<()> {
    let (owner, ref target) = target.load()?;
    let keep = target.holders(&owner, keep)?;
    let mut lock = try_lock(target)?;
    let mut session = Session::open(&owner, target, global)?;
    let recorded = session.rotator.charter().keyring.current;
    let last = session.run(|rotator| rotator.latest().cloned())?;
    session.run(|rotator| rotator.check_unrevoked(&keep))?;
    let (Era(generation), is_rotating) = (last.keyring.current, last.keyring.is_rotating);
    ensure!(
        is_rotating || !keep.is_empty(),
        "no rotation is under way; to begin one, name each credential that stays with --keep"
    );
    let revoked = session.run(Rotator::revoked_holders)?;
    let members = BTreeSet::from_iter(last.members().copied().filter(|key| !revoked.contains(key)));
    let wanted = match keep.is_empty() {
        true => members.clone(),
        false => keep.iter().copied().chain([owner.own_access().key.public()]).collect(),
    };
    let left_out = Vec::from_iter(members.difference(&wanted).map(ToString::to_string));
    if is_rotating && wanted != members && recorded < last.keyring.current {
        return Err(RotationError::Overtaken).context(format!(
            "a rotation to generation {generation} is under way, and keeps other credentials; run \
             this again to finish that one"
        ));
    }
    let is_leaked = is_rotating && !revoked.is_empty();
    let begin = |session: &mut Session| {
        // Credentials may have been shared or revoked while the last rotation ended.
        let members = Vec::from_iter(session.rotator.charter().members().copied());
        let mut keep = if keep.is_empty() { members } else { keep.clone() };
        keep.retain(|key| !revoked.contains(key));
        session.run(|rotator| rotator.begin(&keep))
    };
    if is_leaked {
        note(format_args!("a revoked credential has generation {generation}, so another follows"));
        match begin(&mut session) {
            // Only the end of a rotation makes room.
            Err(RotationError::Charter(CharterError::Rotating | CharterError::TooMany)) => {}
            begun => {
                begun?;
                let Era(next) = session.rotator.charter().keyring.current;
                note(format_args!("new writes now use generation {next}"));
                let _lock = lock.take().map_or_else(|| await_lock(target), Ok)?;
                let keys = session.finish(true)?;
                return report_rotation(&session, keys, global);
            }
        }
    }
    ensure!(lock.is_some(), LOCKED);
    if is_rotating {
        note(format_args!("resuming the rotation to generation {generation}"));
    }
    let mut keys = if is_rotating { session.finish(true)? } else { 0 };
    // The command may be a mere repeat, from before those were given the key.
    ensure!(
        !is_rotating || left_out.is_empty() || is_leaked,
        "the rotation to generation {generation} is finished, but --keep leaves out {}, which that \
         rotation or `share` has let in. To lock them out, run this again",
        left_out.join(", ")
    );
    if is_leaked || !is_rotating || wanted != members {
        begin(&mut session)?;
        keys = session.finish(false)?;
    }
    report_rotation(&session, keys, global)
}

fn report_rotation(session: &Session, keys: u64, global: &Global) -> anyhow::Result<()> {
    let Era(generation) = session.rotator.charter().keyring.current;
    let text = format!("rotated to generation {generation}; this run covered {keys} keys");
    Ok(report(global.json, json!({ "generation": generation, "keys": keys }), text)?)
}

pub(crate) fn share(target: &Target, with: &[String], global: &Global) -> anyhow::Result<()> {
    let (owner, ref target) = target.load()?;
    let with = target.holders(&owner, with)?;
    let mut session = Session::open(&owner, target, global)?;
    session.run(|rotator| rotator.share(&with))?;
    let generation = session.rotator.charter().keyring.current;
    let text = match generation {
        Era::FIRST => "the data key has never been rotated, so every credential has it".into(),
        Era(number) => format!("shared the data key of generation {number}"),
    };
    Ok(report(global.json, json!({ "generation": generation.0 }), text)?)
}
