//! Files as people and editors leave them.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixListener;

use quorate_files::*;
use quorate_protocol::crypto::SecretKey;

#[derive(Debug, PartialEq, serde::Deserialize)]
struct Sample {
    name: String,
    port: u16,
}

fn load(text: &str) -> Result<Sample, Error> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    load_toml(file.path())
}

#[test]
fn toml_survives_editors_and_mistakes_are_located() {
    let expected = Sample { name: "a".into(), port: 1 };
    assert_eq!(load("\u{feff}name = \"a\"\r\n\r\nport = 1").unwrap(), expected);
    assert_eq!(load("name = \"a\"\n\nport = 70000\n").unwrap_err().line, Some(3));
    let unknown = load("name = \"a\"\nport = 1\nprot = 2\n").unwrap_err();
    assert!(unknown.to_string().contains("unknown key \"prot\""), "{unknown}");
}

#[test]
fn a_key_is_private_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("key");
    write_key(&path, NODE_KEY, &SecretKey::from_seed([1; 32])).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let again = write_key(&path, NODE_KEY, &SecretKey::from_seed([2; 32])).unwrap_err();
    assert!(matches!(again.cause, Cause::Exists));
    assert_eq!(read_key(&path, NODE_KEY).unwrap().seed(), &[1; 32]);
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
}

#[test]
fn a_line_survives_pasting_and_damage_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("key");
    write_key(&path, NODE_KEY, &SecretKey::from_seed([1; 32])).unwrap();
    let line = fs::read_to_string(&path).unwrap().trim().to_owned();
    let read = |text: String, kind| {
        fs::write(&path, text).unwrap();
        read_key(&path, kind).map_err(|error| error.cause)
    };
    assert!(read(format!("\u{feff}\r\n{line} \r\n\r\n"), NODE_KEY).is_ok());
    let wrong = read(line.clone(), OPERATOR_KEY).unwrap_err().to_string();
    assert_eq!(wrong, "this file's kind is `node-key`, but `operator-key` is needed");
    assert!(matches!(read(line.replacen("0101", "0102", 1), NODE_KEY), Err(Cause::Damaged)));
    assert!(matches!(read(line[..40].into(), NODE_KEY), Err(Cause::Damaged)));
    assert!(matches!(read(line.replace(":1:", ":2:"), NODE_KEY), Err(Cause::Version(_))));
    assert!(matches!(read(String::new(), NODE_KEY), Err(Cause::Unrecognised(_))));
}

#[test]
fn a_dropped_lock_is_free_though_a_copy_of_its_file_is_open() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let open = || file.reopen().unwrap();
    let lock = Lock::take(open()).unwrap();
    let _copy = lock.try_clone().unwrap();
    assert!(Lock::is_held(open()) && Lock::take(open()).is_err());
    drop(lock);
    assert!(!Lock::is_held(open()));
}

#[test]
fn a_rename_onto_a_file_that_exists_harms_neither() {
    let dir = tempfile::tempdir().unwrap();
    let [from, to] = ["from", "to"].map(|name| dir.path().join(name));
    fs::write(&from, "new").unwrap();
    fs::write(&to, "old").unwrap();
    assert!(rename_new(&from, &to).is_err());
    assert_eq!([&from, &to].map(|path| fs::read_to_string(path).unwrap()), ["new", "old"]);
    remove(&to).unwrap();
    rename_new(&from, &to).unwrap();
    assert!(!from.exists() && fs::read_to_string(&to).unwrap() == "new");
}

/// As root, a rename onto `/dev/null` or the link `/dev/stdout` would succeed.
#[test]
fn only_a_regular_file_is_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    replace(&path("file"), b"old").unwrap();
    drop(UnixListener::bind(path("socket")).unwrap());
    symlink("file", path("link")).unwrap();
    symlink("nothing", path("dangling")).unwrap();
    fs::create_dir(path("directory")).unwrap();
    for name in ["socket", "link", "dangling", "directory"] {
        let kind = || path(name).symlink_metadata().unwrap().file_type();
        let (before, error) = (kind(), replace(&path(name), b"new").unwrap_err());
        assert!(error.to_string().contains("not a regular file"), "{error}");
        assert_eq!(kind(), before);
    }
    assert_eq!(fs::read(path("file")).unwrap(), b"old");
    replace(&path("file"), b"new").unwrap();
    assert_eq!(fs::read(path("file")).unwrap(), b"new");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 5);
}

#[test]
fn a_write_names_its_missing_directory() {
    let dir = tempfile::tempdir().unwrap();
    let missing = dir.path().join("missing");
    for write in [replace, create_private] {
        let error = write(&missing.join("file"), b"").unwrap_err().to_string();
        assert!(error.ends_with(&format!("the directory {} does not exist", missing.display())));
    }
}
