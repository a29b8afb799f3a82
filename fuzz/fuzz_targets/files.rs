//! Edited key, map and configuration files. One that still loads must hold what was written.
#![no_main]

use quorate_files::{MAP, NODE_KEY};
use quorate_fuzz::{Edit, keys};
use quorate_protocol::crypto::encode;

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let dir = tempfile::tempdir().unwrap();
    let paths = ["key", "map", "config", "resealed"].map(|name| dir.path().join(name));
    quorate_files::write_key(&paths[0], NODE_KEY, &keys::KEYS[0]).unwrap();
    quorate_files::write_map(&paths[1], &keys::MAP).unwrap();
    std::fs::write(&paths[2], "\u{feff}faults = 1\r\n[[server]]\r\nname = 'a'").unwrap();
    let mut payload = encode(keys::MAP.signed());
    for edit in &edits {
        let Some(path) = paths[..3].get(usize::from(edit.target % 4)) else {
            edit.apply(&mut payload);
            continue;
        };
        let mut bytes = std::fs::read(path).unwrap();
        edit.apply(&mut bytes);
        std::fs::write(path, bytes).unwrap();
    }
    // An edited map under a good checksum.
    quorate_files::write_public(&paths[3], MAP, &Raw(payload)).unwrap();

    if let Ok(key) = quorate_files::read_key(&paths[0], NODE_KEY) {
        assert_eq!(key.public(), keys::KEYS[0].public());
    }
    for map in [&paths[1], &paths[3]].into_iter().flat_map(|path| quorate_files::read_map(path)) {
        assert!(map.digest() == keys::MAP.digest() || map.cluster != keys::MAP.cluster);
    }
    drop(quorate_files::load_toml::<toml::Table>(&paths[2]).map_err(|error| error.to_string()));
});

struct Raw(Vec<u8>);

impl borsh::BorshSerialize for Raw {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0)
    }
}
