//! `quorate-lab demo`.

use std::process::Command;

use crate::fixture::PROGRAMS;

#[test]
fn the_demo_is_lied_to_gives_no_wrong_answer_and_cleans_up() {
    let temporary = tempfile::tempdir().unwrap();
    let output = Command::new(&PROGRAMS.lab)
        .args(["demo", "--duration", "2", "--rate", "500"])
        .env("TMPDIR", temporary.path())
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    for line in ["lies told", "errors         0\n", "wrong answers  0 keys"] {
        assert!(report.contains(line), "{report}");
    }
    assert!(report.contains("The liars tried to:\n  ") && !report.contains("missed"), "{report}");
    assert!(report.contains("The demo passed"), "{report}");
    assert_eq!(temporary.path().read_dir().unwrap().count(), 0);
}
