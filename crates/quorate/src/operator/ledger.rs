//! The record of every map signed. It is what keeps the operator from signing two for one epoch.
//!
//! A map that did not come from this directory's `servers.toml` shows that the list may be stale.
//! The list is set aside before such a map is recorded, so that no later `apply` can undo the map.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use quorate_files::Pending;
use quorate_protocol::crypto::{Cluster, SecretKey, Signed};
use quorate_protocol::map::{Draft, Epoch, Map, MapBody};
use quorate_protocol::placement;

use super::change::DRAFT;
use super::{Home, ServerList};
use crate::lock;
use crate::output::note;

/// The sole right to add maps to a directory. A map is durable here before anyone else sees it.
#[derive(Debug)]
pub struct Ledger {
    home: Home,
    newest: Map,
    pending: Option<Pending>,
    _lock: lock::Lock,
}

impl Ledger {
    /// Signs a new cluster's first map.
    pub fn create(home: &Home, list: &ServerList, key: &SecretKey) -> anyhow::Result<Self> {
        let lock = lock(home)?;
        if newest(home)?.is_some() {
            bail!("{} has a cluster; change it with `quorate cluster apply`", home.dir.display());
        }
        let cluster = Cluster { operator: key.public(), nonce: rand::random() };
        let first = Map::sign(placement::first_map(cluster, list.faults, &list.servers)?, key)?;
        super::census::mark_complete(home)?;
        store(home, &first, None)?;
        Ok(Self { home: home.clone(), newest: first, pending: None, _lock: lock })
    }

    /// Opens an existing cluster's ledger. Fails if another command has it open.
    pub fn open(home: &Home) -> anyhow::Result<Self> {
        home.newest_map()?;
        let lock = lock(home)?;
        let newest = home.newest_map()?;
        if !is_expected(home, &newest) {
            set_aside_stale_list(home, &newest)?;
        }
        let pending = pending(home, &newest)?;
        store(home, &newest, pending.as_ref())?;
        Ok(Self { home: home.clone(), newest, pending, _lock: lock })
    }

    /// The newest map.
    pub fn newest(&self) -> &Map {
        &self.newest
    }

    /// Signs and records the map of the next epoch.
    pub fn sign(&mut self, body: MapBody, key: &SecretKey) -> anyhow::Result<()> {
        ensure!(body.epoch() == self.newest.epoch() + 1, "the map is not the next epoch's");
        refuse_removed_keys(&self.home, &self.newest, &body)?;
        self.withdraw_abandoned_list(&body)?;
        self.record(&Map::sign(body, key)?)
    }

    /// If `next` abandons the change, takes that out of `servers.toml`, or the next `apply` would begin it again. A list
    /// with other edits is only set aside, so that no `apply` succeeds without them.
    fn withdraw_abandoned_list(&self, next: &MapBody) -> anyhow::Result<()> {
        if placement::abandon(&self.newest).as_ref() != Some(next) {
            return Ok(());
        }
        let path = self.home.servers_file();
        let is_unedited = ServerList::load(&path).is_ok_and(|list| list.is_that_of(&self.newest));
        set_aside_stale_list(&self.home, next)?;
        if is_unedited && !path.exists() {
            ServerList::of(next).save(&path)?;
            note(format_args!("{} again lists the servers that the cluster has", path.display()));
        }
        Ok(())
    }

    /// [`Ledger::sign`], for a draft from another directory's list.
    pub(super) fn sign_draft(&mut self, draft: MapBody, key: &SecretKey) -> anyhow::Result<()> {
        refuse_removed_keys(&self.home, &self.newest, &draft)?;
        set_aside_stale_list(&self.home, &draft)?;
        self.sign(draft, key)
    }

    /// The map that was signed with no network, and waits for the servers to reserve its epoch.
    pub(super) fn pending(&self) -> Option<&Pending> {
        self.pending.as_ref()
    }

    /// Signs the map of the next epoch as a pending one.
    pub(super) fn sign_pending(&mut self, body: MapBody, key: &SecretKey) -> anyhow::Result<()> {
        refuse_removed_keys(&self.home, &self.newest, &body)?;
        set_aside_stale_list(&self.home, &body)?;
        let as_draft = Signed::new(&body.cluster, key, Draft(body.clone())).signature;
        let pending = Pending { map: Map::sign(body, key)?, as_draft };
        for path in [pending_file(&self.home), self.home.map_file()] {
            quorate_files::write_map_and_pending(&path, &self.newest, &pending)?;
        }
        self.pending = Some(pending);
        Ok(())
    }

    /// Records the pending map, whose epoch the servers have reserved for it.
    pub(super) fn confirm_pending(&mut self) -> anyhow::Result<()> {
        let Pending { map, .. } = self.pending.clone().context("no map is pending")?;
        if !is_expected(&self.home, &map) {
            return self.adopt(&map);
        }
        self.withdraw_abandoned_list(&map)?;
        self.record(&map)
    }

    /// Records a newer map that was signed in another directory.
    pub(super) fn adopt(&mut self, map: &Map) -> anyhow::Result<()> {
        set_aside_stale_list(&self.home, map)?;
        self.record(map)
    }

    /// Records a map that descends from the newest.
    fn record(&mut self, map: &Map) -> anyhow::Result<()> {
        let map = self.newest.advance(map.signed().clone())?;
        // The map goes into two files. If only one is written, this shows that the list was checked.
        quorate_files::write_public(&signing_file(&self.home), DRAFT, &*map)?;
        store(&self.home, &map, None)?;
        (self.newest, self.pending) = (map, None);
        Ok(())
    }

    /// The map before the newest, if it is on record.
    pub(super) fn previous(&self) -> Option<Map> {
        self.at(self.newest.epoch() - 1)
    }

    /// The map of `epoch`, if it is on record.
    pub(super) fn at(&self, epoch: Epoch) -> Option<Map> {
        quorate_files::read_map(&archived(&self.home, epoch)).ok()
    }

    pub(super) fn home(&self) -> &Home {
        &self.home
    }
}

/// The newer of `cluster.map`, which may have been brought from the signing machine, and the
/// last map on record.
pub(super) fn newest(home: &Home) -> anyhow::Result<Option<Map>> {
    let epoch_of = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".map")?.parse().ok();
    let mut last: Option<Epoch> = None;
    if archive(home).exists() {
        for entry in fs::read_dir(archive(home))? {
            last = last.max(epoch_of(&entry?.path()));
        }
    }
    let recorded = last.map(|epoch| quorate_files::read_map(&archived(home, epoch))).transpose()?;
    let published = match quorate_files::read_map(&home.map_file()) {
        Err(error) if error.is_not_found() => None,
        read => Some(read?),
    };
    let mut maps: Vec<Map> = recorded.into_iter().chain(published).collect();
    maps.sort_by_key(|map| map.epoch());
    if let [older, newer] = &maps[..] {
        let agree =
            older.digest() == newer.digest() || older.advance(newer.signed().clone()).is_ok();
        let file = home.map_file();
        ensure!(agree, "{} forks from the maps on record, or is another cluster's", file.display());
    }
    Ok(maps.pop())
}

/// The pending map that follows `map`, which was brought from the signing machine or signed here.
pub(super) fn pending(home: &Home, map: &Map) -> anyhow::Result<Option<Pending>> {
    for path in [home.map_file(), pending_file(home)].iter().filter(|path| path.exists()) {
        if let (parent, Some(pending)) = quorate_files::read_map_and_pending(path)?
            && parent.digest() == map.digest()
        {
            return Ok(Some(pending));
        }
    }
    Ok(None)
}

/// Whether `map` is the first, or the one that this directory last stored or drafted.
fn is_expected(home: &Home, map: &Map) -> bool {
    let holds =
        |path: PathBuf| quorate_files::read_map(&path).is_ok_and(|m| m.digest() == map.digest());
    let drafts = |path: PathBuf| {
        quorate_files::read_public::<MapBody>(&path, DRAFT).is_ok_and(|draft| draft == **map)
    };
    map.epoch() == 1
        || holds(archived(home, map.epoch())) && holds(home.map_file())
        || drafts(home.draft_file())
        || drafts(signing_file(home))
}

/// Fails if `draft` brings in a key that an earlier map on record had. A removed server was to
/// erase its key, and counts toward its old group's f for as long as it has not.
pub(super) fn refuse_removed_keys(home: &Home, map: &Map, draft: &MapBody) -> anyhow::Result<()> {
    let newcomers: Vec<_> =
        draft.nodes.values().filter(|node| map.node_with_key(&node.key).is_none()).collect();
    for epoch in (1..map.epoch()).rev().take_while(|_| !newcomers.is_empty()) {
        let earlier = match quorate_files::read_map(&archived(home, epoch)) {
            // A restored directory skips the epochs that it missed.
            Err(error) if error.is_not_found() => continue,
            read => read?,
        };
        for node in &newcomers {
            if let Some(id) = earlier.node_with_key(&node.key) {
                bail!(
                    "{:?} has the key of {:?}, which was removed after epoch {epoch}. A removed key \
                     is never used again: give the server a new key with `quorate keygen`, and a \
                     new data_dir, and format it",
                    node.name,
                    earlier.nodes[&id].name,
                );
            }
        }
    }
    Ok(())
}

/// Renames `servers.toml`, unless it lists just the servers that `map` leads to.
fn set_aside_stale_list(home: &Home, map: &MapBody) -> anyhow::Result<()> {
    let path = home.servers_file();
    if !path.exists() || ServerList::load(&path).is_ok_and(|list| list.is_that_of(map)) {
        return Ok(());
    }
    let mut names = (1..).map(|number| path.with_added_extension(format!("stale-{number}")));
    let aside = names.find(|name| name.symlink_metadata().is_err()).expect("it has no end");
    quorate_files::rename_new(&path, &aside)
        .with_context(|| format!("{} is out of date, and can't be renamed", path.display()))?;
    note(format_args!(
        "{} differs from the map of epoch {}, which was not made from it. Applying it could undo \
         later changes, so it is now {}",
        path.display(),
        map.epoch(),
        aside.display(),
    ));
    Ok(())
}

fn store(home: &Home, map: &Map, pending: Option<&Pending>) -> anyhow::Result<()> {
    quorate_files::create_dir(&archive(home), 0o777)?;
    quorate_files::write_map(&archived(home, map.epoch()), map)?;
    match pending {
        Some(pending) => quorate_files::write_map_and_pending(&home.map_file(), map, pending)?,
        None => quorate_files::write_map(&home.map_file(), map)?,
    }
    if signing_file(home).exists() {
        quorate_files::remove(&signing_file(home))?;
    }
    Ok(())
}

fn signing_file(home: &Home) -> PathBuf {
    home.dir.join(".signing")
}

fn pending_file(home: &Home) -> PathBuf {
    archive(home).join("pending")
}

fn archive(home: &Home) -> PathBuf {
    home.dir.join("maps")
}

fn archived(home: &Home, epoch: Epoch) -> PathBuf {
    archive(home).join(format!("{epoch:06}.map"))
}

fn lock(home: &Home) -> anyhow::Result<lock::Lock> {
    lock::take(&home.dir.join(".lock"))?.with_context(|| {
        format!("another command is changing the cluster in {}", home.dir.display())
    })
}

#[test]
fn an_edit_is_kept_after_a_map_was_adopted_into_only_one_of_its_files() -> anyhow::Result<()> {
    use quorate_protocol::map::Node;
    let (dir, key) = (tempfile::tempdir()?, |seed| SecretKey::from_seed([seed; 32]));
    let node = |seed: u8| {
        let (name, address) = (format!("s{seed}"), format!("s{seed}:1"));
        Node { provider: name.clone(), name, address, key: key(seed).public() }
    };
    let (home, list) =
        (Home::new(dir.path()), ServerList { faults: 1, servers: [1, 2, 3, 4].map(node).into() });
    let mut ledger = Ledger::create(&home, &list, &key(0))?;
    let (first, next) =
        (fs::read(home.map_file())?, Map::sign(ledger.newest().draft_next(), &key(0))?);
    fs::remove_file(home.map_file())?;
    fs::create_dir(home.map_file())?;
    ledger.adopt(&next).expect_err("a directory is in the way of the second file");
    drop(ledger);
    fs::remove_dir(home.map_file())?;
    fs::write(home.map_file(), first)?;

    fs::write(home.servers_file(), "the operator's next edit")?;
    assert_eq!(Ledger::open(&home)?.newest().epoch(), 2);
    assert!(home.servers_file().exists());
    Ok(())
}
