//! `namespace rotate` and `namespace share`.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use borsh::BorshDeserialize;
use quorate_client::Cause::Restored;
use quorate_client::keys::Owner;
use quorate_client::rotation::{Decree, DecreeError, RotationError, Rotator};
use quorate_client::{Options, Reason};
use quorate_files::Cause;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::rotation::{MAX_MEMBERS, Sweep};

use crate::bulk::Progress;
use serde_json::json;

use crate::cli::Global;
use crate::holders::Target;
use crate::lock;
use crate::output::{note, report};

const RECORD_FILE: &str = "rotation";
/// For one key, which waits behind thousands of others.
const TIMEOUT: Duration = Duration::from_secs(30);

const STOPPED: &str = "the rotation has stopped; run this again to resume";

const QUESTION: &str = "\
the servers hold records from before the last completed rotation, and can't tell whether their \
disks were restored from before it, or their group was salvaged from a server that had missed it. \
If either happened, run this again with --disks-restored, which carries those records: one may be a \
dropped writer's. If neither did, run it with --disks-not-restored, which discards them";

/// What the owner knows and the servers can't: whether a restore has undone the last rotation.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(multiple = false)]
pub(crate) struct Answer {
    /// Affirm that a group's disks were restored or salvaged from before the last completed rotation,
    /// and carry its keys again. This may carry a record that a dropped writer has signed since. With
    /// --keep, it always begins a new rotation as well
    #[arg(long)]
    disks_restored: bool,
    /// Affirm that they were not, and discard the records which that rotation left behind. It
    /// refuses if 2f+1 servers hold one, as they do after a restore
    #[arg(long)]
    disks_not_restored: bool,
}

/// The last decree that this copy of the owner's file has seen. It outlives a restore of the disks.
struct Record(Decree);

impl BorshDeserialize for Record {
    /// The first release put a place in the keys after the decree.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let decree = Decree::deserialize_reader(reader)?;
        io::copy(reader, &mut io::sink())?;
        Ok(Self(decree))
    }
}

/// Where the rotation record of the owner's file is.
pub(crate) fn record_path(owner: &Path) -> PathBuf {
    owner.with_added_extension("rotation")
}

/// The decree in that record, if it can be read.
pub(crate) fn last_decree(owner: &Path) -> Option<Decree> {
    quorate_files::read_public(&record_path(owner), RECORD_FILE).ok().map(|Record(decree)| decree)
}

/// A record that is cut short counts as lost. The cluster has the decree too.
fn read_record(path: &Path) -> anyhow::Result<Option<Decree>> {
    if !path.exists() {
        return Ok(None);
    }
    match quorate_files::parse_public_line(RECORD_FILE, &quorate_files::read_text(path)?) {
        Ok(Record(decree)) => Ok(Some(decree)),
        Err(Cause::Damaged | Cause::Unrecognised(_)) => {
            note(format_args!("{} is damaged, so the cluster's record is used", path.display()));
            Ok(None)
        }
        Err(cause) => Err(cause).with_context(|| path.display().to_string()),
    }
}

struct Session {
    owner: Owner,
    path: PathBuf,
    /// The latest, which has been delivered.
    decree: Option<Decree>,
    /// Whether that is of a generation that the record did not know.
    is_news: bool,
    /// Whether the owner has said that a restore undid the last completed rotation.
    is_restored: bool,
    rotator: Rotator,
    json: bool,
    _lock: lock::Lock,
}

impl Session {
    /// Delivers what the record holds, and learns of anything later. No revoked key may be in `holders`.
    fn open(
        owner: Owner,
        holders: &[PublicKey],
        target: &Target,
        global: &Global,
    ) -> anyhow::Result<Self> {
        let path = record_path(&target.owner);
        let _lock = lock::take(&path.with_added_extension("lock"))?
            .context("another command is rotating or sharing this namespace's key")?;
        let decree = read_record(&path)?;
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let rotator = Rotator::open(&owner, target.map(global)?, options, decree.as_ref())
            .with_context(|| format!("opening the namespace with {}", path.display()))?;
        let mut session = Self {
            owner,
            path,
            decree,
            is_news: false,
            is_restored: false,
            rotator,
            json: global.json,
            _lock,
        };
        let recorded = session.generation();
        session.catch_up()?;
        session.is_news = session.generation() > recorded;
        session.rotator.check_unrevoked(holders)?;
        Ok(session)
    }

    fn generation(&self) -> Option<u32> {
        self.decree.as_ref().map(|decree| decree.generation)
    }

    fn record(&mut self, decree: Decree) -> anyhow::Result<()> {
        if self.decree.as_ref() != Some(&decree) {
            quorate_files::write_public(&self.path, RECORD_FILE, self.decree.insert(decree))?;
        }
        Ok(())
    }

    fn catch_up(&mut self) -> anyhow::Result<()> {
        self.rotator.latest()?.map_or(Ok(()), |latest| self.record(latest))
    }

    /// Fails if another decree follows the last one, or a later generation follows this one.
    fn publish(&mut self, next: Decree) -> anyhow::Result<()> {
        self.rotator.agree(self.decree.as_ref(), &next)?;
        self.record(next.clone())?;
        let latest = self.rotator.deliver(&next)?;
        if latest.generation != next.generation {
            bail!(RotationError::Overtaken);
        }
        self.record(latest)
    }

    /// The latest decree, if it is `begun` or a later one of that rotation.
    fn latest_of(&mut self, begun: &Decree) -> anyhow::Result<Decree> {
        // Another copy may have shared the key meanwhile.
        self.catch_up().context(STOPPED)?;
        // One with a lower serial is of a rotation that a restore had erased.
        let follows = |d: &Decree| d.generation == begun.generation && d.serial >= begun.serial;
        Ok(self.decree.clone().filter(follows).ok_or(RotationError::Overtaken)?)
    }

    /// Publishes a later decree of the same rotation, and goes on assuming what it did of the disks.
    fn amend(&mut self, next: Decree) -> anyhow::Result<()> {
        self.publish(next).context(STOPPED)?;
        if self.is_restored {
            self.rotator.assume_restored()?;
        }
        Ok(())
    }

    /// Completes the rotation of `last`, and sweeps.
    fn complete(&mut self, last: &Decree) -> anyhow::Result<()> {
        let complete = self.rotator.complete(last).context(STOPPED)?;
        self.amend(complete.clone())?;
        if is_sweeping(&complete) {
            pass("swept", |count| self.rotator.sweep(&complete, count))?;
            let last = self.latest_of(&complete)?;
            if last.generations().sweep() != Sweep::Ended {
                self.amend(self.rotator.end_sweep(&complete, &last)?)?;
            }
        }
        Ok(())
    }

    /// Carries the keys that are left, and completes the rotation.
    fn finish(&mut self) -> anyhow::Result<()> {
        let Some(begun) = self.decree.clone() else { return Ok(()) };
        // Under another run's sweep, it could not finish a carry that it met.
        if is_sweeping(&begun) {
            self.complete(&begun)?;
        }
        let keys = pass("carried", |count| self.rotator.carry_all(&begun, count))?;
        let last = self.latest_of(&begun)?;
        if !last.complete || is_sweeping(&last) {
            // Only the records that an earlier rotation left behind were in question.
            self.is_restored &= last.complete;
            self.complete(&last)?;
        }
        self.rotator.confirm_carried(&begun).context(STOPPED)?;
        let generation = begun.generation;
        let text = format!("rotated to generation {generation}; this run covered {keys} keys");
        Ok(report(self.json, json!({ "generation": generation, "keys": keys }), text)?)
    }

    /// Makes a whole rotation. A decree lists the members that it drops until it is complete, so if
    /// it has no room for the new ones among `keep`, they get the key afterwards.
    fn rotate(&mut self, keep: &[PublicKey]) -> anyhow::Result<()> {
        let last = self.decree.clone();
        let (next, is_full) = match (self.rotator.begin(last.as_ref(), keep), &last) {
            (Err(RotationError::Decree(DecreeError::TooMany)), Some(last))
                if keep.len() < MAX_MEMBERS =>
            {
                let has_key = |key: &&PublicKey| last.permits(key, last.generation);
                let members = Vec::from_iter(keep.iter().filter(has_key).copied());
                (self.rotator.begin(Some(last), &members)?, true)
            }
            (next, _) => (next?, false),
        };
        self.is_restored = false;
        self.publish(next)?;
        self.finish()?;
        match self.decree.as_ref().filter(|_| is_full) {
            Some(last) => self.publish(self.owner.share(last, keep)?),
            None => Ok(()),
        }
    }
}

fn is_sweeping(decree: &Decree) -> bool {
    matches!(decree.generations().sweep(), Sweep::Running(_))
}

/// Runs a pass over the keys, shows how much of it is `done`, and returns how many keys it covered.
fn pass(
    done: &str,
    run: impl FnOnce(&mut dyn FnMut(f64)) -> Result<(), RotationError>,
) -> anyhow::Result<u64> {
    let (progress, mut keys) = (Progress::new(), 0);
    // A log gets no progress bar, and a rotation can take hours.
    let (is_logged, mut logged) = (!io::stderr().is_terminal(), 0);
    let ended = run(&mut |share: f64| {
        keys += 1;
        progress.update(keys, || share);
        let percent = (100.0 * share) as u8;
        if is_logged && percent != logged {
            note(format_args!("{percent}% {done}"));
            logged = percent;
        }
    });
    match ended {
        Err(RotationError::Cluster(error))
            if matches!(error.reason(), Reason::Protocol(Restored(_))) =>
        {
            bail!(QUESTION)
        }
        ended => ended.map(|()| keys).context(STOPPED),
    }
}

pub(crate) fn rotate(
    target: &Target,
    keep: &[String],
    answer: Answer,
    global: &Global,
) -> anyhow::Result<()> {
    let owner = Owner::load(&target.owner)?;
    let keep = target.holders(&owner, keep)?;
    let mut session = Session::open(owner, &keep, target, global)?;
    if answer.disks_restored {
        session.is_restored = true;
        session.rotator.assume_restored()?;
    }
    if let Some(last) = session.decree.as_ref().filter(|_| answer.disks_not_restored) {
        match session.rotator.reissue_checkpoint(last) {
            Err(saved @ RotationError::MayBeSaved) => {
                bail!("{saved}; to keep such records, run this again with --disks-restored")
            }
            reissued => reissued?,
        }
        if last.complete && !is_sweeping(last) && keep.is_empty() {
            let generation = last.generation;
            let text = format!("the rotation to generation {generation} stands");
            return Ok(report(global.json, json!({ "generation": generation, "keys": 0 }), text)?);
        }
    }
    let is_all = match &session.decree {
        Some(last) if !last.complete || is_sweeping(last) => {
            let is_all = keep.is_empty() || session.owner.shares_with_exactly(last, &keep);
            if !is_all && session.is_news {
                return Err(RotationError::Overtaken).context(format!(
                    "a rotation to generation {} is under way, and keeps other credentials; run \
                     this again to finish that one and then make yours",
                    last.generation
                ));
            }
            note(format_args!("resuming the rotation to generation {}", last.generation));
            session.finish()?;
            // One that a restore has brought back may have been shared or followed since.
            is_all && (keep.is_empty() || !answer.disks_restored)
        }
        Some(last) if answer.disks_restored || !session.rotator.has_carried(last)? => {
            note(format_args!(
                "the rotation to generation {} may have been undone; going through the keys again",
                last.generation
            ));
            session.finish()?;
            keep.is_empty()
        }
        _ if keep.is_empty() => bail!(
            "no rotation is under way; to begin one, name each credential that stays with --keep"
        ),
        _ => false,
    };
    if is_all { Ok(()) } else { session.rotate(&keep) }
}

pub(crate) fn share(target: &Target, with: &[String], global: &Global) -> anyhow::Result<()> {
    let owner = Owner::load(&target.owner)?;
    let with = target.holders(&owner, with)?;
    let mut session = Session::open(owner, &with, target, global)?;
    let Some(last) = &session.decree else {
        let text = "the data key has never been rotated, so every credential has it";
        return Ok(report(global.json, json!({ "generation": 1 }), text)?);
    };
    let generation = last.generation;
    session.publish(session.owner.share(last, &with)?)?;
    let text = format!("shared the data key of generation {generation}");
    Ok(report(global.json, json!({ "generation": generation }), text)?)
}
