//! The commands that need no cluster.

use std::fs;

use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{MapBody, Node, Phase};
use quorate_protocol::placement;
use tempfile::TempDir;

use crate::harness::run;

fn key(n: usize) -> String {
    SecretKey::from_seed([n as u8; 32]).public().to_string()
}

/// A directory with an operator's key and a list of servers, none of which is ever dialled.
fn directory(faults: u8, count: usize, providers: usize) -> (TempDir, String) {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), "keygen --operator operator.key").ok();
    let server = |n: usize| {
        let provider = n % providers;
        format!(
            "[[server]]\nname = \"s{n}\"\nprovider = \"p{provider}\"\n\
             address = \"s{n}.invalid:7400\"\nkey = \"{}\"\n",
            key(n)
        )
    };
    let list = format!("faults = {faults}\n") + &(0..count).map(server).collect::<String>();
    fs::write(dir.path().join("servers.toml"), &list).unwrap();
    (dir, list)
}

#[test]
fn the_preview_gives_shares_and_the_cost_of_an_outage() {
    let preview = run(directory(3, 40, 4).0.path(), "cluster preview").ok();
    assert!(preview.contains("4 groups of 10") && !preview.contains("WARNING"), "{preview}");
    assert!(preview.contains("0      25.0%  3   2   3   2"), "{preview}");
    let preview = run(directory(3, 10, 3).0.path(), "cluster preview").ok();
    assert!(preview.contains("WARNING: p0 hosts more than f members of 1 group"), "{preview}");
}

#[test]
fn no_map_gives_a_provider_more_of_a_group_than_f_or_than_it_had_unless_the_operator_insists() {
    let (dir, _) = directory(1, 4, 3);
    run(dir.path(), "cluster create").fails(2, "p0 would host 2 members of group 0");
    assert!(!dir.path().join("cluster.map").exists());
    run(dir.path(), "cluster create --trust-providers").ok();

    let sign = |edit: fn(&mut Node), options: &str| {
        let (map, pending) =
            quorate_files::read_map_and_pending(&dir.path().join("cluster.map")).unwrap();
        let map = pending.map_or(map, |pending| pending.map);
        let mut servers = Vec::from_iter(map.nodes.values().cloned());
        servers.iter_mut().for_each(edit);
        let draft = placement::revise(&map, &servers).unwrap().unwrap();
        quorate_files::write_public(&dir.path().join("draft"), "map-draft", &draft).unwrap();
        run(dir.path(), &format!("cluster sign draft {options}"))
    };
    sign(|node| node.provider.push('x'), "").ok();
    let trust_another = |node: &mut Node| match node.name.as_str() {
        "s2" => node.provider = "p1x".into(),
        "s3" => node.provider = "p3x".into(),
        _ => {}
    };
    sign(trust_another, "").fails(2, "p1x would host 2 members");
    let move_all = |node: &mut Node| {
        node.provider.push('y');
        node.address.insert(0, 'y');
    };
    sign(move_all, "").fails(2, "p0xy would host 2 members");
    sign(|node| node.provider = "one".into(), "").fails(2, "--trust-providers");
    sign(|node| node.provider = "one".into(), "--trust-providers").ok();
}

#[test]
fn a_mistake_in_the_list_gets_its_line_and_cause() {
    let (dir, list) = directory(1, 4, 4);
    let preview = |text: String| {
        fs::write(dir.path().join("servers.toml"), text).unwrap();
        run(dir.path(), "cluster preview")
    };
    let from_windows = format!("\u{feff}{}", list.trim().replace('\n', "\r\n\r\n"));
    assert_eq!(preview(from_windows).ok(), preview(list.clone()).ok());
    let small_order = format!("01{}", "0".repeat(62));
    for (old, new, cause) in [
        ("s1.invalid:7400", "s1.invalid", "servers.toml:10: an address is HOST:PORT"),
        ("s1.invalid", "0.0.0.0", "servers.toml:10: an address is HOST:PORT"),
        ("s1.invalid", "127.0.0.256", "servers.toml:10: an address is HOST:PORT"),
        ("s1.invalid", "127.1", "servers.toml:10: an address is HOST:PORT"),
        ("s1.invalid", "[::]", "servers.toml:10: an address is HOST:PORT"),
        (&key(1), &key(1)[2..], "servers.toml:11: a key is the 64"),
        (&key(1), &small_order, "servers.toml:11: a key is the 64"),
        ("name = \"s2\"", "nmae = \"s2\"", "servers.toml:13: unknown field `nmae`"),
        ("\"s2\"", "\"s\\u001b2\"", "servers.toml:13: a name is"),
        ("faults = 1", "faults = 0", "servers.toml:1: invalid value"),
        ("faults = 1", "faults = 2", "whole groups of 7"),
        (&key(1), &key(2), "\"s1\" and \"s2\" have the same key"),
        ("\"p1\"", "\"P0\"", "the same way"),
    ] {
        preview(list.replace(old, new)).fails(2, cause);
    }
}

#[test]
fn keys_and_clusters_are_made_once() {
    let (dir, _) = directory(1, 4, 4);
    let run = |line| run(dir.path(), line);
    let public = run("keygen node.key").ok();
    run("keygen node.key").fails(2, "never overwritten");
    assert_eq!(run("keygen --show node.key").ok(), public);
    run("cluster show").fails(2, "holds no map");
    run("cluster create --key node.key").fails(2, "kind is `node-key`");
    run("cluster create").ok();
    run("cluster create").fails(2, "has a cluster");
    run("keygen --operator other.key").ok();
    run("namespace create owner --key other.key").fails(2, "not the operator key");
    run("get k").fails(2, "--config");
    run("--config cluster.map get k").fails(2, "TOML is needed");
    assert!(run("completions bash").ok().contains("--expect-absent"));
}

#[test]
fn signing_refuses_a_second_map_for_an_epoch_and_a_skipped_phase() {
    let (dir, _) = directory(1, 8, 4);
    run(dir.path(), "cluster create").ok();
    let map = quorate_files::read_map(&dir.path().join("cluster.map")).unwrap();
    let sign = |draft: &MapBody| {
        quorate_files::write_public(&dir.path().join("draft"), "map-draft", draft).unwrap();
        run(dir.path(), "cluster sign draft --only-signer")
    };
    let keep = |group| {
        let members = map.layout.members(group).iter().map(|id| map.nodes[id].clone());
        placement::revise(&map, &members.collect::<Vec<_>>()).unwrap().unwrap()
    };
    let mut hasty = keep(0);
    (hasty.layout, hasty.phase) = (placement::target(&hasty).clone(), Phase::Settled);
    hasty.nodes.retain(|id, _| hasty.layout.group_with(*id).is_some());
    sign(&hasty).fails(2, "does not follow");

    assert!(sign(&keep(0)).ok().contains("leaves group 1"));
    sign(&keep(0)).ok();
    sign(&keep(1)).fails(2, "the last map signed here is of epoch 2");
    quorate_files::write_map(&dir.path().join("cluster.map"), &map).unwrap();
    sign(&keep(1)).fails(2, "the last map signed here is of epoch 2");
}

#[test]
fn a_map_that_is_signed_with_no_network_is_no_map_to_servers_and_clients() {
    let (dir, _) = directory(1, 4, 4);
    run(dir.path(), "cluster create").ok();
    let map = quorate_files::read_map(&dir.path().join("cluster.map")).unwrap();
    let mut draft = map.draft_next();
    draft.nodes.values_mut().for_each(|node| node.provider.push('2'));
    quorate_files::write_public(&dir.path().join("draft"), "map-draft", &draft).unwrap();
    run(dir.path(), "cluster sign draft --only-signer").ok();
    assert_eq!(quorate_files::read_map(&dir.path().join("cluster.map")).unwrap().epoch(), 1);
    assert!(!dir.path().join("maps/000002.map").exists());
}

/// The operator judges a draft by what `sign` prints, and the draft's machine is not trusted.
#[test]
fn signing_refuses_a_draft_whose_text_could_rewrite_the_terminal() {
    let (dir, _) = directory(1, 4, 4);
    run(dir.path(), "cluster create").ok();
    let map = quorate_files::read_map(&dir.path().join("cluster.map")).unwrap();
    let fields: [fn(&mut Node) -> &mut String; 3] =
        [|node| &mut node.name, |node| &mut node.provider, |node| &mut node.address];
    for field in fields {
        let mut servers = placement::servers(&map);
        field(&mut servers[0]).insert_str(0, "\x1b[2J\n");
        let draft = placement::revise(&map, &servers).unwrap().unwrap();
        quorate_files::write_public(&dir.path().join("draft"), "map-draft", &draft).unwrap();
        let ran = run(dir.path(), "cluster sign draft --only-signer");
        ran.fails(2, "the draft has a bad server");
        assert!(ran.stdout.is_empty() && !ran.stderr.contains('\x1b'), "{ran:?}");
    }
}

/// Release 0.3.0 wrote it, in an audit of `quorate-lab cluster --liars 1 --attack hollow-votes`.
#[test]
fn a_proof_of_an_earlier_release_still_convicts() {
    let dir = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/audit-0.3.0");
    let said = run(dir.as_ref(), "verify node-0.proof --map cluster.map").ok();
    assert!(said.starts_with("valid: node-0 lied"), "{said}");
}
