//! Imports that a release left unfinished.

use serde_json::json;

use super::upgrade_in_place;

fn resume(archive: &str) {
    let mut site = upgrade_in_place(archive);
    site.check_data();
    let resumed = site.run("import stopped.jsonl --json");
    assert!(resumed.stderr.contains("Resuming after line 4."), "{}", resumed.stderr);
    assert_eq!(resumed.json(), json!({"keys": 4}));
    let line = |key: &str, value: &str| json!({"key": key, "value": value}).to_string();
    site.expected.extend((4..8).map(|number| line(&format!("stopped/{number}"), "new")));

    // Only the versions in this checkpoint show that one of its two keys has been written since.
    let import = "import begun.jsonl --overwrite";
    site.run(import).fails(2, "1 key (line 2) that an earlier run came to");
    let summary = site.run(&format!("{import} --keep-changes --json")).json();
    assert_eq!(summary, json!({"changed_since": 1, "keys": 1}));
    assert!(site.expected.remove(&line("first/6", "value 6 of first")));
    site.expected.insert(line("first/6", "new"));
    site.check_data();
}

#[test]
fn those_of_the_third_release_resume() {
    resume("9b5a03a/importing.tar.gz");
}

#[test]
fn those_of_the_fourth_release_resume() {
    resume("ee12be6/importing.tar.gz");
}

#[test]
fn those_of_the_fifth_release_resume() {
    resume("35692f8/importing.tar.gz");
}

#[test]
fn those_of_the_sixth_release_resume() {
    resume("8422bb8/importing.tar.gz");
}
