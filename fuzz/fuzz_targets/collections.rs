//! Any bytes as a stored collection, which any writer of the namespace may have made, and then any
//! commands on it.
#![no_main]

use arbitrary::Arbitrary;
use bytes::Bytes;
use quorate_commands::{Cell, Data, Reply, SPECS, Value};
use quorate_engine::client::Times;
use quorate_engine::envelope::Kind;

const KINDS: [Kind; 5] = [Kind::String, Kind::Hash, Kind::List, Kind::Set, Kind::SortedSet];
const WORDS: &str = "k l 0 1 2 -1 -2 7 1.5 -inf inf (1 [a (b - + a b 9223372036854775807 \
    -9223372036854775808 1e4000 nx xx gt ch incr left right min max count limit rank maxlen match * \
    rev byscore bylex withscores withvalues weights aggregate fields before replace bit ex";

#[derive(Arbitrary, Debug)]
enum Word<'a> {
    Known(u8),
    Other(&'a [u8]),
}

fn is_sound(value: &Value) -> bool {
    let Some(data) = Data::decode(value.kind, value.bytes.to_vec()) else { return false };
    assert_eq!(data.encode().expect("it was stored").bytes, value.bytes, "it has two encodings");
    true
}

/// Picks a command, and gives its arguments.
type Call<'a> = (u8, Vec<Word<'a>>);

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8], Vec<Call>)| {
    let (kind, stored, commands) = input;
    let kind = KINDS[usize::from(kind) % KINDS.len()];
    let value = Value { kind, deadline: None, bytes: Bytes::copy_from_slice(stored) };
    let (was_sound, known) = (is_sound(&value), Vec::from_iter(WORDS.split(' ')));
    let times = Some(Times { earlier: 1, later: 2 });
    let mut cells = [Cell::new(Some(value), times), Cell::new(None, times)];
    for (spec, words) in commands {
        let words = Vec::from_iter(words.iter().map(|word| match word {
            Word::Known(index) => known[usize::from(*index) % known.len()].into(),
            Word::Other(bytes) => Bytes::copy_from_slice(bytes),
        }));
        let Ok(command) = SPECS[usize::from(spec) % SPECS.len()].parse(&words, 0) else { continue };
        let places = Vec::from_iter(command.keys.iter().map(|key| usize::from(key == "l")));
        let before = cells.clone().map(Cell::into_value);
        let reply = command.effect.run(&mut cells, &places);
        for (place, (before, cell)) in before.into_iter().zip(cells.clone()).enumerate() {
            let may_write =
                (0..places.len()).any(|it| places[it] == place && command.effect.writes(it));
            let (is_written, after) = (cell.is_written, cell.into_value());
            assert!(
                after == before || may_write && is_written && !matches!(reply, Reply::Error(_))
            );
            assert!(!was_sound || after.as_ref().is_none_or(is_sound));
        }
    }
});
