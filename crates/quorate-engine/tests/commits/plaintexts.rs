//! The plaintext of a write.

use bytes::Bytes;
use proptest::prelude::*;
use quorate_engine::envelope::{Content, Kind, MAX_ANNOTATION, Space};
use quorate_engine::transactions::id::TransactionId;
use quorate_engine::transactions::plaintext::{MAX_PLAINTEXT, Plaintext};
use quorate_engine::transactions::status::Status;
use quorate_engine::transactions::upgrade::{OldId, OldStatus};
use quorate_engine::transactions::version::{Body, Intent, MAX_UNLOCKED, Premises, Version};
use quorate_protocol::crypto::encode;
use quorate_protocol::record::{MAX_CIPHERTEXT, MAX_NAME, MAX_VALUE};

use crate::samples::*;

fn of(body: Body) -> Plaintext {
    Plaintext { space: Space::User, name: "k".into(), body }
}

fn locked(old: Version, new: Version, unlocked: usize) -> Body {
    let premise = seen(Z, Version::missing(horizon(1, 2))).premise();
    let premises =
        Premises { unlocked: vec![premise; unlocked], deadline: Some(5), locks: 2, summary: None };
    Body::Intent(Box::new(Intent { id: ID, old, new, premises }))
}

fn large(byte: u8, length: usize) -> Version {
    let content = Content { kind: Kind::Hash, deadline: Some(1), bytes: vec![byte; length].into() };
    let annotation = vec![byte; MAX_ANNOTATION].into();
    Version {
        content: Some(content),
        annotation,
        script_time: Some(1),
        ..Version::missing(horizon(1, 2))
    }
}

fn round_trip(plaintext: &Plaintext) -> Bytes {
    let bytes = Bytes::from(plaintext.encode(at(1)));
    assert!(Plaintext::decode(&bytes, at(1)).as_ref() == Some(plaintext));
    bytes
}

#[test]
fn the_format_is_pinned() {
    let ballot = |counter: u8| format!("0100000001{counter:02x}{}", "00".repeat(23));
    let version = |stamp| format!("0100{}0101000300000000", ballot(stamp));
    let plain = round_trip(&of(Body::Plain(intent().old)));
    assert_eq!(
        hex::encode(plain),
        format!("{:0<246}0400000003", format!("6f6c646b00{}00", version(10)))
    );

    let unstamped = round_trip(&of(Body::Plain(value(1, "old", None))));
    assert_eq!(hex::encode(unstamped), format!("{:0<246}0400000003", "6f6c646b000001010003"));

    let annotated = Version { annotation: "n".into(), ..value(1, "old", None) };
    for (script_time, extras) in [(None, "01010000006e00"), (Some(7), "02010000006e0007")] {
        let bytes = round_trip(&of(Body::Plain(Version { script_time, ..annotated.clone() })));
        let start = format!("6f6c646b000001010003000000{extras}");
        assert_eq!(hex::encode(bytes), format!("{start:0<246}0400000003"));
    }

    let public = TransactionId::Attempt(ID);
    let id = format!("090909090909090907{}0000", ballot(100));
    assert_eq!((public.to_string(), id.parse()), (id.clone(), Ok(public)));
    assert!(id[2..].parse::<TransactionId>().is_err());
    let start = format!("6f6c646e65776b00{}01{id}{}000000000000", version(10), version(110));
    let locked = round_trip(&of(Body::Intent(Box::new(intent()))));
    assert_eq!(hex::encode(locked), format!("{start:0<310}0700000003"));
}

#[test]
fn a_tidied_key_leaves_out_its_stamp() {
    let (tidied, origin) = (of(Body::Plain(value(1, "old", None))), at(1).next_step().unwrap());
    let bytes = Bytes::from(tidied.encode(origin));
    assert_eq!(hex::encode(&bytes), format!("{:0<246}0400000003", "6f6c646b000201010003"));
    assert_eq!(Plaintext::decode(&bytes, origin), Some(tidied));
}

#[test]
fn the_largest_writes_fit_their_bounds() {
    let length = |body| round_trip(&Plaintext { name: vec![1; MAX_NAME].into(), ..of(body) }).len();
    let (old, new) = (large(1, MAX_VALUE), large(2, MAX_VALUE));
    assert!(length(Body::Plain(old.clone())) + 40 <= MAX_CIPHERTEXT);
    assert_eq!(length(locked(old.clone(), new, MAX_UNLOCKED)), MAX_PLAINTEXT);
    // A renewal holds its value once.
    assert!(length(locked(old.clone(), old, 0)) <= MAX_VALUE * 9 / 8);
}

#[test]
fn a_summary_lies_where_earlier_releases_expect_padding() {
    let Body::Intent(mut intent) = locked(deleted(1), deleted(2), MAX_UNLOCKED + 1) else { return };
    intent.premises = intent.premises.as_stored();
    let with = round_trip(&of(Body::Intent(intent.clone())));
    let summary = encode(&intent.premises.summary.take());
    let without = round_trip(&of(Body::Intent(intent)));
    let place = with.iter().zip(&without).position(|(a, b)| a != b).unwrap();
    assert_eq!((with[place], &with[place..][..summary.len()]), (1, &summary[..]));
    assert!(without[place..without.len() - 5].iter().all(|byte| *byte == 0));
}

fn holding(bytes: &[u8]) -> Version {
    Version { content: Some(Content::string(Bytes::copy_from_slice(bytes))), ..deleted(3) }
}

/// Lines of 80 bytes, which differ only in their numbers.
fn lines(numbers: std::ops::Range<u32>) -> Vec<u8> {
    numbers.flat_map(|it| format!("{:x<64}{:016x}", "paid ", it * 7919).into_bytes()).collect()
}

#[test]
fn an_intent_holds_little_more_than_its_old_value_and_what_changes() {
    let old = [b"head0", &*lines(10..110), b"tail0"].concat();
    let changes = [
        [b"head0", &*lines(10..111), b"tail0"].concat(),
        [b"head1", &*lines(10..111), b"tail1"].concat(),
        [b"head1", &*lines(9..110), b"tail1"].concat(),
        [b"head1", &*lines(11..111), b"tail1"].concat(),
        [b"head1", &*lines(9..109), b"tail1"].concat(),
        [b"head1", &*lines(10..60), &*lines(61..110), b"tail1"].concat(),
        [b"head1", &*lines(10..30), b"new", &*lines(30..90), b"new", &*lines(90..110)].concat(),
    ];
    for (number, new) in changes.iter().enumerate() {
        let length = round_trip(&of(locked(holding(&old), holding(new), 0))).len();
        assert!(length <= 9216, "change {number} takes {length} bytes");
    }
}

#[test]
fn the_format_of_a_delta_is_pinned() {
    let old = lines(0..2);
    let bytes = round_trip(&of(locked(holding(&old), holding(&[b"<", &*old, b">"].concat()), 0)));
    assert_eq!(&bytes[..163], [&*old, b"<>k"].concat());
    assert!(hex::encode(bytes).contains("02010000000000000001000000a0000000"));
}

#[test]
fn lengths_fall_in_few_classes() {
    let length = |body| round_trip(&of(body)).len();
    assert_eq!(length(Body::Plain(deleted(1))), length(Body::Plain(value(1, "short", Some(9)))));
    let over_large = |new| length(locked(large(1, MAX_VALUE), large(2, new), 0));
    assert_eq!(over_large(2000), over_large(100_000));
}

#[test]
fn what_no_client_may_write_is_not_read() {
    let too_many = of(locked(deleted(1), deleted(2), MAX_UNLOCKED + 1));
    assert!(!too_many.is_within_limits());
    assert!(!of(locked(deleted(1), large(1, MAX_VALUE + 1), 0)).is_within_limits());
    // Bytes in front lengthen the name, once the offset allows for them.
    let mut bytes = [&[0; MAX_NAME][..], &of(Body::Plain(deleted(1))).encode(at(1))].concat();
    let trailer = bytes.len() - 5;
    bytes[trailer..trailer + 4].copy_from_slice(&(MAX_NAME as u32 + 1).to_le_bytes());
    assert_eq!(Plaintext::decode(&bytes.clone().into(), at(1)), None);
    bytes[trailer..trailer + 4].copy_from_slice(&(MAX_NAME as u32).to_le_bytes());
    assert!(Plaintext::decode(&Bytes::from(bytes).slice(1..), at(1)).is_some());
}

#[test]
fn another_keys_plaintext_is_refused() {
    let bytes = round_trip(&of(Body::Plain(deleted(1))));
    let reads =
        |space, name: &str| Plaintext::body_of((space, name.as_bytes()), &bytes, at(1)).is_ok();
    assert!(reads(Space::User, "k") && !reads(Space::User, "l") && !reads(Space::Status, "k"));
}

#[test]
fn earlier_envelopes_take_their_origin_as_their_stamp() {
    let read = |bytes: &[u8]| Plaintext::decode(&Bytes::copy_from_slice(bytes), at(4)).unwrap();
    assert_eq!(read(b"vvk\x01\0\0\x01"), of(Body::Plain(value(4, "vv", None))));
    assert_eq!(read(b"k\x01\0\x01\x01"), of(Body::Plain(deleted(4))));

    // It has a deadline, a mark and an annotation, and then a lock too.
    let old =
        |flags, fields: Vec<u8>| read(&old_envelope((Space::User, b"k"), b"vv", (flags, &fields)));
    let version =
        Version { annotation: "n".into(), is_deadline_shared: true, ..value(4, "vv", Some(3)) };
    assert_eq!(old(11, encode(&(3u64, 1u64, *b"\x01n"))), of(Body::Plain(version.clone())));
    let id = OldId { status: 1, rest: [1; 22] };
    let locked = old(15, encode(&(3u64, 1u64, id, *b"\x01n")));
    assert_eq!(locked, of(Body::OldIntent(id, version)));
    // A rotation encrypts it again, and must keep the lock and the stamp.
    round_trip(&locked);
}

fn versions() -> impl Strategy<Value = Version> {
    let bytes = || prop::collection::vec(0..2u8, 0..3).prop_map(Bytes::from);
    let content = prop::option::of((any::<Option<u64>>(), bytes()));
    (any::<bool>(), content, bytes()).prop_map(|(is_missing, content, annotation)| Version {
        content: content.map(|(deadline, bytes)| Content { kind: Kind::List, deadline, bytes }),
        annotation,
        ..if is_missing { Version::missing(horizon(1, 2)) } else { deleted(3) }
    })
}

/// A value that is pieced together from parts of one text, as another may be.
fn excerpts() -> impl Strategy<Value = Version> {
    let excerpt = (0..1600usize, 0..600usize).prop_map(|(at, n)| lines(0..30)[at..at + n].to_vec());
    prop::collection::vec(excerpt, 0..6).prop_map(|parts| holding(&parts.concat()))
}

proptest! {
    #[test]
    fn plaintexts_come_back_and_damaged_ones_never_panic(
        old in prop_oneof![versions(), excerpts()],
        new in prop_oneof![versions(), excerpts()],
        unlocked in 0..3usize,
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let status = Bytes::from(listed(quorate_engine::transactions::status::State::Open).status.plaintext(RECORD, at(100)).encode(at(100)));
        let bodies = [Body::Plain(old.clone()), locked(old, new, unlocked)];
        for bytes in bodies.map(|body| round_trip(&of(body))).into_iter().chain([status]) {
            let mut damaged = bytes.to_vec();
            damage.iter().for_each(|(index, byte)| *index.get_mut(&mut damaged) = *byte);
            let damaged = Bytes::from(damaged);
            for bytes in [damaged.slice(damage[0].0.index(damaged.len())..), damaged] {
                if let Some(read) = Plaintext::decode(&bytes, at(1)) {
                    round_trip(&read);
                }
                let status = Status::decode(RECORD, &bytes, at(100));
                let again = status.plaintext(RECORD, at(100)).encode(at(100)).into();
                prop_assert_eq!(Status::decode(RECORD, &again, at(100)), status);
                prop_assert_eq!(OldStatus::decode(RECORD, &bytes).unfinished().count(), 0);
            }
        }
    }
}
