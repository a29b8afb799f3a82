//! Opens a restore point of a backup, and decides whether to trust its signer.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::thread;

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_client::Id;
use quorate_client::cut::{LongLists, Overlay, Record, Settings};
use quorate_client::keys::{Access, is_possible_key};
use quorate_client::spooled::Whole;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{PublicKey, encode};
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::Namespace;
use quorate_protocol::time::Micros;
use serde_json::{Value, json};

use super::bookmark::{Bookmark, Request};
use super::earlier::Earlier;
use super::folder::Folder;
use super::format::{Hash, Holds, Name, Origin, Part, hash};
use super::key::read_identity;
use super::manifest::{MANIFEST, Manifest};
use super::parts::{decrypt, open_each, records};
use super::points::{Point, Points};
use crate::bulk::source::{Reading, temp_dir};
use crate::bulk::{Progress, own_access};
use crate::cli::Global;
use crate::output::{count, note, say};
use crate::times::{self, date};

#[derive(Debug, clap::Args)]
pub(crate) struct Opening {
    /// The backup
    pub(crate) directory: PathBuf,
    /// A file with the age secret key that opens it
    #[arg(long)]
    identity: PathBuf,
    /// Take the latest restore point that is no later than this, such as 2027-03-01T09:30:00Z
    #[arg(long, value_name = "TIME", value_parser = times::instant)]
    at: Option<Micros>,
    /// The credential that made it, as a public key or a file. It may be repeated. The default is
    /// the one in --config
    #[arg(long, value_name = "KEY_OR_PATH")]
    signer: Vec<String>,
    /// Trust a backup with no signature, as earlier releases made. Anyone who has the age public key
    /// can make one
    #[arg(long)]
    allow_unsigned: bool,
    #[command(flatten)]
    pub(in crate::bulk) reading: Reading,
    /// A signer's file may be a pipe, so it is read once.
    #[arg(skip)]
    trusted: OnceCell<Vec<PublicKey>>,
}

/// A restore point that is trusted, and the key that opens it.
pub(crate) struct Archive {
    folder: Folder,
    identity: age::pq::Identity,
    contents: Contents,
    pub(crate) signer: Option<Holder>,
    /// It holds the namespace as it was at an instant between these two. The first release did not record them.
    period: Option<(Micros, Micros)>,
    /// Tells it from every other.
    pub(crate) hash: Hash,
    /// Where temporary files go.
    pub(crate) scratch: PathBuf,
    reading: Reading,
    /// The keys of its other slots are not wanted.
    slots: SlotSet,
    /// What would keep its point for a restore, and whether that has been tried.
    bookmark: Option<(Bookmark, Once)>,
}

/// Says by their names and deadlines which keys are wanted. An expiry is no write, so a point has the records of keys
/// that expired long before it.
pub(crate) type Picks<'a> = &'a (dyn Fn(&[u8], Option<Micros>) -> Result<bool> + Sync);

enum Contents {
    Point(Box<Point>, Overlay),
    Earlier(Earlier),
}

impl Opening {
    /// Spares it reading the credential in `--config`, which its caller has done.
    pub(crate) fn trust_by_default(&self, own: &Access) {
        if self.signer.is_empty() {
            self.trusted.get_or_init(|| vec![own.key.public()]);
        }
    }

    /// A restore gives a `scope`, which stands for the keys that it writes.
    pub(crate) fn open(&self, global: &Global, scope: Option<Id>) -> Result<Archive> {
        let (slots, mut bookmark) = (SlotSet::from_fn(|_| true), None);
        let (identity, folder) = (read_identity(&self.identity)?, Folder::open(&self.directory)?);
        let scratch = temp_dir(&std::env::temp_dir())?;
        let (contents, signer, period, hash) = if folder.length(MANIFEST).is_some() {
            let (manifest, signer) = self.read_manifest((&folder, &identity), global)?;
            let (period, hash) = (self.period_of(&manifest)?, hash(&encode(&manifest)));
            (Contents::Earlier(Earlier::open(&folder, manifest)?), signer, period, hash)
        } else {
            let at = self.at.unwrap_or(Micros::MAX);
            let request = scope.map(|scope| Request::new(scope, at));
            let point = self.with_points((&folder, &identity), global, |points| {
                if self.at.is_some() { points.find(at) } else { points.newest(scope.is_none()) }
            })?;
            let is_other =
                |it: &Bookmark| Some(it.request) == request && it.step != point.step.step;
            if let Some(begun) = Bookmark::all(&folder)?.into_iter().find(is_other) {
                let refuse = |points: Points| Ok(two_points(&points, begun, &point));
                return Err(self.with_points((&folder, &identity), global, refuse)?);
            }
            bookmark =
                request.map(|request| (Bookmark { step: point.step.step, request }, Once::new()));
            let open = |part| Vec::from_iter(records(&folder, &identity, part));
            let overlay = thread::scope(|scope| {
                Overlay::new(&scratch, open_each(scope, point.parts.changes.iter(), open).flatten())
            })?;
            let Point { origin, time, step, .. } = point;
            (
                Contents::Point(point.into(), overlay),
                Some(origin.signer),
                Some((time, time)),
                step.hash,
            )
        };
        let reading = self.reading;
        Ok(Archive {
            folder,
            identity,
            contents,
            signer,
            period,
            hash,
            scratch,
            reading,
            slots,
            bookmark,
        })
    }

    /// Checks the files of the other points too, unless it was asked for one. Gives the times of those checked.
    pub(super) fn check_points(&self, archive: &Archive, global: &Global) -> Result<Vec<Micros>> {
        let Archive { folder, identity, contents, period, .. } = archive;
        match (contents, self.at) {
            (Contents::Point(point, _), None) => {
                self.with_points((folder, identity), global, |points| points.check_all(point))
            }
            _ => Ok(period.map(|(_, ended)| ended).into_iter().collect()),
        }
    }

    fn with_points<T>(
        &self,
        (folder, identity): (&Folder, &age::pq::Identity),
        global: &Global,
        action: impl FnOnce(Points) -> Result<T>,
    ) -> Result<T> {
        let steps = folder.own_names()?.into_iter().filter(|it| matches!(it, Name::Step(_)));
        let (trusted, own) = (self.trusted(global)?, Origin::recipient(&identity.to_public()));
        let admit = |origin: &Origin| {
            ensure!(origin.recipient == own, "{:?} is not this backup's key", self.identity);
            self.ensure_trusted(origin.signer.key, trusted)
        };
        let kept = Bookmark::all(folder)?.iter().map(|it| it.step).min();
        action(Points { folder, numbers: steps.map(Name::step).collect(), kept, admit: &admit })
    }

    fn read_manifest(
        &self,
        (folder, identity): (&Folder, &age::pq::Identity),
        global: &Global,
    ) -> Result<(Manifest, Option<Holder>)> {
        let parsed =
            decrypt(identity, &folder.read(MANIFEST)?).and_then(|json| Manifest::parse(&json));
        let (manifest, signer) =
            parsed.with_context(|| format!("can't open {:?}", folder.path_of(MANIFEST)))?;
        match signer {
            Some(Holder { key, .. }) => self.ensure_trusted(key, self.trusted(global)?)?,
            None => ensure!(
                self.allow_unsigned,
                "{:?} is not signed, so anyone who has the age public key could have made it. If an \
                 earlier release made it, and nobody else could write there, pass --allow-unsigned",
                self.directory
            ),
        }
        Ok((manifest, signer))
    }

    /// Fails unless that is known to be no later than `--at`.
    fn period_of(&self, manifest: &Manifest) -> Result<Option<(Micros, Micros)>> {
        let parse = |(began, ended): &(String, String)| {
            times::instant(began).ok().zip(times::instant(ended).ok())
        };
        let period = manifest.period.as_ref().and_then(parse);
        if let Some(at) = self.at {
            let (_, ended) = period.context("the backup has no time, so leave out --at")?;
            ensure!(
                ended <= at,
                "the backup's first restore point is {}, which is later",
                date(ended)
            );
        }
        Ok(period)
    }

    fn ensure_trusted(&self, key: PublicKey, trusted: &[PublicKey]) -> Result<()> {
        ensure!(
            trusted.contains(&key),
            "{:?} was signed by {key}, which is not a trusted signer. Name the credential that makes \
             your backups with --signer. Take its key from your own records, since a forger's key \
             would be shown here too",
            self.directory
        );
        Ok(())
    }

    fn trusted(&self, global: &Global) -> Result<&[PublicKey]> {
        match self.trusted.get() {
            Some(keys) => Ok(keys),
            None => self.read_signers(global).map(|keys| &self.trusted.get_or_init(|| keys)[..]),
        }
    }

    fn read_signers(&self, global: &Global) -> Result<Vec<PublicKey>> {
        if self.signer.is_empty() {
            let own = own_access(global).context("name the backup's signer with --signer")?;
            return Ok(vec![own.key.public()]);
        }
        self.signer.iter().map(|name| public_key(name)).collect()
    }
}

/// Only the operator knows which is meant. The later point may show the namespace as the earlier run left it, and the
/// earlier one lacks all that was written since.
fn two_points(points: &Points, begun: Bookmark, later: &Point) -> anyhow::Error {
    let other = format!(
        "To restore the later point {}, delete {:?} and run this again",
        date(later.time),
        points.folder.path_of(begun)
    );
    match points.get(begun.step) {
        Ok(point) => anyhow!(
            "nothing is restored, since an earlier run did not finish restoring another point. To \
             finish that, pass --at {} instead. {other}",
            date(point.time)
        ),
        Err(error) => error.context(format!("can't read the point of an earlier run. {other}")),
    }
}

/// Checks a part without reading it.
fn ensure_there(folder: &Folder, part: &Part) -> Result<()> {
    let is_there = folder.length(part.name()) == Some(part.length);
    ensure!(is_there, "{:?} is missing or damaged", folder.path_of(part.name()));
    Ok(())
}

fn public_key(name: &str) -> Result<PublicKey> {
    let Ok(key) = name.parse() else {
        let access = Access::load(Path::new(name));
        return Ok(access
            .context("--signer takes a public key or a credential file")?
            .key
            .public());
    };
    ensure!(is_possible_key(&key), "--signer is mistyped: no credential can have that key");
    Ok(key)
}

impl Archive {
    /// From now on it reads less, if it is of this namespace, since the keys of other slots are not wanted.
    pub(crate) fn narrow(&mut self, namespace: Namespace, slots: &SlotSet) -> Result<()> {
        if let Contents::Point(point, _) = &self.contents
            && point.origin.signer.namespace == namespace
        {
            point.parts.ranges.iter().try_for_each(|(part, _)| ensure_there(&self.folder, part))?;
            self.slots = slots.clone();
        }
        Ok(())
    }

    /// Keeps its point from being pruned until a restore of the same keys has ended. It must come before the first
    /// write, and fails if the point has been pruned in spite of the lock. A backup that can't be written must restore too.
    pub(crate) fn keep(&self) -> Result<()> {
        let (Contents::Point(point, _), Some((bookmark, once))) = (&self.contents, &self.bookmark)
        else {
            return Ok(());
        };
        once.call_once(|| {
            if let Err(error) = self.folder.touch(bookmark) {
                note(format_args!(
                    "If this run fails, `backup --keep` may prune its point: {error:#}"
                ));
            }
        });
        let mut names = point.parts.ranges.iter().map(|(part, _)| part.name());
        let gone = names.find(|name| self.folder.length(name).is_none());
        gone.map_or(Ok(()), |name| {
            bail!("{:?} has been pruned meanwhile", self.folder.path_of(name))
        })
    }

    /// Whether an earlier run has begun to restore the same keys from this point.
    pub(crate) fn is_begun(&self) -> Result<bool> {
        self.bookmark.as_ref().map_or(Ok(false), |it| it.0.is_begun(&self.folder))
    }

    /// Ends what [`keep`](Self::keep) began.
    pub(crate) fn release(&self) {
        if let Some(Err(error)) = self.bookmark.as_ref().map(|it| it.0.remove(&self.folder)) {
            note(format_args!("Old points will not be pruned: {error:#}"));
        }
    }

    /// Whether a key with this deadline had expired by the time that the backup gives for itself.
    pub(crate) fn outlasts(&self, deadline: Micros) -> bool {
        self.period.is_some_and(|(began, _)| deadline <= began)
    }

    /// Reads it, and passes what `prepare` makes of each key that it `picks` to `visit`, always in the same order.
    /// Several threads prepare. Returns how many damaged lists it has left out.
    pub(crate) fn read<T: Send>(
        &self,
        (picks, prepare): (Picks, impl Fn(Whole) -> Result<T> + Sync),
        mut visit: impl FnMut(T) -> Result<()>,
    ) -> Result<u64> {
        let (progress, mut keys) = (Progress::new(), 0);
        let mut visit = |prepared, share| {
            progress.update(keys, || share);
            keys += 1;
            visit(prepared)
        };
        match &self.contents {
            Contents::Point(point, overlay) => {
                self.read_point((point, overlay), (picks, &prepare), visit)
            }
            Contents::Earlier(earlier) => {
                let visit = |entry: Whole, share| match picks(entry.name(), entry.deadline())? {
                    true => visit(prepare(entry)?, share),
                    false => Ok(()),
                };
                earlier.read((&self.folder, &self.identity), visit).map(|()| 0)
            }
        }
    }

    /// The heads of long lists come before the ranges' pages, so that it keeps only the pages that it needs.
    fn read_point<T: Send>(
        &self,
        (point, overlay): (&Point, &Overlay),
        (picks, prepare): (Picks, &(impl Fn(Whole) -> Result<T> + Sync)),
        mut visit: impl FnMut(T, f64) -> Result<()>,
    ) -> Result<u64> {
        let (folder, identity, own) = (&self.folder, &self.identity, &self.slots);
        let needed = point.parts.ranges.iter().filter_map(|(part, slots)| {
            let slots =
                if part.holds == Holds::Pages { slots.clone() } else { slots.intersection(own) };
            (slots.count() > 0).then_some((part, slots))
        });
        let (pages, keys): (Vec<_>, Vec<_>) = needed.partition(|it| it.0.holds == Holds::Pages);
        let total: u64 = keys.iter().chain(&pages).map(|it| it.0.length).sum();
        let sort = |record| match record {
            Record::Key(name, content) if !picks(&name, content.deadline)? => Ok(None),
            record => record
                .into_whole()
                .map_or_else(|it| Ok(Err(it)), |it| prepare(it).map(Ok))
                .map(Some),
        };
        let open = |(part, slots): (&Part, SlotSet)| {
            let (mut sorted, mut is_changed) = (Vec::new(), overlay.finder());
            for record in records(folder, identity, part) {
                let (id, record) = record?;
                if slots.contains(slot(&id)) && !is_changed(&id)? {
                    sorted.extend(sort(record)?);
                }
            }
            anyhow::Ok((part.length, sorted))
        };
        let (mut lists, mut skipped) = (LongLists::new(&Settings::new(self.scratch.clone()))?, 0);
        let mut done = 0;
        thread::scope(|scope| {
            let mut take = |lists: &mut LongLists, (length, sorted): (u64, Vec<_>)| {
                done += length;
                sorted.into_iter().try_for_each(|it| match it {
                    Ok(prepared) => visit(prepared, done as f64 / total as f64),
                    Err(piece) => Ok(lists.keep(piece)?),
                })
            };
            open_each(scope, keys.into_iter(), open).try_for_each(|it| take(&mut lists, it?))?;
            for record in overlay.records() {
                take(&mut lists, (0, Vec::from_iter(sort(record?)?)))?;
            }
            lists.end_heads();
            open_each(scope, pages.into_iter(), open).try_for_each(|it| take(&mut lists, it?))
        })?;
        while let Some(list) = lists.next_list().transpose() {
            match list.and_then(Whole::check) {
                Ok(list) => visit(prepare(list)?, 1.0)?,
                Err(error) => self.reading.skip(error).map(|()| skipped += 1)?,
            }
        }
        Ok(skipped)
    }

    /// Ends a command. It says whose the keys are and from when, since a signature does not show that
    /// this is the backup that was wanted. With `json`, it prints `summary` with that added.
    pub(crate) fn report(
        &self,
        (verb, keys): (&str, u64),
        mut summary: Value,
        json: bool,
    ) -> Result<()> {
        let period = self.period.map(|(began, ended)| (date(began), date(ended)));
        if json {
            summary["keys"] = keys.into();
            summary["namespace"] = self.signer.map(|signer| signer.namespace.to_string()).into();
            summary["period"] = json!(period);
            summary["signer"] = self.signer.map(|signer| signer.key.to_string()).into();
            return Ok(say(summary)?);
        }
        let period = period.map_or(String::new(), |(began, ended)| match began == ended {
            true => format!(", as they were at {began}"),
            false => format!(", as they were between {began} and {ended}"),
        });
        let origin = self.signer.map_or("is not signed".into(), |Holder { namespace, key }| {
            format!("is of namespace {namespace}, and signed by {key}")
        });
        note(format_args!("{verb} {}{period}. The backup {origin}.", count(keys as usize, "key")));
        Ok(())
    }
}
