//! Bounded reads, and durable writes. A crash leaves all but an append either whole or absent.
//!
//! Syncing a file does not make its name durable, so every change to a directory syncs that too.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use tempfile::{NamedTempFile, TempPath};
use zeroize::Zeroizing;

use crate::secrets::has_marker;
use crate::{Cause, Error};

pub(crate) const MAX_FILE: u64 = 16 << 20;
pub(crate) const ALLOW_EXPOSED: &str = "QUORATE_ALLOW_EXPOSED_SECRETS";
const OTHERS_READ: u32 = 0o004;
const OTHERS_WRITE: u32 = 0o002;
const OTHERS_ENTER: u32 = 0o001;

/// Whether `path` is `-`, which stands for standard input or output.
pub fn is_standard_stream(path: &Path) -> bool {
    path.as_os_str() == "-"
}

/// The text of a file or of standard input, without a byte order mark.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, Error> {
    // The standard library's own handle would keep a copy of a secret in its buffer.
    let stdin = || io::stdin().as_fd().try_clone_to_owned().map(File::from);
    let file = if is_standard_stream(path) { stdin() } else { File::open(path) };
    file.map_err(Cause::from).and_then(text_of).map_err(|cause| cause.at(path))
}

pub(crate) fn text_of(source: impl Read) -> Result<Zeroizing<String>, Cause> {
    // Room for any secret, so that growing the buffer leaves no copy behind.
    let mut bytes = Zeroizing::new(Vec::with_capacity(4096));
    source.take(MAX_FILE + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > MAX_FILE {
        return Err(Cause::TooLarge);
    }
    let text = str::from_utf8(&bytes).map_err(|_| Cause::NotText)?;
    Ok(Zeroizing::new(text.trim_start_matches('\u{feff}').to_owned()))
}

/// Fails if the secret file `path` is open to every user, unless `QUORATE_ALLOW_EXPOSED_SECRETS` is 1.
pub fn ensure_private(path: &Path) -> Result<(), Error> {
    ensure_others_lack(path, (OTHERS_READ | OTHERS_WRITE, Cause::Exposed))
}

/// The same for a file that a user has written to say who may do what. It fails if every user can change that,
/// or if it `has_secret` and every user can reach and read it.
pub fn ensure_guarded(path: &Path, has_secret: bool) -> Result<(), Error> {
    ensure_others_lack(path, (OTHERS_WRITE, Cause::Changeable))?;
    // A pipe has no directory, and only its own mode guards it.
    let real = path.canonicalize().unwrap_or_default();
    let shuts_out = |it: &Path| it.metadata().is_ok_and(|it| it.mode() & OTHERS_ENTER == 0);
    if has_secret && !real.ancestors().skip(1).any(shuts_out) {
        ensure_private(path)
    } else {
        Ok(())
    }
}

fn ensure_others_lack(path: &Path, (rights, cause): (u32, Cause)) -> Result<(), Error> {
    if is_standard_stream(path) {
        return Ok(());
    }
    let mode = path.metadata().map_err(|error| Cause::Io(error).at(path))?.mode();
    let is_allowed = std::env::var_os(ALLOW_EXPOSED).is_some_and(|value| value == "1");
    if mode & rights == 0 || is_allowed { Ok(()) } else { Err(cause.at(path)) }
}

/// Creates or replaces `path` atomically and durably. Anyone may read it.
///
/// It refuses all but a regular file, since the rename would destroy a device such as `/dev/null`,
/// or a link such as `/dev/stdout`. It refuses a secret file too.
pub fn replace(path: &Path, contents: &[u8]) -> Result<(), Error> {
    replace_with_mode(path, contents, 0o644)
}

pub(crate) fn replace_with_mode(path: &Path, contents: &[u8], mode: u32) -> Result<(), Error> {
    if path.symlink_metadata().is_ok_and(|found| !found.is_file()) {
        return Err(Cause::NotRegular.at(path));
    }
    spare_secret(path)?;
    write(path, || staged(path, contents, mode)?.persist(path).map_err(Into::into))
}

/// Fails if `path` is a secret file, which a mistaken path must not cost its owner.
pub fn spare_secret(path: &Path) -> Result<(), Error> {
    let mut start = Zeroizing::new(Vec::with_capacity(1024));
    let is_secret = path.is_file()
        && File::open(path).and_then(|file| file.take(512).read_to_end(&mut start)).is_ok()
        && start.utf8_chunks().any(|chunk| has_marker(chunk.valid()));
    if is_secret { Err(Cause::Exists.at(path)) } else { Ok(()) }
}

/// Creates `path` atomically and durably, for its owner alone. Fails if it exists. `-` is standard output.
pub fn create_private(path: &Path, contents: &[u8]) -> Result<(), Error> {
    if is_standard_stream(path) {
        let stdout = io::stdout().as_fd().try_clone_to_owned().map(File::from);
        let printed = stdout.and_then(|mut stdout| stdout.write_all(contents));
        return printed.map_err(|error| Cause::Io(error).at(path));
    }
    write(path, || staged(path, contents, 0o600)?.persist_noclobber(path).map_err(Into::into))
}

/// Durably adds to the end of `path`, and creates it if need be. Processes can share the file.
pub fn append(path: &Path, contents: &[u8]) -> Result<(), Error> {
    write(path, || {
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(contents)?;
        file.sync_all().map(|()| file)
    })
}

/// Makes the name of the file that `make` writes durable, or explains why either failed.
fn write(path: &Path, make: impl FnOnce() -> io::Result<File>) -> Result<(), Error> {
    let explain = |error: io::Error| match error.kind() {
        io::ErrorKind::AlreadyExists => Cause::Exists,
        io::ErrorKind::NotFound if !directory(path).exists() => {
            Cause::NoDirectory(directory(path).to_owned())
        }
        _ => Cause::Io(error),
    };
    make().and_then(|_| sync_name(path)).map_err(|error| explain(error).at(path))
}

/// Creates a directory and its missing parents durably, with `mode` less the umask.
pub fn create_dir(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<&Path> = path.ancestors().take_while(|dir| !dir.is_dir()).collect();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Durably gives a file another name in its directory. Fails if `to` exists.
pub fn rename_new(from: &Path, to: &Path) -> io::Result<()> {
    let mut from = TempPath::try_from_path(from)?;
    from.disable_cleanup(true);
    from.persist_noclobber(to)?;
    sync_name(to)
}

/// Removes a file durably.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_name(path)
}

fn sync_name(path: &Path) -> io::Result<()> {
    sync_directory(&File::open(directory(path))?)
}

/// Makes the names in an open directory durable. Some network shares have no such call, and change
/// a name on their server before they answer, so that is no failure.
pub fn sync_directory(directory: &File) -> io::Result<()> {
    directory.sync_all().or_else(|error| match error.kind() {
        io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported => Ok(()),
        _ => Err(error),
    })
}

fn staged(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory(path))
        .map_err(|error| io::Error::from(error.kind()))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
