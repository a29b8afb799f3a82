//! An edited export, and the edited manifest of a backup from before 0.5.0, whose parts have such lines.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/quorate/src/bulk/lines/mod.rs"]
mod lines;
#[allow(dead_code)]
#[path = "../../crates/quorate/src/bulk/backup/manifest.rs"]
mod manifest;

use std::sync::LazyLock;

use manifest::Manifest;
use quorate_client::Entry;
use quorate_client::collections::Data;
use quorate_client::spooled::Whole;
use quorate_fuzz::Edit;

static SIGNED: LazyLock<(Manifest, Vec<u8>)> = LazyLock::new(|| {
    let json = include_bytes!("../../crates/quorate/tests/fixtures/manifest.json");
    (Manifest::parse(json).unwrap().0, json.to_vec())
});

fn export() -> Vec<u8> {
    let values = [
        Data::String("é\n".into()),
        Data::String(vec![0xfe, 0]),
        Data::Hash(vec![("a".into(), vec![0xff])]),
        Data::List(vec!["a".into(), "".into()]),
        Data::SortedSet(vec![("a".into(), 0.1), ("b".into(), f64::INFINITY)]),
    ];
    let line = |(earlier, data): (u64, Data)| {
        let (name, content) = (vec![0x7e + earlier as u8], data.encode().unwrap());
        let deadline = earlier.checked_sub(2);
        let entry = Entry { name, kind: content.kind, value: content.bytes, deadline };
        let mut line = Vec::new();
        lines::export_entry(earlier, &Whole::InMemory(entry), &mut line).unwrap();
        line
    };
    (0..).zip(values).flat_map(line).chain(lines::export_end(5).bytes()).collect()
}

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let mut files = [export(), SIGNED.1.clone()];
    edits.iter().for_each(|edit| edit.apply(&mut files[usize::from(edit.target % 2)]));

    let (mut decoder, mut input, mut line) = (lines::Decoder::default(), &files[0][..], Vec::new());
    while lines::read(&mut input, &mut line).unwrap() {
        if let Ok(Some(entry)) = decoder.decode(&line, lines::Rest::after(&line, &mut input)) {
            let mut again = Vec::new();
            lines::write(&entry, &mut again).unwrap();
            let again = decoder.decode(&again, std::io::empty()).unwrap().unwrap();
            assert_eq!(again.into_entry(), entry.into_entry());
        }
    }
    if let Ok((manifest, Some(_))) = Manifest::parse(&files[1]) {
        assert_eq!(manifest, SIGNED.0);
    }
});
