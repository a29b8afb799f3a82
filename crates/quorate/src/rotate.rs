//! `namespace rotate` and `namespace share`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::keys::Owner;
use quorate_client::rotation::{Decree, Rotator};
use quorate_client::{Options, ScanPosition};
use quorate_protocol::map::Map;

use crate::bulk::Progress;
use crate::cli::Global;
use crate::holders::Target;
use crate::lock;
use crate::output::{note, say};

const LEDGER_FILE: &str = "rotation";
const SAVE_EVERY: Duration = Duration::from_millis(500);
/// For one key, which waits behind thousands of others.
const TIMEOUT: Duration = Duration::from_secs(30);
/// How many errors in a row a rotation bears. Carrying a key again is harmless.
const RETRIES: u32 = 3;

/// The last decree that the owner signed, and how far the keys have been carried under it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Ledger {
    decree: Decree,
    position: ScanPosition,
}

/// Where the ledger of the owner's file is.
pub(crate) fn ledger_path(owner: &Path) -> PathBuf {
    owner.with_added_extension("rotation")
}

/// The last decree in that ledger, if it can be read.
pub(crate) fn last_decree(owner: &Path) -> Option<Decree> {
    let ledger: Ledger = quorate_files::read_public(&ledger_path(owner), LEDGER_FILE).ok()?;
    Some(ledger.decree)
}

struct Session {
    owner: Owner,
    path: PathBuf,
    ledger: Option<Ledger>,
    rotator: Rotator,
    _lock: lock::Lock,
}

fn connect(owner: &Owner, map: Map, decree: Option<&Decree>) -> anyhow::Result<Rotator> {
    Ok(Rotator::open(owner, map, Options { timeout: TIMEOUT, ..Options::default() }, decree)?)
}

impl Session {
    /// Delivers what the ledger holds, and learns of anything later.
    fn open(owner: Owner, target: &Target, global: &Global) -> anyhow::Result<Self> {
        let path = ledger_path(&target.owner);
        let _lock = lock::take(&path.with_added_extension("lock"))?
            .context("another command is rotating or sharing this namespace's key")?;
        let read = || quorate_files::read_public::<Ledger>(&path, LEDGER_FILE);
        let mut ledger = path.exists().then(read).transpose()?;
        let known = ledger.as_ref().map(|ledger| &ledger.decree);
        let rotator = connect(&owner, target.map(global)?, known)
            .with_context(|| format!("opening the namespace with {}", path.display()))?;
        if let Some(decree) = rotator.sync()?.filter(|latest| Some(latest) != known) {
            ledger = Some(Ledger { decree, position: ScanPosition::default() });
        }
        Ok(Self { owner, path, ledger, rotator, _lock })
    }

    fn decree(&self) -> Option<&Decree> {
        self.ledger.as_ref().map(|ledger| &ledger.decree)
    }

    fn save(&mut self, decree: Decree, position: ScanPosition) -> anyhow::Result<()> {
        let ledger = self.ledger.insert(Ledger { decree, position });
        Ok(quorate_files::write_public(&self.path, LEDGER_FILE, ledger)?)
    }

    /// Writes a decree down before any server sees it, so that no rerun signs a rival.
    fn publish(&mut self, decree: Decree) -> anyhow::Result<()> {
        let same = self.ledger.take().filter(|last| last.decree.generation == decree.generation);
        self.save(decree.clone(), same.map(|last| last.position).unwrap_or_default())?;
        self.rotator = connect(&self.owner, self.rotator.map(), Some(&decree))?;
        self.rotator.sync()?;
        Ok(())
    }

    /// Carries the keys that are left, and completes the rotation.
    fn finish(&mut self) -> anyhow::Result<()> {
        let Some(Ledger { decree, position }) = &self.ledger else { return Ok(()) };
        let (decree, mut scan) = (decree.clone(), self.rotator.carry(position.clone()));
        let (progress, mut saved) = (Progress::new(), Instant::now());
        let (mut keys, mut errors) = (0, 0);
        while let Some(carried) = scan.wait_next() {
            match carried {
                Ok(_) => (keys, errors) = (keys + 1, 0),
                Err(_) if errors < RETRIES => errors += 1,
                Err(error) => {
                    return Err(error)
                        .context("the rotation has stopped; run this again to resume");
                }
            }
            progress.update(keys, || scan.position().progress());
            if saved.elapsed() >= SAVE_EVERY {
                self.save(decree.clone(), scan.position())?;
                saved = Instant::now();
            }
        }
        drop(progress);
        self.publish(self.owner.complete_rotation(&decree)?)?;
        let generation = decree.generation;
        Ok(say(format_args!("rotated to generation {generation}; this run covered {keys} keys"))?)
    }
}

pub(crate) fn rotate(target: &Target, keep: &[String], global: &Global) -> anyhow::Result<()> {
    let owner = Owner::load(&target.owner)?;
    let keep = target.holders(&owner, keep)?;
    let mut session = Session::open(owner, target, global)?;
    if let Some(unfinished) = session.decree().filter(|decree| !decree.complete) {
        note(format_args!("resuming the rotation to generation {}", unfinished.generation));
        let is_all = keep.is_empty() || session.owner.shares_with_exactly(unfinished, &keep);
        session.finish()?;
        if is_all {
            return Ok(());
        }
    } else if keep.is_empty() {
        bail!(
            "no rotation is under way; to begin one, name each credential that stays with --keep"
        );
    }
    session.publish(session.owner.begin_rotation(session.decree(), &keep)?)?;
    session.finish()
}

pub(crate) fn share(target: &Target, with: &[String], global: &Global) -> anyhow::Result<()> {
    let owner = Owner::load(&target.owner)?;
    let with = target.holders(&owner, with)?;
    let mut session = Session::open(owner, target, global)?;
    let Some(last) = session.decree() else {
        return Ok(say("the data key has never been rotated, so every credential has it")?);
    };
    let generation = last.generation;
    session.publish(session.owner.share(last, &with)?)?;
    Ok(say(format_args!("shared the data key of generation {generation}"))?)
}
