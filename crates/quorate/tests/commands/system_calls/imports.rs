//! Imports that strace stops between their reads of a batch and their puts.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Background, Dev, QUORATE, eventually, signal};
use crate::reruns::reader;

/// A new run saves its checkpoint there, and a resumed one says that it resumes.
const AT_ITS_CHECKPOINT: &str = "-e trace=/^rename -e inject=/^rename:signal=STOP:when=1";
const AT_ITS_FIRST_WORDS: &str = "-P log -e trace=write -e inject=write:signal=STOP:when=1";

/// Imports `in`, and calls `meanwhile` at the `stop`. Returns the exit code and the output.
fn import_around(dev: &Dev, stop: &str, options: &str, meanwhile: impl FnOnce()) -> (i32, String) {
    let mut strace = Command::new("strace");
    strace.args(["-D", "-o", "trace"]).args(stop.split(' ')).arg(QUORATE);
    strace.args(["--config", "cluster/client/client.toml", "import", "in"]);
    strace.args(options.split_whitespace()).current_dir(dev.dir());
    let mut import = Background::start(&mut strace, &dev.path("log"));
    let read = |name| fs::read_to_string(dev.path(name)).unwrap_or_default();
    eventually("it has stopped", || read("trace").contains("stopped by SIGSTOP"));
    let ran = std::panic::catch_unwind(std::panic::AssertUnwindSafe(meanwhile));
    signal(import.0.id(), Signal::CONT);
    ran.unwrap();
    (import.0.wait().unwrap().code().unwrap(), read("log"))
}

/// Writes a line for a string, and one for a list of each size that takes a way of its own. Returns their keys.
fn write_lines(dev: &Dev) -> [&'static str; 4] {
    let list =
        |key, length| serde_json::json!({"key": key, "list": vec!["e".repeat(1000); length]});
    let string = serde_json::json!({"key": "string", "value": "imported"});
    let lines = [string, list("short", 1), list("long", 100), list("spooled", 9000)];
    fs::write(dev.path("in"), lines.map(|line| format!("{line}\n")).concat()).unwrap();
    ["string", "short", "long", "spooled"]
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_import_does_not_replace_a_key_that_is_written_after_it_has_read_it() {
    for (deletes, left) in [(false, "live"), (true, "")] {
        let dev = Dev::start("--gateways 0");
        let keys = write_lines(&dev);
        let (code, log) = import_around(&dev, AT_ITS_CHECKPOINT, "", || {
            keys.iter().for_each(|key| _ = dev.run(&format!("put {key} live")).ok());
            keys.iter().filter(|_| deletes).for_each(|key| _ = dev.run(&format!("del {key}")).ok());
        });
        assert!(code == 2 && log.contains("(line 1, 2, 3, 4); pass --overwrite"), "{log}");
        for key in keys {
            assert_eq!(dev.run(&format!("get {key}")).exits(deletes.into()), left);
        }
    }
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_import_counts_a_key_that_another_has_given_its_value_meanwhile() {
    let dev = Dev::start("--gateways 0");
    write_lines(&dev);
    let other = || _ = dev.run("import in --checkpoint other").ok();
    let (code, log) = import_around(&dev, AT_ITS_CHECKPOINT, "", other);
    assert!(code == 0 && log.contains("Imported 4 keys."), "{log}");
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_resumed_import_puts_a_key_whose_old_value_expires_after_it_has_read_it() {
    let dev = Dev::start("--gateways 0");
    let (keys, reader) = (write_lines(&dev), reader(&dev));
    keys.iter().for_each(|key| _ = dev.run(&format!("put {key} old --ttl 10s")).ok());
    dev.run(&format!("{reader} import in --overwrite")).fails(2, "a write failed");
    let (code, log) = import_around(&dev, AT_ITS_FIRST_WORDS, "--overwrite --keep-changes", || {
        eventually("the old values have expired", || dev.run("get spooled").code == 1);
    });
    assert!(code == 0 && log.contains("Imported 4 keys."), "{log}");
    assert_eq!(dev.run("list").ok().lines().count(), keys.len());
    assert_eq!(dev.run("get string").ok(), "imported");
}
