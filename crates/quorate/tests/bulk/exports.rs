//! Exports to a file, which are written as they are read, and then mended.

use quorate_client::collections::List;
use quorate_client::cut::{Increment, Mark, Settings};

use super::points::element;
use super::snapshots::{ACCOUNTS, put_all, transfer};
use super::*;

/// An export's lines in order, after checking and removing its marks.
#[track_caller]
pub fn unmarked(export: &[u8]) -> Vec<String> {
    let mut lines = Vec::from_iter(str::from_utf8(export).unwrap().lines().map(String::from));
    let (last, end) = (lines.len() - 1, format!(r#","export_end":{}}}"#, lines.len()));
    for (at, mark) in [(last, &end[..]), (0, r#","export_start":true}"#)] {
        lines[at] = lines[at].strip_suffix(mark).unwrap().to_owned() + "}";
    }
    lines.sort();
    lines
}

/// Waits until no write is so recent that an export would read it twice.
pub fn let_writes_age(cluster: &TestCluster) {
    let (client, settings) = (cluster.client(), Settings::new(std::env::temp_dir()));
    let began = std::time::Instant::now();
    loop {
        let mark = Mark::now(&client, &settings).unwrap().unwrap();
        let mut changes = Increment::take(&client, &settings, &mark, |_, _| {}).unwrap().unwrap();
        if changes.next_key().unwrap().is_none() {
            return;
        }
        assert!(began.elapsed() < 10 * cluster::PATIENCE, "the watermark is stuck");
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
}

#[test]
fn an_export_keeps_its_lines_when_it_is_stopped_and_replaces_those_that_change_meanwhile() {
    let cluster = TestCluster::start(2);
    let (client, here) = (cluster.client(), cluster.dir.path());
    fill(&cluster);
    put_all(&client, "account", ACCOUNTS, b"1");
    for name in ["grown", "trimmed", "still"] {
        client.execute(List::new(name).push_back((0..40).map(element))).wait().unwrap();
    }
    plant_a_late_obstacle(&cluster);
    let_writes_age(&cluster);
    fails(quorate(&cluster, here, "export e"), "unreadable");
    let written = fs::read_to_string(here.join("e.partial")).unwrap();
    let lines = Vec::from_iter(written.lines().filter(|it| it.starts_with(r#"{"key":"user/"#)));
    assert!(lines.len() > 800, "{} lines", lines.len());
    assert!(here.join("e.aside").metadata().unwrap().len() < 3 * 40 * 4200);

    let name = |line: &str| line.split('"').nth(3).unwrap().to_owned();
    lines.iter().step_by(7).for_each(|line| _ = client.delete(name(line)).wait().unwrap());
    lines.iter().skip(1).step_by(7).for_each(|it| _ = client.put(name(it), "new").wait().unwrap());
    (1..ACCOUNTS).for_each(|from| assert!(transfer(&client, [from, 0])));
    client.execute(List::new("grown").push_back((40..60).map(element))).wait().unwrap();
    client.execute(List::new("trimmed").trim(25, -1)).wait().unwrap();
    client.sweep_lists().wait().unwrap();
    let said = succeeds(quorate(&cluster, here, "export e --skip-unreadable"));
    assert!(said.contains(&format!("Resuming after {} keys", written.lines().count())), "{said}");
    let streamed = quorate(&cluster, here, "export - --skip-unreadable").stdout;
    assert!(unmarked(&fs::read(here.join("e")).unwrap()) == unmarked(&streamed));
    assert_eq!(files(here, "e."), [] as [PathBuf; 0]);
}

#[test]
fn an_export_whose_lines_have_been_edited_begins_anew() {
    let cluster = TestCluster::start(1);
    let (here, _) = (cluster.dir.path(), fill(&cluster));
    plant_a_late_obstacle(&cluster);
    let_writes_age(&cluster);
    fails(quorate(&cluster, here, "export e"), "unreadable");
    let written = fs::read_to_string(here.join("e.partial")).unwrap();
    fs::write(here.join("e.partial"), written.replacen("balance", "BALANCE", 1)).unwrap();
    succeeds(quorate(&cluster, here, "export e --skip-unreadable"));
    assert!(!fs::read_to_string(here.join("e")).unwrap().contains("BALANCE"));
}

#[test]
fn an_export_that_failed_at_its_end_has_the_later_writes_when_it_is_run_again() {
    let cluster = TestCluster::start(1);
    let (client, here, _) = (cluster.client(), cluster.dir.path(), fill(&cluster));
    // Long lists are put together last.
    client.delete(super::long_lists::list_with_a_page(&cluster)).wait().unwrap();
    let_writes_age(&cluster);
    for run in 0..3 {
        fails(quorate(&cluster, here, "export e"), "run the command again");
        client.put(format!("user/{run}"), "changed").wait().unwrap();
        client.put(format!("new/{run}"), "new").wait().unwrap();
        client.delete(format!("user/10{run}")).wait().unwrap();
    }
    client.delete("list").wait().unwrap();
    let said = succeeds(quorate(&cluster, here, "export e"));
    assert!(said.contains("Resuming after") && !said.contains("anew"), "{said}");
    let streamed = quorate(&cluster, here, "export -").stdout;
    assert!(unmarked(&fs::read(here.join("e")).unwrap()) == unmarked(&streamed));
}
