//! The tables for one hot key. Every figure is the worst over all kinds of liars.

use super::ledger::Ledger;
use super::scenario::{GetRule, Liars, Load, Mishap, Scenario, TurnRule};
use super::world;
use crate::agenda::{MILLISECOND, SECOND};
use crate::network::NETWORKS;

const WRITE_COLUMNS: &str = "calls/s\tp50 ms\tp99 ms\tmax ms\tunknown %";

/// One run for each kind of liar.
struct Runs(Vec<Ledger>);

impl Runs {
    fn of(scenario: Scenario) -> Self {
        Self(
            Liars::ALL
                .into_iter()
                .map(|liars| world::run(Scenario { liars, ..scenario }))
                .collect(),
        )
    }

    fn most(&self, figure: impl Fn(&Ledger) -> f64) -> f64 {
        self.0.iter().map(figure).fold(0.0, f64::max)
    }

    fn fewest_saved(&self) -> usize {
        self.0.iter().map(|it| it.saved.count()).fold(usize::MAX, usize::min)
    }
}

/// A round is the median time of a get when nobody writes and the liars are silent.
pub fn gets() {
    println!("trip ms\tlag\twriters\trule\trounds: p50\tp99\tmax");
    for (network, lag) in pairs(NETWORKS, [0, 1, 5]) {
        let quiet = Scenario { readers: 4, lag, ..Scenario::new(network, 0) };
        let round = world::run(quiet).gets.percentile(50);
        for (writers, gets) in
            pairs([1, 8, 64], [GetRule::Poll, GetRule::Relay, GetRule::ShowMarked, GetRule::Push])
        {
            let runs = Runs::of(Scenario { writers, gets, ..quiet });
            let [p50, p99, ended] =
                [50, 99, 100].map(|percent| runs.most(|it| it.gets.percentile(percent)) / round);
            let max = ended.max(runs.most(|it| (it.oldest_get / MILLISECOND) as f64) / round);
            println!(
                "{}\t{lag}\t{writers}\t{gets:?}\t{p50:.1}\t{p99:.1}\t{max:.1}",
                network.milliseconds()
            );
        }
    }
}

/// Writers that pause leave the line empty at times, so their prepares race.
pub fn turns() {
    let rules = [TurnRule::BackOff, TurnRule::Line, TurnRule::PassTail, TurnRule::HandBack];
    println!("trip ms\twriters\tpause ms\trule\t{WRITE_COLUMNS}");
    for (network, writers) in pairs(NETWORKS, [1, 2, 8, 64]) {
        for (pause, turns) in pairs([0, 2 * writers as u64 * network.round_trip], rules) {
            let row = write_row(Scenario {
                turns,
                load: Load::Steady { pause },
                ..Scenario::new(network, writers)
            });
            println!(
                "{}\t{writers}\t{}\t{turns:?}\t{row}",
                network.milliseconds(),
                pause / MILLISECOND
            );
        }
    }
}

pub fn mishaps() {
    println!("trip ms\twriters\tlag\tmishap\t{WRITE_COLUMNS}");
    for (network, writers) in pairs(NETWORKS, [8, 64]) {
        for (lag, mishap) in pairs([0, 1], Mishap::ALL) {
            let row = write_row(Scenario { lag, mishap, ..Scenario::new(network, writers) });
            println!("{}\t{writers}\t{lag}\t{mishap:?}\t{row}", network.milliseconds());
        }
    }
}

pub fn bursts() {
    let cases = [(TurnRule::PassTail, 0), (TurnRule::HandBack, 0), (TurnRule::HandBack, 1)];
    println!("trip ms\twriters\tcall\trule\tlag\tseconds\tsaved of 5000\tunknown");
    for (network, writers) in pairs(NETWORKS, [5_000, 64]) {
        let burst = Scenario {
            load: Load::Burst { calls: 5_000 },
            duration: 600 * SECOND,
            ..Scenario::new(network, writers)
        };
        for (is_blind, (turns, lag)) in pairs([true, false], cases) {
            let runs = Runs::of(Scenario { is_blind, turns, lag, ..burst });
            let seconds = runs.most(|it| it.last_saved_at as f64 / SECOND as f64);
            let (saved, unknown) = (runs.fewest_saved(), runs.most(|it| it.unknown as f64));
            let call = if is_blind { "put" } else { "incr" };
            println!(
                "{}\t{writers}\t{call}\t{turns:?}\t{lag}\t{seconds:.2}\t{saved}\t{unknown}",
                network.milliseconds()
            );
        }
    }
}

fn write_row(scenario: Scenario) -> String {
    let runs = Runs::of(scenario);
    let rate = runs.fewest_saved() as f64 * SECOND as f64 / scenario.duration as f64;
    let [p50, p99, ended] =
        [50, 99, 100].map(|percent| runs.most(|it| it.saved.percentile(percent)));
    let max = ended.max(runs.most(|it| (it.oldest_write / MILLISECOND) as f64));
    let unknown =
        runs.most(|it| 100.0 * it.unknown as f64 / (it.unknown + it.saved.count()) as f64);
    format!("{rate:.0}\t{p50:.0}\t{p99:.0}\t{max:.0}\t{unknown:.2}")
}

fn pairs<A: Copy, B: Copy, const M: usize, const N: usize>(
    a: [A; M],
    b: [B; N],
) -> impl Iterator<Item = (A, B)> {
    a.into_iter().flat_map(move |a| b.map(|b| (a, b)))
}
