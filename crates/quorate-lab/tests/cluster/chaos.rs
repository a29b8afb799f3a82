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

/// Makes each of the `slips` once.
fn run_careless(slips: &str) {
    let flags = format!("chaos --faults 1 --gateways 1 --duration 1 --careless {slips}");
    let args = Args::parse_from(flags.split(' '));
    let report = args.execute(&PROGRAMS, &AtomicBool::new(false)).unwrap();
    assert!(report.answered > 0 && report.lies > 0, "{report}");
    assert_eq!(report.slips.len(), slips.split(',').count(), "{report}");
}

#[test]
fn a_careless_operator_lists_removed_servers_again() {
    run_careless("relist-swapped,relist-replaced");
}

#[test]
fn a_careless_operator_swaps_in_a_peers_segment() {
    run_careless("peers-segment");
}

#[test]
fn a_careless_operator_restores_the_wrong_files() {
    run_careless("old-store,old-files,peers-files,missing-file,format-lost-disk,false-loss");
}

#[test]
fn a_careless_operator_starts_servers_twice_and_on_the_wrong_directories() {
    run_careless("start-twice,start-copy,peers-directory,unmounted,unwritable");
}

#[test]
fn a_careless_operator_repeats_and_races_commands() {
    run_careless("race-apply,old-directory,race-rotate,misfit-commands,repeat-jobs");
}
