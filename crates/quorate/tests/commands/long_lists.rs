//! Long lists whose heads, anchors and pages are parted by a restore, a kill or a rename.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use quorate::dev::NodeEntry;
use quorate_client::collections::{Command, List};
use quorate_client::{Client, Kind, Scan};

use crate::harness::{Background, Dev, eventually};
use crate::rotation::restores::{copy, end_restore, mark, restore, with_each_disk};

/// How many elements a list and its copy share, and how many each push adds.
const SHARED: usize = 200;

fn open(dev: &Dev) -> Client {
    Client::open(dev.manifest().client_config).unwrap().with_timeout(Duration::from_secs(60))
}

fn element(side: char, position: usize) -> String {
    format!("{}{position:098}", if position < SHARED { '-' } else { side })
}

fn push(client: &Client, side: char, pairs: Range<usize>) {
    for list in pairs.map(|pair| List::new(format!("{side}{pair}"))) {
        let length = client.execute(list.count()).wait().unwrap();
        let elements = (length..length + SHARED).map(|position| element(side, position));
        client.execute(list.push_back(elements)).wait().unwrap();
    }
}

/// Reads an element of each page, which must be the list's own or a clear error.
#[track_caller]
fn check(client: &Client, pairs: Range<usize>) {
    let (mut right, mut wrong) = (0, 0);
    for (pair, side) in pairs.flat_map(|pair| [(pair, 'a'), (pair, 'b')]) {
        let list = List::new(format!("{side}{pair}"));
        let positions = (SHARED..client.execute(list.count()).wait().unwrap()).step_by(20);
        let reads = Vec::from_iter(positions.map(|it| (it, client.execute(list.get(it as i64)))));
        for (position, read) in reads {
            match read.wait() {
                Ok(found) if found == Some(element(side, position).into()) => right += 1,
                Ok(_) => wrong += 1,
                Err(error) => assert!(error.reason().is_unreadable_record(), "{error}"),
            }
        }
    }
    assert!(right > 0 && wrong == 0, "{wrong} pages are another list's, and {right} are right");
}

#[test]
fn restoring_one_group_shows_no_list_the_elements_of_its_copy() {
    let mut dev = Dev::start("--groups 2 --gateways 0");
    let client = open(&dev);
    push(&client, 'a', 0..48);
    for [a, b] in (0..48).map(|pair| [format!("a{pair}"), format!("b{pair}")]) {
        client.execute(Command::raw(["COPY", &a, &b])).wait().unwrap();
    }
    with_each_disk(&mut dev, copy);
    push(&open(&dev), 'a', 0..48);
    let later = |node: &NodeEntry| node.data_dir.with_added_extension("later");
    with_each_disk(&mut dev, |node| {
        if node.group == 0 {
            fs::rename(&node.data_dir, later(node)).unwrap();
            fs::create_dir(&node.data_dir).unwrap();
            restore(node);
        }
    });
    // This client was not kept away until the restore had ended.
    let client = open(&dev);
    "ba".chars().for_each(|side| push(&client, side, 0..24));
    check(&client, 0..24);
    end_restore(&dev, 0);
    "ba".chars().for_each(|side| push(&client, side, 24..48));
    check(&client, 0..48);

    // The operator finds a newer copy, which has the pages that the first restore erased.
    with_each_disk(&mut dev, |node| {
        if node.group == 0 {
            fs::remove_dir_all(&node.data_dir).unwrap();
            fs::rename(later(node), &node.data_dir).unwrap();
        }
    });
    end_restore(&dev, 0);
    check(&open(&dev), 24..48);
}

#[test]
fn a_sweep_frees_no_page_of_a_list_that_a_restore_has_parted_from_its_anchor() {
    rename_restore_and_sweep("none");
}

#[test]
fn the_lists_of_a_full_namespace_are_kept_and_swept_after_a_restore_too() {
    rename_restore_and_sweep("100B");
}

fn rename_restore_and_sweep(quota: &str) {
    let mut dev = Dev::start("--groups 2 --gateways 0");
    let client = open(&dev);
    push(&client, 'a', 0..48);
    with_each_disk(&mut dev, copy);
    for [a, b] in (0..48).map(|pair| [format!("a{pair}"), format!("renamed{pair}")]) {
        open(&dev).execute(Command::raw(["RENAME", &a, &b])).wait().unwrap();
    }
    let namespace = client.namespace();
    drop(client);
    dev.run(&format!("namespace quota {namespace} {quota}")).ok();
    with_each_disk(&mut dev, |node| {
        if node.group == 0 {
            restore(node);
            // A sweep that a rename has begun may still run, and must not be served by the copies yet.
            mark(node).ok();
        }
    });
    end_restore(&dev, 0);

    let client = open(&dev);
    let entries = |mut scan: Scan, when: &str| {
        let all = std::iter::from_fn(|| scan.wait_next()).map(|it| it.expect(when));
        BTreeMap::from_iter(all.map(|entry| (entry.name, entry.value)))
    };
    let whole = entries(client.scan(), "before the sweep");
    assert!(whole.len() > 16);
    client.sweep_lists().wait().unwrap();
    assert!(entries(client.scan(), "after the sweep") == whole);

    whole.keys().for_each(|name| drop(client.delete(name).wait().unwrap()));
    eventually("only the number of slots is left", || {
        client.sweep_lists().wait().is_ok()
            && entries(client.scan().with_hidden_keys(), "at last").len() == 1
    });
}

/// No page is freed until the search that follows a group's restore has ended. Here that takes half a minute, since
/// another client has begun it and gone.
#[test]
fn an_overwrite_after_a_groups_restore_waits_until_it_can_free_pages() {
    let mut dev = Dev::start("--gateways 0");
    let line = |number| format!("{{\"key\":\"k{number}\",\"value\":\"v\"}}\n");
    fs::write(dev.path("in"), String::from_iter((0..30_000).map(line))).unwrap();
    for line in ["import in", "backup-key key", "backup b --recipient key.pub"] {
        dev.run(line).ok();
    }
    with_each_disk(&mut dev, |node| _ = mark(node).ok());
    end_restore(&dev, 0);
    let leaver = open(&dev);
    leaver.get("k0").wait().unwrap();
    _ = leaver.with_timeout(Duration::from_millis(150)).sweep_lists().wait();
    drop(leaver);
    let runaway = serde_json::json!({"key": "runaway", "list": vec!["x".repeat(100); 1000]});
    fs::write(dev.path("more"), runaway.to_string()).unwrap();
    dev.run("import more").ok();

    dev.run("restore b --identity key --overwrite").ok();
    let mut scan = open(&dev).scan().with_hidden_keys();
    let entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
    assert_eq!(entries.filter(|entry| entry.kind == Kind::Hidden).count(), 1, "pages are left");
}

#[test]
fn a_killed_import_leaves_no_part_of_a_list_and_a_second_run_gives_all() {
    const LENGTH: usize = 100_000;
    let dev = Dev::start("--gateways 0");
    let (client, list) = (open(&dev), List::new("k"));
    let elements = Vec::from_iter((0..LENGTH).map(|position| element('a', position)));
    fs::write(dev.path("in"), serde_json::json!({"key": "k", "list": elements}).to_string())
        .unwrap();
    let import = Background::start(&mut dev.command("import in"), &dev.path("import.log"));
    eventually("it has written some pages", || {
        let mut scan = client.scan().with_hidden_keys();
        let entries = std::iter::from_fn(|| scan.wait_next()).flatten();
        entries.filter(|entry| entry.kind == Kind::Hidden).nth(10).is_some()
    });
    import.kill();
    assert!([0, LENGTH].contains(&client.execute(list.count()).wait().unwrap()));
    dev.run("import in").ok();
    client.sweep_lists().wait().unwrap();
    assert!(dev.run("export -").json()["list"] == serde_json::json!(elements));
}

#[test]
fn a_list_that_was_a_stack_can_be_renamed_and_copied() {
    let dev = Dev::start("--gateways 0");
    let items = |count| (0..count).map(|position| element('a', position));
    let check = |verb: &str, rounds: usize| {
        let (client, name) =
            (open(&dev).with_timeout(Duration::from_secs(20)), format!("{verb}{rounds}"));
        let (list, target) = (List::new(name.clone()), format!("{name}:done"));
        let trim = |from, to| client.execute(Command::raw(["LTRIM", &name, from, to])).wait();
        client.execute(list.push_back(items(100))).wait().unwrap();
        trim("-30", "-1").unwrap();
        for round in 1..=rounds {
            // A push that comes soon after a spill leaves its own to the next write.
            std::thread::sleep(Duration::from_millis(if round < rounds { 300 } else { 0 }));
            trim("0", "-26").unwrap();
            client.execute(list.push_back(items(30))).wait().unwrap();
        }
        client.execute(Command::raw([verb, &name, &target])).wait().unwrap();
        let kept = items(75).skip(70).chain((1..rounds).flat_map(|_| items(5))).chain(items(30));
        for (position, item) in (0..).zip(kept) {
            let found = client.execute(List::new(target.clone()).get(position)).wait().unwrap();
            assert_eq!(found, Some(item.into()));
        }
    };
    std::thread::scope(|scope| {
        for (verb, rounds) in (6..12).flat_map(|it| [("RENAME", it), ("COPY", it)]) {
            scope.spawn(move || check(verb, rounds));
        }
    });
}
