use proptest::prelude::*;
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

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn fields_compare_in_order(a in version(), b in version()) {
        let fields = |v: Version| (v.generation, v.counter, v.tag, v.step);
        prop_assert_eq!(a.cmp(&b), fields(a).cmp(&fields(b)));
        prop_assert!(Version::ABSENT <= a);
        prop_assert!(a.height() >= b.height() || a < b);
    }

    #[test]
    fn nothing_falls_between_a_version_and_its_successor(base in version(), other in version()) {
        match base.successor(base.generation) {
            Some(next) => prop_assert!(base < next && (other <= base || other >= next)),
            None => prop_assert_eq!(base.step, u64::MAX),
        }
    }

    #[test]
    fn a_successor_is_higher_and_of_no_older_generation(base in version(), next in version()) {
        // The record that carries a key into a rotated generation may have any tag.
        let origin = Version { generation: 2, ..Version::ABSENT };
        let carries = base == origin && next == Version { tag: next.tag, step: 1, ..origin };
        let succeeds = base.successor(next.generation) == Some(next);
        prop_assert_eq!(next.follows(&base), succeeds || carries);
        prop_assert!(!next.follows(&base) || (next > base && next.generation >= base.generation));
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
