use proptest::prelude::*;
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::record::{Stamp, Version};

use crate::samples;

/// Small and extreme fields, so that ties and overflows are common.
fn version() -> impl Strategy<Value = Version> {
    let field = || prop_oneof![4 => 0..3u64, 1 => Just(u64::MAX)];
    (0..3u32, field(), field(), field()).prop_map(|(generation, counter, tag, step)| Version {
        generation,
        counter,
        tag,
        step,
    })
}

fn ballot() -> impl Strategy<Value = Ballot> {
    let form = prop_oneof![Just(Form::Record), Just(Form::Write)];
    (version(), form).prop_map(|(version, form)| Ballot { form, ..version.into() })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn fields_compare_in_order(a in version(), b in version()) {
        let fields = |v: Version| (v.generation, v.counter, v.tag, v.step);
        prop_assert_eq!(a.cmp(&b), fields(a).cmp(&fields(b)));
        prop_assert!(Version::ABSENT <= a);
        prop_assert_eq!(a.cmp(&b), Ballot::from(a).cmp(&b.into()));
    }

    #[test]
    fn nothing_falls_between_a_ballot_and_its_neighbours(base in ballot(), other in ballot()) {
        match base.next_step() {
            Some(next) => prop_assert!(base < next && (other <= base || other >= next)),
            None => prop_assert_eq!(base.step, u64::MAX),
        }
        prop_assert!(base == Ballot::ZERO || (other <= base.previous()) == (other < base));
    }

    #[test]
    fn a_write_outranks_every_record_of_its_era(record in version(), era in 0..3u32) {
        prop_assert_eq!(Ballot::first_of(Era(era)) > record.into(), era >= record.generation);
    }

    #[test]
    fn the_digest_only_breaks_ties(a in version(), b in version(), x: u8, y: u8) {
        let (first, second) = (Stamp::of(a, &[x]), Stamp::of(b, &[y]));
        prop_assert_eq!(first == second, (a, x) == (b, y));
        prop_assert!(a == b || first.cmp(&second) == a.cmp(&b));
        prop_assert!(first > Stamp::ABSENT);
    }
}

#[test]
fn signing_a_record_anew_does_not_move_it() {
    let (record, mut again) = (samples::record(), samples::record());
    again.proof.signer = samples::owner().public();
    again.proof.signature.0[0] ^= 1;
    assert_eq!((record.stamp(), record.fingerprint()), (again.stamp(), again.fingerprint()));
}
