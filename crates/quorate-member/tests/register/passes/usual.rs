//! The quick case of a lookup, against the full rule.

use std::cmp::Reverse;

use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::bounds::State::{Accepted, Copied, Final};
use quorate_protocol::rules::pass::{Basis, find, find_final};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::rules::tally::{Answer, Tally};
use rand::rngs::ChaCha12Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::bench::{put, rank};
use crate::samples::ballot;

#[test]
fn the_quick_case_concludes_no_more_than_the_full_rule() {
    let (mut rng, mut found) = (ChaCha12Rng::seed_from_u64(1), 0);
    let [lower, candidate, higher] = [3, 5, 7].map(|counter| rank(&put(counter)));
    let tops = [Rank::ABSENT, lower, candidate, candidate, candidate, candidate, higher];
    for faults in (0..20_000).map(|case| Faults(1 + case % 3)) {
        let mut tally = Tally::new(faults);
        for member in 0..=3 * faults.0 {
            let [minimum, watermark, horizon] = [(); 3].map(|()| ballot(rng.random_range(0..10)));
            let mut bounds = Bounds { minimum, watermark, ..Bounds::default() };
            bounds.horizon.ballot = horizon;
            let state = *[Copied, Accepted, Final, Final].choose(&mut rng).unwrap();
            tally.add(Answer { member, top: *tops.choose(&mut rng).unwrap(), state, bounds });
        }
        let mut voters = tally.answers().to_vec();
        voters.sort_by_key(|it| Reverse(it.bounds.minimum));
        if let Some(quick) = find_final(faults, &voters, candidate) {
            let full = find(&tally, Basis::Voters, &[], candidate).unwrap();
            assert!(full.is_decided && full.through >= quick.through);
            found += 1;
        }
    }
    assert!(found > 2000);
}
