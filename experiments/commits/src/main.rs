//! A randomized model of transactions over single-key registers. README.md says how to run it.

mod check;
mod protocol;
mod rule;
mod sim;

use std::collections::BTreeMap;
use std::process::ExitCode;

use check::{Violation, costs, replays, scenario};
use rule::{RULES, Rule};
use sim::Sim;

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |text: &str| text.parse::<u64>().expect("a seed or a count is a number");
    let rule = |name: &str| {
        *RULES.iter().find(|rule| format!("{rule:?}") == name).expect("rule.rs names the rules")
    };
    let has_passed = match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["check", first, count] => replay(None, false) && check(number(first), number(count)),
        ["mutants", count] => {
            RULES.iter().filter(|&&rule| !is_caught(rule, number(count))).count() == 0
        }
        ["mutants", count, name] => is_caught(rule(name), number(count)),
        ["replay"] => replay(None, true),
        ["replay", name] => replay(Some(rule(name)), true),
        ["show", seed] => show(number(seed), None),
        ["show", seed, name] => show(number(seed), Some(rule(name))),
        ["costs"] => {
            costs::print();
            true
        }
        _ => {
            eprintln!(
                "usage: check FIRST_SEED COUNT | mutants COUNT [RULE] | show SEED [RULE] | replay [RULE] | costs"
            );
            false
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn check(first: u64, count: u64) -> bool {
    let mut totals = BTreeMap::<&str, u64>::new();
    for seed in first..first + count {
        let sim = Sim::new(seed, None);
        if let Err(violation) = scenario::run(&sim, false) {
            println!("seed {seed}: {violation:?}");
            return false;
        }
        sim.events.take().into_iter().for_each(|event| *totals.entry(event).or_default() += 1);
    }
    println!("{count} seeds from {first} passed");
    totals.iter().for_each(|(event, total)| println!("{total:>12} {event}"));
    true
}

/// If a rule guards answers, only a wrong answer counts as catching its variant.
fn is_caught(rule: Rule, count: u64) -> bool {
    if let Err((schedule, violation)) = replays::run(Some(rule), false) {
        println!("without {rule:?}: {violation:?} in {schedule}");
        return true;
    }
    let counts = |violation: &Violation| violation.is_wrong_answer() || !rule.guards_answers();
    let violation = |seed| scenario::run(&Sim::new(seed, Some(rule)), false).err().filter(counts);
    let found = (0..count).find_map(|seed| Some((seed, violation(seed)?)));
    match found {
        Some((seed, violation)) => println!("without {rule:?}: {violation:?} at seed {seed}"),
        None => println!("without {rule:?}: NOT CAUGHT in {count} seeds"),
    }
    found.is_some()
}

fn replay(without: Option<Rule>, is_verbose: bool) -> bool {
    replays::run(without, is_verbose)
        .inspect_err(|(schedule, violation)| println!("{schedule}: {violation:?}"))
        .is_ok()
}

fn show(seed: u64, without: Option<Rule>) -> bool {
    let result = scenario::run(&Sim::new(seed, without), true);
    println!("{result:?}");
    result.is_ok()
}
