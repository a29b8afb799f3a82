//! The rules that settle a key from the columns of a lookup.
//!
//! If 2f+1 members hold the same top as accepted or final, it is [current and decided](super::tally). So
//! it may be returned, once anybody has shown contents that hash to it. In a column of prepares, those
//! members have also promised the ballot, so it is a parent too.

use super::quorum::Faults;
use crate::formats::write::{HashedWrite, Write};
use crate::record::{Fingerprint, Key};

/// What the members' fingerprints of one key come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    /// A quorum gave this one.
    Agreed(Fingerprint),
    /// The commonest is this many short of a quorum.
    Short(usize),
}

/// `columns` holds each member that has answered with its column, and `number` picks the key.
pub fn tally(faults: Faults, columns: &[(usize, &[Fingerprint])], number: usize) -> Tally {
    let mut least = faults.shortfall([]);
    for (first, (_, column)) in columns.iter().enumerate() {
        let candidate = &column[number];
        if *candidate != Fingerprint::NO_ANSWER {
            let givers = columns[first..].iter().filter(|(_, other)| other[number] == *candidate);
            least = least.min(faults.shortfall(givers.map(|(member, _)| *member)));
        }
        if least == 0 {
            return Tally::Agreed(*candidate);
        }
    }
    Tally::Short(least)
}

/// Hashes each write, if it is the one of its key that has the agreed fingerprint.
pub fn match_all<'a>(
    shown: impl Iterator<Item = (Key, &'a Write, Fingerprint)> + Clone,
) -> impl Iterator<Item = Option<HashedWrite>> {
    let hashed = HashedWrite::all(shown.clone().map(|(key, write, _)| (key, write.clone())));
    hashed.into_iter().zip(shown).map(|(hashed, (_, write, agreed))| {
        (write.is_well_formed() && hashed.rank().fingerprint == agreed).then_some(hashed)
    })
}

/// The same for one.
pub fn matches(key: Key, write: &Write, agreed: Fingerprint) -> Option<HashedWrite> {
    match_all([(key, write, agreed)].into_iter()).next()?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::formats::ballot::{Ballot, Era};
    use crate::formats::write::Header;
    use crate::record::{Id, Namespace};

    #[test]
    fn only_a_quorum_of_equal_answers_agrees() {
        let fingerprint = |letter: u8| match letter {
            b'-' => Fingerprint::NO_ANSWER,
            b'0' => Fingerprint::ABSENT,
            _ => Fingerprint([letter; 24]),
        };
        let agreed = |letter| Tally::Agreed(fingerprint(letter));
        for (answers, expected) in [
            ("", Tally::Short(3)),
            ("aa", Tally::Short(1)),
            ("aaa", agreed(b'a')),
            ("baaa", agreed(b'a')),
            ("abaa", agreed(b'a')),
            ("aabb", Tally::Short(1)),
            ("abcd", Tally::Short(2)),
            ("a000", agreed(b'0')),
            ("---a", Tally::Short(2)),
            ("----", Tally::Short(3)),
        ] {
            let cells: Vec<_> =
                answers.bytes().map(|c| [fingerprint(b'z'), fingerprint(c)]).collect();
            let columns: Vec<_> = cells.iter().map(|column| &column[..]).enumerate().collect();
            assert_eq!(tally(Faults(1), &columns, 1), expected, "{answers}");
        }
    }

    #[test]
    fn a_value_matches_only_with_its_own_key_ballot_and_bytes() {
        let key = Key { namespace: Namespace([1; 8]), id: Id([2; 16]) };
        let write = |counter, text: &'static str| Write {
            header: Header { ballot: Ballot::at(Era::FIRST, counter), ..Header::default() },
            ciphertext: text.into(),
        };
        let agreed = HashedWrite::new(key, write(2, "value")).rank().fingerprint;
        assert!(matches(key, &write(2, "value"), agreed).is_some());
        assert!(matches(key, &write(2, "other"), agreed).is_none());
        assert!(matches(key, &write(3, "value"), agreed).is_none());
        assert!(matches(Key { id: Id([3; 16]), ..key }, &write(2, "value"), agreed).is_none());
    }
}
