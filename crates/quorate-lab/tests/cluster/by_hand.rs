//! The commands that check a run which was put together by hand.

use std::fs;
use std::process::{Command, Stdio};

use quorate_lab::history::{self, Action, Outcome};

use crate::fixture::{Fixture, PROGRAMS};

#[test]
fn a_true_run_passes_each_check_and_a_spoiled_one_fails() {
    let mut cluster = Fixture::honest(1);
    let dir = cluster.dir.path().to_owned();
    let command = |words: &str| {
        let mut command = Command::new(&PROGRAMS.lab);
        command.current_dir(&dir).args(words.split(' '));
        command
    };
    let expect = |words: &str, passes: bool, text: &str| {
        let output = command(words).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() == passes && said.contains(text), "{words}: {said}");
    };
    let run = "--config client/client.toml --origin 0";
    fs::create_dir(dir.join("h")).unwrap();
    let certificates = "inquest certificates --clients h --cluster .";
    expect(certificates, false, "there is no certificate");

    let mut client = command(&format!("chaos-client {run} --history h/1 --number 1 --seed 1"));
    let mut client = client.stdin(Stdio::piped()).spawn().unwrap();
    let saved = || {
        let mut entries = history::read(&dir.join("h/1")).unwrap_or_default();
        entries.retain(|entry| entry.outcome == Outcome::Done && entry.action.is_write());
        entries
    };
    cluster.eventually("100 writes are saved", |_| saved().len() >= 100);
    assert!(client.wait().unwrap().success());

    let read_back = format!("inquest read-back {run} --history h/last h/1");
    expect(&read_back, true, "keys");
    expect(&read_back, false, "h/last exists");
    expect("check h/1 h/last", true, "unread: 0 keys");
    expect("check --plant h/1 h/last", true, "forged values");
    expect(certificates, true, "verified");

    // Key 1 of each eight is the only one that the clients delete.
    let is_kept = |key: &u64| key % 8 != 1;
    let lost = saved().iter().map(|entry| entry.key).find(is_kept).unwrap();
    let name = format!("chaos:key:{lost}");
    cluster.client().delete(&name).wait().unwrap();
    expect(&format!("inquest read-back {run} --history h/lost h/1"), true, "keys");
    let reads = history::read(&dir.join("h/lost")).unwrap();
    assert!(
        reads.iter().any(|read| (read.key, read.action) == (lost, Action::Get { found: None }))
    );
    expect("check h/1 h/lost", false, &format!("key {lost}: "));

    let search = |id| format!("inquest search --id {id} nodes");
    let id = cluster.client().id(&name);
    let replicas = crate::fixture::names(&cluster.nodes());
    cluster.kill(&replicas).unwrap();
    expect(&search(id), true, "no name, no value");
    expect(&format!("{} missing", search(id)), false, "missing does not exist");
    expect(&search(cluster.client().id("unwritten")), false, "no file holds");
    fs::write(dir.join("nodes/leak"), &name).unwrap();
    expect(&search(id), false, "a name is in nodes/leak");
}
