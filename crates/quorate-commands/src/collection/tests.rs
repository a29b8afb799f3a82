use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;
use crate::Data;

const KINDS: [Kind; 4] = [Kind::Hash, Kind::List, Kind::Set, Kind::SortedSet];

fn opens(kind: Kind, stored: &str) -> bool {
    Collection::open(kind, hex::decode(stored.replace(' ', "")).unwrap().into()).is_some()
}

#[test]
fn the_format_is_pinned() {
    let long = "61".repeat(128);
    let scores = [("m", f64::NEG_INFINITY), ("b", 0.0), ("aa", 1.0), ("c", 1.0), ("d", 1.1)];
    for (data, kind, stored) in [
        (Data::List(vec!["b".into(), "".into(), "b".into()]), 3, "0103 0162 00 0162"),
        (Data::List(vec![vec![b'a'; 128]]), 3, &format!("0101 8001{long}")),
        (Data::Set(vec!["2".into(), "10".into()]), 4, "0102 0132 023130"),
        (
            Data::Hash(vec![("b".into(), "".into()), ("aa".into(), "v".into())]),
            2,
            "0102 016200 0261610176",
        ),
        (
            Data::SortedSet(scores.map(|(name, score)| (name.into(), score)).into()),
            5,
            "0105 016d02fff0 016200 026161023ff0 0163023ff0 0164083ff199999999999a",
        ),
    ] {
        let content = data.clone().encode().unwrap();
        assert_eq!(
            (content.kind as u8, hex::encode(&content.bytes)),
            (kind, stored.replace(' ', ""))
        );
        assert_eq!(Data::decode(content.kind, content.bytes), Some(data));
    }
}

#[test]
fn what_no_client_would_store_is_refused() {
    assert!(opens(Kind::List, "0102 0161 0161"));
    for (kind, stored, fault) in [
        (Kind::List, "", "nothing"),
        (Kind::List, "0100", "no entries"),
        (Kind::List, "0201 0161", "another layout"),
        (Kind::List, "0102 0161", "too few entries"),
        (Kind::List, "0101 0161 00", "bytes after the end"),
        (Kind::List, "0101 0261", "a length past the end"),
        (Kind::List, "018100 0161", "a padded count"),
        (Kind::List, "0101 810061", "a padded length"),
        (Kind::List, "0101 818080801061", "a length that overflows"),
        (Kind::List, "01ffff7f 0161", "a count that would reserve memory"),
        (Kind::Set, "0102 0161 0161", "a member twice"),
        (Kind::Set, "0102 0162 0161", "descending members"),
        (Kind::Hash, "0101 0161", "no value"),
        (Kind::Hash, "0102 016100 01610162", "a field twice"),
        (Kind::SortedSet, "0102 016100 01610140", "a member with two scores"),
        (Kind::SortedSet, "0102 01610140 016200", "descending scores"),
        (Kind::SortedSet, "0101 0161 027ff8", "NaN"),
        (Kind::SortedSet, "0101 0161 0180", "-0"),
        (Kind::SortedSet, "0101 0161 024000", "a padded score"),
        (Kind::SortedSet, "0101 0161 09400000000000000101", "a long score"),
    ] {
        assert!(!opens(kind, stored), "{fault}");
    }
}

#[test]
fn a_collection_fills_its_record_to_the_byte() {
    let mut set = Collection::new(Kind::Set);
    let member = vec![0; MAX_VALUE];
    // The header takes 2 bytes, and the length 3.
    assert_eq!(set.put([(&member[4..], [])]), Err(TooLarge));
    assert_eq!(set.put([(&member[5..], [])]), Ok(1));
    assert_eq!(set.put([(&[][..], [])]), Err(TooLarge));
    assert_eq!(set.put([(&member[5..], [])]), Ok(0));
    assert_eq!(set.encode().unwrap().len(), MAX_VALUE);
}

#[test]
fn each_element_of_a_list_must_fit_a_page() {
    let (mut list, element) = (Collection::new(Kind::List), vec![0; MAX_VALUE]);
    assert_eq!(list.splice(0..0, [&element[4..]]), Err(TooLarge));
    assert_eq!(list.splice(0..0, [&element[5..]; 2]), Ok(()));
}

#[test]
fn replaced_entries_are_freed() {
    let mut hash = Collection::new(Kind::Hash);
    for round in 0..100 {
        hash.put([(&b"field"[..], vec![round; 100_000])]).unwrap();
        hash.compact();
        assert!(hash.arena.added.len() < 400_000);
        assert_eq!(hash.get(b"field").unwrap().value[0], round);
    }
}

proptest! {
    /// Each step puts some names and removes others, and may store and reopen the collection.
    #[test]
    fn any_history_gives_the_one_encoding(
        kind in prop::sample::select(vec![Kind::Hash, Kind::SortedSet]),
        steps in prop::collection::vec(
            (
                prop::collection::vec(("[ab]{0,3}", -2..3i32), 0..6),
                prop::collection::vec("[ab]{0,3}", 0..4),
                any::<bool>(),
            ),
            1..20,
        ),
    ) {
        let (mut collection, mut model) = (Collection::new(kind), BTreeMap::new());
        for (puts, removals, reopens) in steps {
            let before = model.len();
            model.extend(puts.iter().cloned());
            let entries = puts.iter().map(|(name, it)| (name.as_bytes(), Score::new((*it).into())));
            prop_assert_eq!(collection.put(entries), Ok(model.len() - before));
            let removed = removals.iter().filter(|name| model.remove(*name).is_some()).count();
            let removals = Vec::from_iter(removals.into_iter().map(Bytes::from));
            prop_assert_eq!(collection.remove_names(&removals), removed);

            let mut fresh = Collection::new(kind);
            for (name, score) in &model {
                prop_assert_eq!(collection.get(name.as_bytes()).unwrap().score(), f64::from(*score));
                fresh.put([(name.as_bytes(), Score::new((*score).into()))]).unwrap();
            }
            prop_assert_eq!(collection.encode(), fresh.encode());
            if let Some(stored) = collection.encode().filter(|_| reopens) {
                collection = Collection::open(kind, stored).unwrap();
            }
        }
    }

    #[test]
    fn whatever_opens_is_canonical(rest in prop::collection::vec(0..3u8, 0..8), count in 1..4u8) {
        for kind in KINDS {
            let stored = [&[1, count], &rest[..]].concat();
            if let Some(data) = Data::decode(kind, stored.clone()) {
                prop_assert_eq!(data.encode().unwrap().bytes, stored);
            }
        }
    }
}
