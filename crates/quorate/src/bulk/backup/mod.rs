//! `quorate backup`, and what reads a backup. [`format`](mod@format) describes its files.
//!
//! | Modules | Their job |
//! |---|---|
//! | `job`, `ranges`, `steps` | Copy a namespace, and then its changes |
//! | `directory`, `parts`, `index`, `folder` | Write the files, and find what can be built on |
//! | `archive`, `points`, `bookmark`, `check` | Read a restore point, and keep it meanwhile |
//! | `earlier`, `manifest` | Read what releases before 0.5.0 made |

mod archive;
mod bookmark;
mod check;
mod directory;
mod earlier;
mod folder;
mod format;
mod index;
mod job;
mod key;
mod manifest;
mod parts;
mod points;
mod ranges;
mod steps;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_client::Client;
use quorate_client::cut::Settings;
use quorate_client::keys::Access;
use quorate_protocol::map::SLOTS;
use serde_json::json;

pub(super) use self::archive::{Archive, Opening, Picks};
pub(super) use self::check::CheckBackup;
use self::directory::{Directory, Known, Survey};
use self::folder::Folder;
use self::format::{Name, Step};
use self::index::Comparison;
use self::job::Job;
pub(super) use self::key::BackupKey;
use self::manifest::MANIFEST;
use self::ranges::{COPIERS_A_GROUP, Copier, Plan};
use self::steps::Steps;
use super::patience::Patience;
use super::shard::Shard;
use super::source::{Reading, Skipped, temp_dir};
use crate::output::{count, note, say};
use crate::times::{self, date};

/// How many groups one process copies at once.
const MOST_GROUPS: usize = 8;
/// How many threads it may have beyond one for each of those. Each takes about 75 MB.
const SPARE_COPIERS: usize = 4;

/// Write every key and value to an encrypted, signed backup. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Backup {
    /// The directory to create
    directory: PathBuf,
    /// A file with the age public key to encrypt to, such as `quorate backup-key` makes
    #[arg(long)]
    recipient: PathBuf,
    /// Go on adding restore points until it is stopped
    #[arg(long)]
    follow: bool,
    /// How often to copy the changes
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = times::interval)]
    every: Duration,
    /// Prune the restore points that are older than this. The default is to keep all
    #[arg(long, value_name = "DURATION", requires = "follow", value_parser = times::interval)]
    keep: Option<Duration>,
    /// Copy only this part of the keys, beside other shards that share the directory
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    shard: Shard,
    /// Store only what has changed since this earlier backup, whose files are then hard links
    #[arg(long, value_name = "DIRECTORY")]
    base: Option<PathBuf>,
    #[command(flatten)]
    reading: Reading,
}

impl Backup {
    pub(super) fn run(self, (client, access): &(Client, Access), json: bool) -> Result<()> {
        let recipient = key::read_recipient(&self.recipient)?;
        let folder = Folder::lock(&self.directory, self.shard)?;
        let scratch = temp_dir(&folder.lasting_path())?;
        let settings = Settings::new(scratch.clone());
        let directory = &Directory::new(folder, access, &recipient);
        let found = directory.survey(&mut Known::default())?;
        let is_free = match &found {
            Some(survey) => self.follow || !survey.is_finished(),
            None => directory.folder.has_only_own_names()?,
        };
        ensure!(is_free, "{:?} is not empty, and a backup never overwrites", self.directory);
        let base = self.base.as_deref().filter(|_| !found.is_some_and(|it| it.is_finished()));
        let linked = base.map_or(Ok(Vec::new()), |base| build_on(base, directory));
        let linked = linked.context("can't build on --base; leave that out for a full backup")?;

        let (plan, skipped, patience) =
            (&Plan::new(), &Skipped::default(), Patience::new(self.follow));
        let (reading, comparison) = (self.reading, &Comparison::new(self.shard.slots(), &scratch));
        let copier = |_| {
            let client = client.sibling()?;
            Ok(Copier { plan, directory, comparison, client, reading, skipped, patience })
        };
        let (map, slots) = (client.map(), self.shard.slots());
        let own = (0..SLOTS).filter(|slot| slots.contains(*slot)).map(|it| map.layout.slots[it]);
        let groups = BTreeSet::from_iter(own).len().min(MOST_GROUPS);
        let copiers = (0..super::cores()
            .clamp(groups, (groups * COPIERS_A_GROUP).min(groups + SPARE_COPIERS)))
            .map(copier);
        let copiers = copiers.collect::<Result<Vec<_>>>()?;
        let (keep, own, missed) = (self.keep, None, None);
        let steps = Steps { directory, client, settings, keep, reading, skipped, own, missed };
        let every = self.shard.is_first().then_some(self.every);
        let job = Job { steps, plan, slots, follows: self.follow, every, patience };
        if self.follow {
            name_signer(access);
        }
        let ended = std::thread::scope(|scope| {
            copiers.into_iter().for_each(|copier| drop(scope.spawn(|| copier.run())));
            let _ending = plan.ending();
            job.run()
        });
        let survey = ended.context("the backup has stopped; run the command again to go on")?;
        let is_shared = survey.ranges.iter().any(|(link, _)| linked.contains(&link.as_range()));
        self.report((&survey, base.filter(|_| is_shared)), (access, skipped), json)
    }

    fn report(
        &self,
        (survey, base): (&Survey, Option<&Path>),
        (access, skipped): (&Access, &Skipped),
        json: bool,
    ) -> Result<()> {
        let (last, path) = (&survey.last.body, &self.directory);
        let keys: u64 = survey.ranges.iter().map(|(_, range)| range.records.keys).sum();
        let time = survey.is_finished().then(|| date(last.time));
        if json {
            let mut summary =
                json!({"keys": keys, "time": time, "signer": access.key.public().to_string()});
            skipped.add_to(&mut summary);
            return Ok(say(summary)?);
        }
        let (keys, changes) =
            (count(keys as usize, "key"), count(last.changes.keys as usize, "change"));
        match (time, base) {
            (None, _) => note(format_args!(
                "Copied this shard to {path:?}. The last shard to end finishes the backup."
            )),
            (Some(time), None) => {
                note(format_args!("Backed up {keys} to {path:?}, with their changes up to {time}."))
            }
            (Some(time), Some(base)) => note(format_args!(
                "Backed up the changes up to {time}. {path:?} stores {changes}, and shares the rest with {base:?}."
            )),
        }
        name_signer(access);
        Ok(())
    }
}

fn name_signer(access: &Access) {
    note(format_args!("Its signer is {}. Keep that with the backup key.", access.key.public()));
}

/// Gives `directory` the files of the backup at `path`, and returns their names. It first writes a step of its own,
/// so that it does not pass for a finished backup.
fn build_on(path: &Path, directory: &Directory) -> Result<Vec<Name>> {
    let base = directory.beside(Folder::open(path)?);
    if base.folder.length(MANIFEST).is_some() {
        note(format_args!("Copying every key, since an earlier release made {path:?}."));
        return Ok(Vec::new());
    }
    let survey = base.survey(&mut Known::default())?.filter(Survey::is_finished);
    let survey = survey.with_context(|| format!("{path:?} is not a finished backup"))?;
    let names = base.check_files(&survey.last.body)?;
    directory.add_step(&Step { first_point: None, ..steps::next(&survey.last) })?;
    names.iter().try_for_each(|name| directory.folder.link(&base.folder, *name)).map(|()| names)
}
