//! The *rotation record*, which is the last charter that one copy of the owner's file has seen. It outlives a restore
//! of the disks.

use std::io;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use quorate_client::keys::Owner;
use quorate_client::rotation::{Charter, EraCertificate};
use quorate_files::{Error, read_public, write_public};
use quorate_protocol::record::Namespace;
use quorate_protocol::rotation::Decree;

/// The kinds of the file, now and before 0.4.0.
const KIND: &str = "charter";
const OLD_KIND: &str = "rotation";
/// Linux follows no more links than this.
const MAX_LINKS: usize = 40;

struct OldRecord(Decree);

impl BorshDeserialize for OldRecord {
    /// The first release put a place in the keys after the decree.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let decree = Decree::deserialize_reader(reader)?;
        io::copy(reader, &mut io::sink())?;
        Ok(Self(decree))
    }
}

fn read(path: &Path) -> Result<EraCertificate, Error> {
    let old = read_public(path, OLD_KIND).map(|OldRecord(it)| EraCertificate::Decree(it));
    old.or_else(|_| read_public(path, KIND))
}

/// The record's path for one name of the owner's file.
pub(crate) fn path(owner_file: &Path) -> PathBuf {
    owner_file.with_added_extension("rotation")
}

/// Every place where a command may have kept the record of one owner's file.
#[derive(Clone)]
pub(crate) struct Records {
    namespace: Namespace,
    /// Beside the file itself.
    pub(crate) own: PathBuf,
    /// Beside each link that led to it, and where a piped file has its record.
    others: Vec<PathBuf>,
}

impl Records {
    pub(crate) fn of(owner_file: &Path, owner: &Owner) -> Self {
        let follow = |link: &PathBuf| Some(link.with_file_name(link.read_link().ok()?));
        let names = std::iter::successors(Some(owner_file.into()), follow).take(MAX_LINKS + 1);
        let mut others = Vec::from_iter(names.map(|name| path(&name)));
        let own = others.pop().expect("the first name is there");
        others.push(path(owner.namespace().to_string().as_ref()));
        Self { namespace: owner.namespace(), own, others }
    }

    /// The one beside the file itself.
    pub(crate) fn read_own(&self) -> Result<EraCertificate, Error> {
        read(&self.own)
    }

    /// Those elsewhere. A link may once have led to another namespace's file, whose record is passed over.
    pub(crate) fn others(&self) -> impl Iterator<Item = (&PathBuf, EraCertificate)> {
        let found = self.others.iter().filter_map(|path| Some((path, read(path).ok()?)));
        found.filter(|(_, it)| it.namespace() == self.namespace)
    }

    /// The latest charter in any of them.
    pub(crate) fn last_charter(&self) -> Option<Charter> {
        let own = self.read_own().ok().filter(|it| it.namespace() == self.namespace);
        let all = own.into_iter().chain(self.others().map(|(_, it)| it));
        all.filter_map(|it| it.charter()).max_by_key(Charter::precedence)
    }

    /// Writes `latest` beside the file, and over each record elsewhere, so that none is left out of date.
    /// It also goes beside the link that named the file, which may later lead to another copy. Either of those two
    /// places is enough, since the other's medium may be read-only.
    pub(crate) fn update(&self, latest: &EraCertificate) -> Result<(), Error> {
        let edition = |it: &EraCertificate| it.charter().map(|it| it.edition());
        // Another command may have recorded a later one meanwhile.
        let write = |path: &PathBuf| match read(path) {
            Ok(it) if it.namespace() != latest.namespace() => Ok(false),
            Ok(it) if edition(&it) >= edition(latest) => Ok(true),
            _ => write_public(path, KIND, latest).map(|()| true),
        };
        let own = write(&self.own);
        let own = match &self.others[..] {
            [link, _, ..] if write(link).is_ok_and(|has_it| has_it) => Ok(true),
            _ => own,
        };
        self.others().map(|(path, _)| write(path)).fold(own, Result::and).map(drop)
    }
}
