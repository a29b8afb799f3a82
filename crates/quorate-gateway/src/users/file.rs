//! Reads a users file, which has the syntax of Valkey's ACL files, or a password file.
//!
//! No error quotes a word that could be a password or a part of one.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};

use super::catalog::{self, R, RW, W};
use super::rights::{Glob, Rights, Selector};
use super::{DEFAULT_USER, Hash, LONG_PASSWORD, hash};

const MAX_PASSWORD: usize = 1024;
const MAX_NAME: usize = 128;

/// Where a gateway's users come from.
#[derive(Clone)]
pub(crate) enum UsersFile {
    /// It has the password of the default user, who may do anything.
    Password(PathBuf),
    Users(PathBuf),
}

/// A user who can log in.
pub(crate) struct Definition {
    /// It is `None` if any password will do.
    pub(super) passwords: Option<Vec<Hash>>,
    /// Whether a password of its may be short enough to guess.
    pub(super) is_guessable: bool,
    pub(super) rights: Rights,
}

/// Fails if every user can change a file, or can read its secret unless this `is_restart`.
pub(crate) fn ensure_guarded(
    path: &Path,
    has_secret: bool,
    is_restart: bool,
) -> anyhow::Result<()> {
    quorate_files::ensure_guarded(path, has_secret && !is_restart)?;
    if let Err(cause) = quorate_files::ensure_guarded(path, has_secret) {
        tracing::error!(%cause, "the next start or restart will refuse this file");
    }
    Ok(())
}

impl UsersFile {
    /// A user may go without a password only if something else guards the listener.
    pub(crate) fn read(
        &self,
        is_guarded: bool,
        is_restart: bool,
    ) -> anyhow::Result<Vec<Definition>> {
        // The path is not repeated, since it may be a password, given by mistake.
        let text = |option: &str, path| {
            let text = quorate_files::read_text(path);
            let text = text.map_err(|error| anyhow!("{option}: {}", error.cause))?;
            let is_password = |word: &str| word.starts_with(['>', '<']);
            let has_secret =
                matches!(self, Self::Password(_)) || text.split_whitespace().any(is_password);
            ensure_guarded(path, has_secret, is_restart)?;
            anyhow::Ok(text)
        };
        match self {
            Self::Users(path) => parse(&text("--users-file", path)?, path, is_guarded),
            Self::Password(path) => {
                let text = text("--password-file", path)?;
                let password = text.trim_matches(['\r', '\n']);
                ensure!(
                    (1..=MAX_PASSWORD).contains(&password.len())
                        && !password.contains(['\r', '\n']),
                    "{}: expected a password of 1 to {MAX_PASSWORD} bytes, on one line",
                    path.display()
                );
                Ok(vec![Definition::sole(Some(password))])
            }
        }
    }

    /// What the log calls it.
    pub(crate) fn subject(&self) -> &'static str {
        if let Self::Users(_) = self { "users" } else { "password" }
    }
}

impl Definition {
    /// The default user of a gateway that has no other.
    pub(crate) fn sole(password: Option<&str>) -> Self {
        let mut draft = Draft::default();
        for rule in ["allkeys", "allcommands"] {
            draft.apply(rule).expect("it is a rule");
        }
        match password {
            Some(password) => draft.add_password(password),
            None => draft.passwords = None,
        }
        draft.finish(DEFAULT_USER)
    }

    pub(crate) fn needs_password(&self) -> bool {
        self.passwords.is_some()
    }
}

/// The users that are on. Unlike in Valkey, a file that leaves out the default user turns it off.
pub(crate) fn parse(text: &str, path: &Path, is_guarded: bool) -> anyhow::Result<Vec<Definition>> {
    let (mut names, mut users) = (std::collections::HashSet::new(), Vec::new());
    // A file that ends its lines with a bare carriage return must not read as one comment, or as one user.
    let text = text.replace("\r\n", "\n");
    for (index, line) in text.split(['\n', '\r']).enumerate() {
        let mut read = || {
            let Some((name, draft)) = parse_line(line)? else { return Ok(()) };
            ensure!(names.insert(name), "an earlier line has this user");
            ensure!(
                is_guarded || !draft.is_on || draft.passwords.is_some(),
                "`nopass` would let anyone in as {name}. It needs a Unix socket, or a gateway on loopback \
                 that had such a user when it started"
            );
            users.extend(draft.is_on.then(|| draft.finish(name)));
            anyhow::Ok(())
        };
        read().with_context(|| format!("{}:{}", path.display(), index + 1))?;
    }
    // An editor may have emptied it for a moment, and a reload would then close every connection.
    ensure!(!names.is_empty(), "{}: expected lines that begin with `user NAME`", path.display());
    Ok(users)
}

fn parse_line(line: &str) -> anyhow::Result<Option<(&str, Draft)>> {
    if line.trim().is_empty() || line.trim_start().starts_with('#') {
        return Ok(None);
    }
    // Such a character can't be seen, and would make one pattern of a grant and the rule that narrows it.
    let is_hidden = |it: char| !it.is_ascii_whitespace() && (it.is_control() || it.is_whitespace());
    ensure!(!line.contains(is_hidden), "the line has a no-break space or a control character");
    let mut words = line.split_ascii_whitespace();
    let name = match (words.next(), words.next()) {
        (Some(first), Some(name)) if first.eq_ignore_ascii_case("user") => name,
        _ => bail!("expected `user NAME` and then its rules, all on one line"),
    };
    ensure!(name.len() <= MAX_NAME, "a user's name may have {MAX_NAME} bytes");
    ensure!(!name.contains(['"', '\'']), "a user's name has no quotes, and neither has a rule");
    let mut draft = Draft::default();
    for (index, word) in words.enumerate() {
        draft.apply(word).with_context(|| format!("rule {} of {name}", index + 1))?;
    }
    ensure!(draft.open.is_none(), "a selector of {name} lacks its `)`");
    Ok(Some((name, draft)))
}

/// A user, as its rules so far have made it.
struct Draft {
    is_on: bool,
    passwords: Option<Vec<Hash>>,
    is_guessable: bool,
    root: Selector,
    selectors: Vec<Selector>,
    /// The selector whose `)` has yet to come.
    open: Option<Selector>,
}

impl Default for Draft {
    fn default() -> Self {
        let (is_on, is_guessable, root, selectors, open) = Default::default();
        Self { is_on, passwords: Some(Vec::new()), is_guessable, root, selectors, open }
    }
}

impl Draft {
    fn apply(&mut self, mut rule: &str) -> anyhow::Result<()> {
        if let (Some(rest), None) = (rule.strip_prefix('('), &self.open) {
            (rule, self.open) = (rest, Some(Selector::default()));
        }
        if let Some(selector) = &mut self.open {
            let last = rule.strip_suffix(')');
            Some(last.unwrap_or(rule))
                .filter(|it| !it.is_empty())
                .map_or(Ok(()), |it| select(selector, it))?;
            self.selectors.extend(self.open.take_if(|_| last.is_some()));
            return Ok(());
        }
        match (rule.split_at_checked(1), &*rule.to_ascii_lowercase()) {
            (Some((">", "")), _) => bail!("expected a password after `>`"),
            (Some((">", password)), _) => self.add_password(password),
            (Some(("<", password)), _) => self.remove_password(hash(password.as_bytes()))?,
            (Some(("#", digits)), _) => {
                self.passwords.get_or_insert_default().push(parse_hash(digits)?);
                self.is_guessable = true;
            }
            (Some(("!", digits)), _) => self.remove_password(parse_hash(digits)?)?,
            (_, "on") => self.is_on = true,
            (_, "off") => self.is_on = false,
            (_, "nopass") => self.passwords = None,
            (_, "resetpass") => self.passwords = Some(Vec::new()),
            (_, "clearselectors") => self.selectors.clear(),
            (_, "reset") => *self = Self::default(),
            // They concern only `RESTORE`, which the gateway lacks.
            (_, "sanitize-payload" | "skip-sanitize-payload") => {}
            _ => select(&mut self.root, rule)?,
        }
        Ok(())
    }

    fn add_password(&mut self, password: &str) {
        self.passwords.get_or_insert_default().push(hash(password.as_bytes()));
        self.is_guessable |= password.len() < LONG_PASSWORD;
    }

    fn remove_password(&mut self, hash: Hash) -> anyhow::Result<()> {
        let passwords = self.passwords.as_mut().filter(|all| all.contains(&hash));
        passwords.context("it removes a password that the user lacks")?.retain(|it| *it != hash);
        Ok(())
    }

    fn finish(mut self, name: &str) -> Definition {
        self.selectors.insert(0, self.root);
        let rights = Rights::new(name.into(), self.selectors);
        Definition { passwords: self.passwords, is_guessable: self.is_guessable, rights }
    }
}

fn parse_hash(digits: &str) -> anyhow::Result<Hash> {
    let mut hash = Hash::default();
    hex::decode_to_slice(digits, &mut hash).ok().context(
        "expected the 64 hexadecimal digits of a password's SHA-256; a comment needs a line of its own",
    )?;
    Ok(hash)
}

/// Applies a rule about commands or keys.
fn select(selector: &mut Selector, rule: &str) -> anyhow::Result<()> {
    let lower = rule.to_ascii_lowercase();
    match (lower.split_at_checked(1), &*lower) {
        (_, "allkeys") => select(selector, "~*")?,
        (_, "resetkeys") => selector.keys.clear(),
        (_, "allcommands") => select(selector, "+@all")?,
        (_, "nocommands") => select(selector, "-@all")?,
        // Nobody can use a channel, or any database but 0.
        (Some(("&", _)), _) | (_, "allchannels" | "resetchannels" | "alldbs" | "db=0") => {}
        (_, "+select|0") => select(selector, "+select")?,
        (Some((sign @ ("+" | "-"), name)), _) => {
            let places = catalog::select(name)
                .context("there is no such command, subcommand or category")?;
            places.into_iter().for_each(|place| selector.commands[place] = sign == "+");
        }
        (Some(("~" | "%", _)), _) => {
            let (letters, _) = lower.split_once('~').unwrap_or((&lower, ""));
            let (access, pattern) = match (letters, rule.get(letters.len() + 1..)) {
                ("" | "%rw" | "%wr", Some(pattern)) => (RW, pattern),
                ("%r", Some(pattern)) => (R, pattern),
                ("%w", Some(pattern)) => (W, pattern),
                _ => bail!("expected ~PATTERN, %R~PATTERN, %W~PATTERN or %RW~PATTERN"),
            };
            let glob =
                Glob::new(pattern.into()).ok().context("the pattern is longer than any key")?;
            selector.grant(glob, access);
        }
        _ => bail!("the gateway has no such rule, so it could not enforce it"),
    }
    Ok(())
}
