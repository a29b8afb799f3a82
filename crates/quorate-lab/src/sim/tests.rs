use super::*;

#[test]
fn seeds_pass_and_reach_the_rare_paths() {
    let threads = std::thread::available_parallelism().unwrap().get().min(8);
    let report = run_all(0..2600, Options::default(), threads, 3);
    assert_eq!(report.failures, []);
    for path in [
        "audit: kept",
        "audit: perjury proved",
        "bank: transaction committed",
        "bank: transaction unknown",
        "bank: values have deadlines",
        "calm: read before any writer",
        "calm: rebuilt from an empty disk",
        "change: dead newcomer swapped",
        "change: drain",
        "change: grow",
        "client: started with an old map",
        "commit: disk full",
        "crash: before Committed",
        "crash: before durable, commit kept",
        "crash: before durable, commit lost",
        "crash: before the marker",
        "crash: before visible",
        "fault: client died after an accept",
        "fault: credential lost for good",
        "fault: feed rolled back under a follower",
        "fault: liar's twin",
        "fault: put of an earlier release",
        "lies: noticed",
        "listing: complete",
        "listing: ids that a quorum lacked",
        "listing: met a newer map",
        "merge: of a lost disk",
        "merge: of new slots",
        "operation: absorbed",
        "operation: not applied",
        "operation: saved through a descendant",
        "operation: outcome unknown",
        "operation: settled an unknown write",
        "override: declared",
        "override: salvaged",
        "override: vouched",
        "replica: copied an undecided write",
        "replica: dropped a dead key",
        "replica: lowered a top",
        "replica: found damage",
        "replica: mended a top",
        "reply: keys offered to a writer",
        "reply: no room for open writes",
        "reply: overloaded",
        "request: forwarded votes",
        "request: identity write",
        "request: promise handed back",
        "request: replaced headers",
        "request: write under a kept promise",
        "run: f = 3 or more",
        "slip: real disk mounted again",
        "slip: removed server listed again",
    ] {
        assert!(report.coverage.contains_key(path), "never ran: {path}");
    }
}

#[test]
fn a_seed_replays_identically() {
    let runs = || (0..40).map(|seed| run(seed, Options::default())).collect::<Vec<Run>>();
    let second = std::thread::spawn(runs);
    let first = runs();
    assert_eq!(first, second.join().unwrap());
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

#[test]
fn directed_schedules_pass() {
    assert_eq!(run_directed(None, false, usize::MAX), 0);
}

#[test]
fn eras_lock_out_the_thief_and_lose_nothing() {
    let threads = std::thread::available_parallelism().unwrap().get().min(8);
    let report = run_all(0..1200, Options { eras: true, ..Options::default() }, threads, 3);
    assert_eq!(report.failures, []);
    for path in [
        "bank: a restore may have erased a write",
        "era: complete",
        "era: erased charter returned",
        "era: group restored",
        "era: namespace reopened",
        "era: overtaken by a recovery",
        "era: rotation finished",
        "thief: signed what must not count",
    ] {
        assert!(report.coverage.contains_key(path), "never ran: {path}");
    }
}

#[test]
fn transactions_are_serializable_on_the_model() {
    let report = run_all(0..5000, Options { model: true, ..Options::default() }, 4, 3);
    assert_eq!(report.failures, []);
    for path in ["bank: transaction unknown", "bank: snapshot", "bank: multi-get"] {
        assert!(report.coverage.contains_key(path), "never ran: {path}");
    }
}
