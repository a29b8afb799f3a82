//! The bench and `check`, against an in-memory Redis-protocol store that can be made to misbehave.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Arc, Mutex};

use serde_json::Value;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    /// Each of these happens to one command in fifty.
    DropsConnections,
    LosesWrites,
    DamagesValues,
    AppliesRefusedWrites,
    IncrementsTwice,
    /// Each connection has its own data, so each client alone sees a correct store.
    SplitBrain,
}

#[derive(Default)]
struct Store {
    data: HashMap<Vec<u8>, Vec<u8>>,
    commands: u64,
}

fn bulk(value: Option<&Vec<u8>>) -> Vec<u8> {
    value.map_or(b"$-1\r\n".into(), |value| {
        [format!("${}\r\n", value.len()).as_bytes(), value, b"\r\n"].concat()
    })
}

impl Store {
    fn apply(&mut self, words: &[Vec<u8>]) -> Vec<u8> {
        let (key, old) = (words[1].clone(), self.data.get(&words[1]).cloned());
        match &words[0][..] {
            b"GET" => bulk(old.as_ref()),
            b"MGET" => {
                let values = words[1..].iter().flat_map(|key| bulk(self.data.get(key)));
                format!("*{}\r\n", words.len() - 1).bytes().chain(values).collect()
            }
            b"DEL" => format!(":{}\r\n", u8::from(self.data.remove(&key).is_some())).into(),
            b"INCR" => {
                let count =
                    old.map_or(0, |old| String::from_utf8(old).unwrap().parse().unwrap()) + 1;
                self.data.insert(key, count.to_string().into());
                format!(":{count}\r\n").into()
            }
            _ => {
                let expected = (words.len() == 6).then(|| words[4].clone());
                if words.len() == 3 || old == expected {
                    self.data.insert(key, words[2].clone());
                }
                if words.len() == 3 { b"+OK\r\n".into() } else { bulk(old.as_ref()) }
            }
        }
    }

    fn answer(&mut self, mut words: Vec<Vec<u8>>, flaw: Flaw) -> Option<Vec<u8>> {
        self.commands += 1;
        let is_put = words[0] == b"SET" && words.len() == 3;
        match if self.commands.is_multiple_of(50) { flaw } else { Flaw::None } {
            Flaw::DropsConnections if self.commands > 1000 => {
                self.apply(&words);
                return None;
            }
            Flaw::LosesWrites if is_put => return Some(b"+OK\r\n".into()),
            Flaw::DamagesValues if is_put => words[2][20] ^= 1,
            Flaw::AppliesRefusedWrites if is_put => {
                self.apply(&words);
                return Some(b"-NOTAPPLIED busy\r\n".into());
            }
            Flaw::IncrementsTwice if words[0] == b"INCR" => drop(self.apply(&words)),
            _ => {}
        }
        Some(self.apply(&words))
    }
}

fn session(stream: &TcpStream, store: &Mutex<Store>, flaw: Flaw) -> Option<()> {
    fn length(input: &mut impl BufRead) -> Option<usize> {
        input.lines().next()?.ok()?[1..].parse().ok()
    }
    stream.set_nodelay(true).ok()?;
    let mut input = BufReader::new(stream);
    loop {
        let words = (0..length(&mut input)?).map(|_| {
            let mut word = vec![0; length(&mut input)?];
            input.read_exact(&mut word).and(input.read_exact(&mut [0; 2])).ok().map(|()| word)
        });
        let words = words.collect::<Option<_>>()?;
        let reply = store.lock().unwrap().answer(words, flaw)?;
        { stream }.write_all(&reply).ok()?;
    }
}

/// Starts a store, and returns its address.
fn serve(flaw: Flaw) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let shared = Arc::new(Mutex::default());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let store = if flaw == Flaw::SplitBrain { Arc::default() } else { shared.clone() };
            std::thread::spawn(move || session(&stream, &store, flaw));
        }
    });
    address
}

fn lab(dir: &Path, line: &str) -> Output {
    let workloads = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let words = line.split_whitespace().map(|word| word.replace('@', workloads));
    Command::new(env!("CARGO_BIN_EXE_quorate-lab")).current_dir(dir).args(words).output().unwrap()
}

fn counts(dir: &Path, line: &str) -> Value {
    let output = lab(dir, &format!("{line} --json out.json"));
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    let report = std::fs::read(dir.join("out.json")).unwrap();
    serde_json::from_slice::<Value>(&report).unwrap()["counts"].take()
}

const CHURN: &str = "--workload @/churn.toml --concurrency 8 --warmup 0 --duration 1";

#[test]
fn a_correct_store_passes_even_when_it_drops_connections() {
    for flaw in [Flaw::None, Flaw::DropsConnections] {
        let dir = tempfile::tempdir().unwrap();
        let line = format!("bench --gateway {} {CHURN} --processes 2 --history h", serve(flaw));
        let counts = counts(dir.path(), &line);
        assert_eq!(counts["errors"] == 0, flaw == Flaw::None);
        assert_eq!(counts["undecided_keys"], 0);
        assert!(counts["swaps_that_wrote"].as_u64().unwrap() > 0);
        assert!(lab(dir.path(), "check h.0 h.1").status.success());
        assert!(!lab(dir.path(), "check h.0").status.success(), "half a history is no history");
    }
}

#[test]
fn every_kind_of_wrong_answer_fails_the_run() {
    for (flaw, flags, fault) in [
        (Flaw::LosesWrites, "", "no order"),
        (Flaw::DamagesValues, "", "nobody wrote"),
        (Flaw::AppliesRefusedWrites, "", "not applied"),
        (Flaw::IncrementsTwice, "", "counter"),
        (Flaw::SplitBrain, "--processes 2 --connections 1 --preload none", "key"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let line = format!("bench --gateway {} {CHURN} {flags} --history h", serve(flaw));
        let check = if flags.is_empty() { "check h" } else { "check h.0 h.1" };
        for output in [lab(dir.path(), &line), lab(dir.path(), check)] {
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && error.contains(fault), "{flaw:?}: {error}");
        }
    }
}

#[test]
fn a_burst_ends_with_the_exact_count() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--workload @/hot-increment.toml --burst 101 --processes 4 --unpipelined";
    let counts = counts(dir.path(), &format!("bench --gateway {} {flags}", serve(Flaw::None)));
    assert_eq!((&counts["operations"], &counts["final_count"]), (&101.into(), &101.into()));
}

#[test]
fn machines_share_a_preload_and_merge_their_open_loops() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, store) = (dir.path(), serve(Flaw::None));
    let bench =
        format!("bench --gateway {store} --workload @/get-put-uniform.toml --keys 500 --run-id 7");
    let run = format!("{bench} --preload done --rate 2000 --warmup 0 --duration 0.5");
    assert!(lab(dir, &format!("{bench} --preload only --shard 0/2")).status.success());
    let half_loaded = lab(dir, &run);
    assert!(String::from_utf8_lossy(&half_loaded.stderr).contains("wrong answers"));

    assert!(lab(dir, &format!("{bench} --preload only --shard 1/2")).status.success());
    std::thread::scope(|scope| {
        for machine in 0..2 {
            let line = format!("{run} --shard {machine}/2 --json {machine}.json");
            scope.spawn(move || assert!(lab(dir, &line).status.success()));
        }
    });
    let merged = counts(dir, "report 0.json 1.json");
    assert_eq!((&merged["all_operations"], &merged["errors"]), (&2000.into(), &0.into()));
}

#[test]
fn one_run_watches_the_counter_while_another_increments_it() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, store) = (dir.path(), serve(Flaw::None));
    let bench =
        format!("bench --gateway {store} --run-id 7 --share-counter --preload none --warmup 0");
    let watch = format!("{bench} --workload @/hot-get-counter.toml --rate 500 --duration 100");
    let write = format!("{bench} --workload @/hot-increment.toml --rate 100 --duration 1");
    std::fs::write(dir.join("go"), "").unwrap();
    let watched = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| counts(dir, &format!("{watch} --while go --announce seen")));
        assert!(lab(dir, &format!("{write} --while seen")).status.success());
        std::fs::remove_file(dir.join("go")).unwrap();
        watcher.join().unwrap()
    });
    assert!(watched["final_count"].as_u64().unwrap() >= 100);
    assert!(watched["seconds"].as_f64().unwrap() < 100.0, "it stops once the file is gone");
    assert!(!dir.join("seen").exists());
}
