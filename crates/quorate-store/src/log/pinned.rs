//! Pins the bytes of a sealed segment that has every part of the format, and of its bitmap.

use std::os::unix::fs::FileExt;

use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::Header;
use quorate_protocol::map::SlotSet;
use quorate_protocol::storage::{FORMAT, Retain};

use super::author::{Author, NAMESPACE, OTHER, key};
use super::bitmap::{Bitmap, Saved};
use super::frame::{Checkpoint, Frame, Meta, Seal};
use super::marks::{self, Erasure, Marks};
use super::retention::{self, Retention, Scope};
use super::segment::Segment;
use crate::name::Name;

fn meta() -> Meta<'static> {
    let rules = retention::Change {
        keep_only: Some(SlotSet::from_fn(|slot| slot % 3 == 0)),
        retain: vec![(NAMESPACE, Retain::From(1)), (OTHER, Retain::Nothing)],
    };
    let mut retention = Retention::default();
    retention.apply(&rules, 2, &mut Scope::default());
    let sealed = vec![Seal { number: 3, salt: 4, length: 5, checksums: 6 }];
    let mut marks = marks::Change::default();
    marks.set(&Marks::default(), &[(20, State::Copied), (21, State::Accepted)]);
    marks.bitmap = Some((Saved { is_second: true, length: 7, checksum: 8 }, 9));
    marks.erasures.push(Erasure { key: key(10), before: 11 });
    Meta {
        checkpoint: Some(Checkpoint { keys: 12, sealed, retired: vec![(13, 14)], retention }),
        retired: Some(15),
        notes: vec![(b"set".to_vec(), Some(vec![16])), (b"deleted".to_vec(), None)].into(),
        rules,
        marks,
    }
}

#[test]
fn a_changed_segment_or_bitmap_needs_a_new_format() {
    let mut author = Author::default();
    let inherited_origin = Some(author.header(1, None).ballot);
    let headers =
        [author.header(2, None), Header { inherited_origin, ..author.header(3, Some(4)) }];
    let writes = author.writes((2..).zip(headers).map(|(number, header)| (number, header, 30)));
    let records = author.batch([(0, 5000), (1, 0)]);

    let name = Name { number: 17, first: 20, salt: 18, store: Some(19) };
    let mut frame = Frame::default();
    frame.begin(&meta());
    records.iter().chain(&writes).for_each(|write| frame.push(&write.stored()));
    frame.place(name, 0, name.first);
    let file = tempfile::NamedTempFile::new().unwrap();
    let segment = Segment::new(name, 0, file.reopen().unwrap());
    segment.file.write_all_at(&frame.bytes, 0).unwrap();
    segment.extend(&frame.summary, frame.bytes.len() as u64);
    segment.live.lock().extend(&frame.summary.entries);
    segment.summarize(|| 25).unwrap();

    let bitmap = Bitmap::of_segments([&segment]);
    let stored = (name.to_string(), std::fs::read(&file).unwrap(), bitmap);
    let digest = Digest::of(HashDomain::Record, &stored);
    assert_eq!(
        (FORMAT, u64::from_le_bytes(*digest.0.first_chunk().unwrap())),
        ("log-4", 12527020847588884303),
        "change both or neither; see CONTRIBUTING.md"
    );
}
