//! The horizon under which a key counts as absent, for every mix of honest and lying answers.

use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::rules::tally::{Answer, Tally};

use crate::samples::{at, horizon};

/// The key's last write, which is a delete, has this counter and this discard time.
const DELETED: u64 = 70;

/// A member's top, watermark and horizon, unless it is silent.
type Said = Option<(Rank, u64, Horizon)>;

/// Calls `judge` with every way in which each member can say one of its `choices`.
fn for_each_mix(tally: &Tally, choices: &[&[Said]], judge: &mut impl FnMut(&Tally)) {
    let Some((own, others)) = choices.split_last() else { return judge(tally) };
    for said in *own {
        let mut tally = tally.clone();
        if let &Some((top, watermark, horizon)) = said {
            let (watermark, ripe) = (at(watermark), horizon.ballot);
            let bounds = Bounds { watermark, horizon, ripe, ..Bounds::default() };
            tally.add(Answer { member: others.len(), top, state: State::Final, bounds });
        }
        for_each_mix(&tally, others, judge);
    }
}

#[test]
fn no_liars_get_a_dropped_key_a_horizon_from_before_its_delete() {
    let delete = Rank { ballot: at(DELETED), fingerprint: Fingerprint([1; 24]) };
    let honest = [
        None,
        Some((delete, 100, horizon(10, 80))),
        Some((delete, 100, horizon(80, 10))),
        Some((delete, 100, horizon(80, 80))),
        Some((Rank::ABSENT, 100, horizon(80, 80))),
    ];
    let mut lies = vec![None];
    for (top, watermark) in [(Rank::ABSENT, 0), (Rank::ABSENT, 100), (delete, 0), (delete, 100)] {
        let claims = [(0, 0), (10, 80), (80, 10), (200, 200)];
        lies.extend(claims.map(|(ballot, clock)| Some((top, watermark, horizon(ballot, clock)))));
    }
    for faults in [1, 2] {
        let choices = [vec![&lies[..]; faults], vec![&honest[..]; 2 * faults + 1]].concat();
        let mut absences = 0;
        for_each_mix(&Tally::new(Faults(faults)), &choices, &mut |tally| {
            let found = tally.missing_under(Rank::ABSENT);
            assert_eq!(found.is_some(), tally.is_current(Rank::ABSENT), "{tally:?}");
            let Some(Horizon { ballot, clock }) = found else { return };
            assert!(ballot > delete.ballot && clock >= DELETED, "{found:?} from {tally:?}");
            // Liars raise it only if "absent" is not current without them.
            let of_honest = tally.only(|it| it.member >= faults).missing_under(Rank::ABSENT);
            assert!(of_honest.is_none_or(|_| found == Some(horizon(80, 80))), "{tally:?}");
            absences += 1;
        });
        assert!(absences > 100);
    }
}
