//! Who may log in, and what each may then do.
//!
//! A request is checked as it is read, before it can be merged with another or sent to a home. Only a script's
//! commands come later, so a script carries a `permit`. See journal/users.md.
//!
//! | Part | Job |
//! |---|---|
//! | `file` | Reads the users |
//! | `catalog` | Says what each command needs |
//! | `rights` | Says what one user has |

mod catalog;
mod file;
mod permit;
mod rights;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use slab::Slab;
use tokio::sync::watch;

pub(crate) use self::catalog::{CATEGORIES, members};
#[cfg(test)]
pub(crate) use self::file::parse;
pub(crate) use self::file::{Definition, UsersFile, ensure_guarded};
pub(crate) use self::permit::{PackedPermit, Permit};
pub(crate) use self::rights::{NOPERM, Rights};
use crate::guesses::{Guess, Guesses, Source};

pub(crate) const DEFAULT_USER: &str = "default";
/// Guesses of a password this long are not limited. A limit lets a guesser shut out the callers that
/// share its address, as behind a proxy.
const LONG_PASSWORD: usize = 32;

type Hash = [u8; 32];
type ByUser = Family<[(&'static str, String); 1], Counter>;

fn hash(bytes: &[u8]) -> Hash {
    digest(&SHA256, bytes).as_ref().try_into().expect("it has 32 bytes")
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("never poisoned")
}

/// A gateway's users.
#[derive(Default)]
pub(crate) struct Users {
    table: Mutex<Table>,
    commands: ByUser,
    refusals: ByUser,
    failed_logins: Counter,
}

#[derive(Default)]
struct Table {
    /// Each with its passwords, as in a [`Definition`].
    users: HashMap<String, (Arc<User>, Option<Vec<Hash>>)>,
    /// Absent if no password is short enough to guess.
    guesses: Option<Guesses>,
}

/// It outlasts the reloads that keep its name.
struct User {
    rights: watch::Sender<Arc<Rights>>,
    /// The ids of those that are logged in as it.
    connections: Mutex<Slab<u64>>,
    commands: Counter,
    refusals: Counter,
}

/// One connection's use of a user.
pub(crate) struct Login {
    user: Arc<User>,
    /// Among the user's connections.
    slot: usize,
    /// A copy, so that a command takes no lock.
    rights: Arc<Rights>,
    newest: watch::Receiver<Arc<Rights>>,
}

impl Users {
    pub(crate) fn new(definitions: Vec<Definition>) -> Arc<Self> {
        let users = Self::default();
        users.replace(definitions);
        users.into()
    }

    /// Only the default user, who may do anything.
    pub(crate) fn sole(password: Option<&str>) -> Arc<Self> {
        Self::new(vec![Definition::sole(password)])
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register(
            "user_commands",
            "Commands that each user has sent",
            self.commands.clone(),
        );
        let help = "Commands and scripts that went beyond their user's rights";
        registry.register("user_refusals", help, self.refusals.clone());
        registry.register("failed_logins", "Logins that were refused", self.failed_logins.clone());
    }

    /// Gives every connection its user's new rights. Returns the ids of those whose users have gone, which have none.
    pub(crate) fn replace(&self, definitions: Vec<Definition>) -> Vec<u64> {
        let mut table = lock(&self.table);
        let mut old = std::mem::take(&mut table.users);
        table.guesses = definitions.iter().any(|it| it.is_guessable).then(Guesses::default);
        for Definition { passwords, rights, .. } in definitions {
            let (name, rights) = (rights.user.clone(), Arc::new(rights));
            let user = old.remove(&name).map_or_else(|| self.new_user(&rights), |(user, _)| user);
            if *user.rights.borrow() != rights {
                user.rights.send_replace(rights);
            }
            table.users.insert(name, (user, passwords));
        }
        let mut ended = Vec::new();
        for (name, (user, _)) in old {
            user.rights.send_replace(Rights::new(name.clone(), Vec::new()).into());
            ended.extend(lock(&user.connections).iter().map(|(_, id)| *id));
            let label = [("user", name)];
            _ = (self.commands.remove(&label), self.refusals.remove(&label));
        }
        ended
    }

    fn new_user(&self, rights: &Arc<Rights>) -> Arc<User> {
        let label = [("user", rights.user.clone())];
        Arc::new(User {
            rights: watch::Sender::new(rights.clone()),
            connections: Mutex::default(),
            commands: self.commands.get_or_create_owned(&label),
            refusals: self.refusals.get_or_create_owned(&label),
        })
    }

    /// Whether a new connection is nobody until it logs in.
    pub(crate) fn need_login(&self) -> bool {
        !matches!(lock(&self.table).users.get(DEFAULT_USER), Some((_, None)))
    }

    /// What a new connection is, unless it needs to log in.
    pub(crate) fn greet(&self, connection: u64) -> Option<Login> {
        match lock(&self.table).users.get(DEFAULT_USER) {
            Some((user, None)) => Some(Login::new(user, connection)),
            _ => None,
        }
    }

    /// An unknown name gets the answers that a known one would, so that guessing shows no user.
    pub(crate) fn log_in(
        &self,
        (connection, source): (u64, Source),
        name: &[u8],
        password: &[u8],
    ) -> Result<Login, Guess> {
        let given = hash(password);
        let (attempt, table) = (hash(&[&given, name].concat()), lock(&self.table));
        let is_given = |known: &Hash| verify_slices_are_equal(known, &given).is_ok();
        let user = str::from_utf8(name).ok().and_then(|name| table.users.get(name));
        let user = user.filter(|(_, all)| all.as_ref().is_none_or(|all| all.iter().any(is_given)));
        // A long guess can match only a long password, so it needs no limit, whatever the others' lengths.
        let guesses = table.guesses.as_ref().filter(|_| password.len() < LONG_PASSWORD);
        match (guesses.map(|all| all.count(source, attempt, user.is_some())), user) {
            (None | Some(Guess::Right), Some((user, _))) => Ok(Login::new(user, connection)),
            (guess, _) => {
                self.failed_logins.inc();
                Err(guess.unwrap_or(Guess::Wrong))
            }
        }
    }
}

impl Login {
    /// Call it under the table's lock, so that no removal can miss the connection.
    fn new(user: &Arc<User>, connection: u64) -> Self {
        let slot = lock(&user.connections).insert(connection);
        let mut newest = user.rights.subscribe();
        let rights = newest.borrow_and_update().clone();
        Self { user: user.clone(), slot, rights, newest }
    }

    pub(crate) fn name(&self) -> &str {
        &self.rights.user
    }

    /// The rights by which it last checked a command. They are replaced only when they differ.
    pub(crate) fn rights(&self) -> &Arc<Rights> {
        &self.rights
    }

    /// Counts a command, and [checks](Self::check) it.
    pub(crate) fn admit(&mut self, name: &[u8], arguments: &[Bytes]) -> Result<(), String> {
        self.user.commands.inc();
        self.check(name, arguments)
    }

    /// [`Rights::check`], by the newest rights.
    pub(crate) fn check(&mut self, name: &[u8], arguments: &[Bytes]) -> Result<(), String> {
        if self.newest.has_changed().unwrap_or(false) {
            self.rights = self.newest.borrow_and_update().clone();
        }
        self.rights.check(name, arguments).inspect_err(|_| self.count_refusal())
    }

    pub(crate) fn count_refusal(&self) {
        self.user.refusals.inc();
    }

    /// For a script that it has just admitted.
    pub(crate) fn permit(&self) -> Permit {
        Permit::new(&self.rights, &self.user.refusals)
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        lock(&self.user.connections).remove(self.slot);
    }
}
