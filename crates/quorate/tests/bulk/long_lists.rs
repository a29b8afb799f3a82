//! Lists that are longer than a backup's part, or than memory should hold.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use quorate_client::collections::{self, Data, List};

use super::incremental::{own_bytes, settled_backup};
use super::points::{Running, elements, follow, next_point, with_a_key};
use super::*;

/// It takes over 17 MB.
fn long_list(first: &str) -> quorate_client::Content {
    let elements = [first.into()].into_iter().chain((0..1750).map(|_| vec![1; 10_000]));
    Data::List(elements.collect()).encode().unwrap()
}

#[test]
fn a_list_that_is_longer_than_a_part_is_backed_up_and_restored() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let (client, here) = (old.client(), new.dir.path());
    fill(&old);
    for name in ["kept", "changed"] {
        client.put_whole(name, long_list(name)).wait().unwrap();
    }
    succeeds(quorate(&old, here, "backup-key key"));
    settled_backup(&old, here, "first");
    succeeds(quorate(&new, here, &format!("restore first --identity key{}", signer(&old))));
    assert!(contents(&new) == contents(&old));

    client.put_whole("changed", long_list("other")).wait().unwrap();
    succeeds(quorate(&old, here, "backup second --base first --recipient key.pub"));
    // That is the one list, and a hundredth more.
    let stored = own_bytes(&here.join("second"));
    assert!((17_500_000..17_675_000).contains(&stored), "{stored}");
    let restore = format!(
        "restore second --overwrite --allow-other-namespace --identity key{}",
        signer(&old)
    );
    succeeds(quorate(&new, here, &restore));
    assert!(contents(&new) == contents(&old));
}

/// Runs a command, which must succeed within the manual's memory.
#[track_caller]
pub fn succeeds_in_little_memory(cluster: &TestCluster, here: &Path, line: &str) {
    let mut job = command(cluster, here, line).stdout(Stdio::null()).spawn().unwrap();
    let mut kilobytes = 0;
    while job.try_wait().unwrap().is_none() {
        let status = fs::read_to_string(format!("/proc/{}/status", job.id())).unwrap();
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        kilobytes = peak.map_or(kilobytes, |peak| peak.parse().unwrap());
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(job.wait().unwrap().success(), "{line}");
    assert!(kilobytes < 400_000, "{line} took {kilobytes} kB");
}

#[test]
fn no_command_holds_all_of_a_long_list() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let here = old.dir.path();
    // Short elements take far more of the memory than of the disks. The last is not UTF-8.
    let elements = r#""YQ==","#.repeat(10_000_000);
    let line = format!(
        r#"{{"key":"k","list_base64":[{elements}"/w=="],"expires_at_us":9000000000000000,"export_start":true,"export_end":1}}"#
    ) + "\n";
    fs::write(here.join("in"), &line).unwrap();
    succeeds(quorate(&old, here, "backup-key key"));
    // The second import compares the list with its line.
    for line in ["import in", "import in", "backup b --recipient key.pub"] {
        succeeds_in_little_memory(&old, here, line);
    }
    let restore = &*format!("restore b --identity key{}", signer(&old));
    for line in [restore, restore, "changes --cursor c --until-now", "export out", "get k --json"] {
        succeeds_in_little_memory(&new, here, line);
    }
    assert!(fs::read_to_string(here.join("out")).unwrap() == line);

    fs::write(here.join("in"), &line[..line.len() / 2]).unwrap();
    fails(quorate(&new, here, "import in"), "cut short");
    fs::write(here.join("in"), line.replace("/w==", "/g==")).unwrap();
    fails(quorate(&new, here, "import in"), "other values for 1 key");
}

#[test]
fn a_stream_holds_few_long_lists_at_once() {
    let cluster = TestCluster::start(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    let follow = "changes --cursor c --until-now";
    succeeds(quorate(&cluster, here, follow));
    let entry = [b'x'; 10_000];
    (0..20)
        .for_each(|_| _ = client.execute(List::new("0").push_front([entry; 10])).wait().unwrap());
    // Copies share their pages, and short values let a stream get many keys at once.
    fill(&cluster);
    for number in 1..300 {
        let words = ["COPY".into(), (number - 1).to_string(), number.to_string()];
        client.execute(collections::Command::raw(words)).wait().unwrap();
    }
    succeeds_in_little_memory(&cluster, here, follow);
    succeeds_in_little_memory(&cluster, here, "changes --cursor new --until-now");
}

#[test]
fn a_stream_of_appends_has_each_element_once_and_follows_any_other_edit() {
    let (cluster, line) = (TestCluster::start(1), "changes --cursor c --appends");
    let (client, here) = (cluster.client(), cluster.dir.path());
    let mut stream = command(&cluster, here, line);
    let mut stream = Running(stream.stdout(Stdio::piped()).spawn().unwrap());
    let (lines, printed) = std::sync::mpsc::channel();
    let output = BufReader::new(stream.0.stdout.take().unwrap());
    std::thread::spawn(move || output.lines().try_for_each(|it| lines.send(it.unwrap())));
    let mut copy = Vec::<String>::new();
    // Runs a command, and gives how many elements were printed until the copy was right again.
    let mut after = |words: &[&str]| {
        client.execute(collections::Command::raw(words.iter().copied())).wait().unwrap();
        let expected =
            Vec::from_iter(elements(&client, "log").into_iter().flat_map(String::from_utf8));
        let mut count = 0;
        while copy != expected {
            let line = printed.recv_timeout(cluster::PATIENCE).expect("the copy stays wrong");
            let line: serde_json::Value = serde_json::from_str(&line).unwrap();
            let (kept, new) = (line["list_from"].as_u64().unwrap_or(0), line["list"].as_array());
            assert!(kept as usize <= copy.len());
            copy.truncate(kept as usize);
            copy.extend(new.into_iter().flatten().map(|it| it.as_str().unwrap().to_owned()));
            count += new.map_or(0, Vec::len);
        }
        count
    };
    let texts = Vec::from_iter((0..420).map(|n| format!("{n:0200}")));
    let push = |numbers: std::ops::Range<usize>| {
        Vec::from_iter(["RPUSH", "log"].into_iter().chain(texts[numbers].iter().map(|it| &**it)))
    };
    // The scan may give the first state, and the stream that one again.
    after(&push(0..100));
    after(&push(100..101));
    after(&push(101..102));
    for first in (102..150).step_by(3) {
        assert_eq!(after(&push(first..first + 3)), 3, "from {first}");
    }
    // A consumer may have let the list expire before it comes to a line that puts the deadline off.
    let lifetimes = [("2h", false), ("4h", true), ("3h", false), ("--never", true)];
    for ((lifetime, is_put_off), at) in lifetimes.into_iter().zip(0..) {
        succeeds(quorate(&cluster, cluster.dir.path(), &format!("expire log {lifetime}")));
        assert_eq!(after(&push(at..at + 1)) > 150, is_put_off, "after {lifetime}");
    }
    let edits: [&[&str]; 9] = [
        &["LTRIM", "log", "5", "-1"],
        &["LSET", "log", "70", "edited"],
        &["LTRIM", "log", "0", "119"],
        &["LINSERT", "log", "BEFORE", &texts[40], "inserted"],
        &["LPOP", "log", "30"],
        &["LPUSH", "log", "first"],
        &["LREM", "log", "1", &texts[60]],
        &["LTRIM", "log", "0", "1"],
        &["DEL", "log"],
    ];
    for (edit, first) in edits.into_iter().zip((150..).step_by(30)) {
        after(edit);
        let is_short = elements(&client, "log").len() <= 2;
        after(&push(first..first + 28));
        // A list with no pages is printed whole, and a push may leave its first pages to a later one.
        if is_short {
            assert!((0..420).any(|at| after(&push(at..at + 1)) == 1), "after {edit:?}");
        }
        // The edited elements may go back to pages with either append.
        let counts = [first + 28, first + 29].map(|at| after(&push(at..at + 1)));
        assert!(counts.contains(&1), "{counts:?} after {edit:?}");
    }
}

#[test]
fn a_conditional_put_of_a_list_is_refused_only_for_what_the_key_holds() {
    let cluster = TestCluster::start(1);
    let (client, other, once) = (cluster.client(), cluster.client(), std::sync::Once::new());
    let list = Data::List(vec![vec![1; 10_000]; 200]).encode().unwrap();
    let (name, value) = (b"k".to_vec(), list.bytes.clone());
    let mut loader = quorate_client::Loader::new(&client);
    let is_absent = move |held: Option<&_>| {
        // This changes the key's version, as a drop does, and leaves it absent.
        let delete = || drop(other.delete("k").wait().unwrap());
        once.call_once(|| std::thread::scope(|scope| drop(scope.spawn(delete))));
        held.is_none()
    };
    let entry = quorate_client::Entry { name, kind: list.kind, value, deadline: None };
    loader.put_if(entry, is_absent).and_then(|()| loader.drain()).unwrap();
    assert!(loader.take_refused().is_empty());
    assert!(client.get_whole("k").wait().unwrap().0 == Some(list));
}

/// Stores a long list, and gives the name of one of its pages.
pub fn list_with_a_page(cluster: &TestCluster) -> Vec<u8> {
    let (client, list) = (cluster.client(), Data::List(vec![vec![1; 10_000]; 50]));
    client.put_whole("list", list.encode().unwrap()).wait().unwrap();
    client.put("sound", "1").wait().unwrap();
    let mut scan = client.scan().with_hidden_keys();
    let mut entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
    entries
        .find(|it| it.kind == quorate_client::Kind::Hidden && it.value.len() >= 10_000)
        .unwrap()
        .name
}

#[test]
fn a_backup_notices_a_list_whose_page_is_lost_or_damaged() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let (page, client, here) = (list_with_a_page(&old), old.client(), new.dir.path());
    succeeds(quorate(&old, here, "backup-key key"));
    // The list's head does not change, and so is not read again.
    settled_backup(&old, here, "base");
    let spoilers: [&dyn Fn(); 2] = [&|| _ = client.put(&page, "rubbish").wait().unwrap(), &|| {
        _ = client.delete(&page).wait().unwrap()
    }];
    for (spoil, options) in spoilers.iter().flat_map(|it| [(it, ""), (it, " --base base")]) {
        spoil();
        let line = format!("backup b --recipient key.pub{options}");
        fails(quorate(&old, here, &line), "a long list is damaged");
        fails(quorate(&old, here, "check-backup b --identity key"), "not a finished backup");
        let said = succeeds(quorate(&old, here, &(line + " --skip-unreadable")));
        assert!(said.contains("Left out 1 unreadable record"), "{said}");
        delete_all(&new);
        succeeds(quorate(&new, here, &format!("restore b --identity key{}", signer(&old))));
        assert_eq!(contents(&new), [(b"sound".into(), b"1".into())].into());
        fs::remove_dir_all(here.join("b")).unwrap();
    }
}

#[test]
fn a_list_that_lacks_a_page_fails_a_check_and_a_restore_before_it_writes() {
    let (old, new) = (with_a_key(1), TestCluster::start(1));
    let (page, here) = (list_with_a_page(&old), old.dir.path());
    let mut backup = follow(&old, "");
    next_point(&old, &mut backup);
    old.client().delete(page).wait().unwrap();
    backup.until(|| !quorate(&old, here, "check-backup b --identity key").status.success());
    drop(backup);
    for verb in ["check-backup", "restore"] {
        let line = format!("{verb} b --identity key{}", signer(&old));
        fails(quorate(&new, here, &line), "--skip-unreadable");
        assert!(contents(&new).is_empty());
        let said = succeeds(quorate(&new, here, &(line + " --skip-unreadable")));
        assert!(said.contains("Left out 1 unreadable record"), "{said}");
    }
    assert_eq!(contents(&new), [(b"sound".into(), b"1".into())].into());
}
