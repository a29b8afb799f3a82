//! Short runs of `quorate-lab chaos`.

use std::sync::atomic::AtomicBool;

use clap::Parser;
use quorate_lab::chaos::{Args, Fault, Report};

use crate::fixture::PROGRAMS;

fn run(flags: &str) -> Report {
    let args = Args::parse_from(["chaos"].into_iter().chain(flags.split(' ')));
    let report = args.execute(&PROGRAMS, &AtomicBool::new(false)).unwrap();
    assert!(report.answered > 0 && report.lies > 0 && !report.faults.is_empty(), "{report}");
    report
}

#[test]
fn ten_replicas_keep_their_promises_through_any_faults() {
    let report = run("--seed 1 --duration 10");
    assert!(report.certificates > 0 && report.planted["stale reads"] > 0, "{report}");
}

#[test]
fn the_data_key_is_rotated_under_faults_and_gateways_follow() {
    let report = run("--seed 3 --duration 6 --faults 1 --only rotate,kill,kill-gateway");
    assert!(report.faults.contains_key(&Fault::Rotate), "{report}");
}

#[test]
fn servers_are_replaced_under_faults() {
    let report = run("--seed 2 --duration 6 --faults 1 --only replace,cut,wipe");
    assert!(report.faults.contains_key(&Fault::Replace), "{report}");
}

#[test]
fn a_live_server_is_replaced_while_f_others_are_silent() {
    let report = run("--duration 4 --gap 1500 --faults 1 --attack silent --only replace");
    assert!(report.faults.contains_key(&Fault::Replace), "{report}");
}

#[test]
fn a_group_is_added_under_faults() {
    let report = run("--seed 2 --duration 6 --faults 1 --only grow,kill");
    assert!(report.faults.contains_key(&Fault::Grow), "{report}");
}
