use std::fmt::Debug;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::Index;
use quorate_protocol::crypto::{Digest, HashDomain, Signature};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::Batch;
use quorate_protocol::formats::write::{DiscardTime, HashedWrite, Header, LONGEST_TRAIL, Write};
use quorate_protocol::map::MapBody;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::wire::{
    Cell, Found, FrameError, MAX_FRAME, Reply, Request, read_frame, write_frame,
};
use sha2::{Digest as _, Sha256};

use crate::messages;

static REQUESTS: LazyLock<Vec<(&str, Request)>> = LazyLock::new(messages::requests);
static REPLIES: LazyLock<Vec<(&str, Reply)>> = LazyLock::new(messages::replies);

trait Message: BorshSerialize + BorshDeserialize + PartialEq + Debug {
    fn map(&self) -> Option<&MapBody>;
}

impl Message for Request {
    fn map(&self) -> Option<&MapBody> {
        match self {
            Self::Map(map) => Some(&map.body),
            Self::Reserve { draft, .. } => Some(&draft.0),
            _ => None,
        }
    }
}

impl Message for Reply {
    fn map(&self) -> Option<&MapBody> {
        match self {
            Self::Map(map) => Some(&map.body),
            Self::Reserved { rival: draft, .. } | Self::Draft(draft) => Some(&draft.body.0),
            _ => None,
        }
    }
}

fn frame(message: &impl Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_frame(&mut bytes, message);
    bytes
}

/// Whatever decodes must encode to the same bytes, or one message would have two hashes. Only a map may
/// differ, since its tables may come in any order. It is hashed and checked as encoded anew.
fn is_refused_or_canonical<T: Message>(bytes: &[u8]) -> bool {
    let Ok(Some((message, used))) = read_frame::<T>(bytes, MAX_FRAME) else { return true };
    let (given, anew) = (&bytes[4..used], frame(&message).split_off(4));
    let Some(map) = message.map() else { return given == anew };
    let map = borsh::to_vec(map).unwrap();
    let start = anew.windows(map.len()).position(|window| window == map).unwrap();
    given.starts_with(&anew[..start]) && given.ends_with(&anew[start + map.len()..])
}

fn survives_any_chunking<T: Message>(messages: Vec<&T>, chunk: usize) {
    let stream: Vec<u8> = messages.iter().flat_map(|message| frame(*message)).collect();
    let (mut buffer, mut decoded) = (Vec::new(), Vec::<T>::new());
    for bytes in stream.chunks(chunk) {
        buffer.extend_from_slice(bytes);
        while let Some((message, used)) = read_frame(&buffer, MAX_FRAME).unwrap() {
            decoded.push(message);
            buffer.drain(..used);
        }
    }
    assert!(buffer.is_empty());
    assert_eq!(decoded.iter().collect::<Vec<_>>(), messages);
}

fn edited(mut bytes: Vec<u8>, edits: &[(Index, u8)]) -> Vec<u8> {
    for (place, byte) in edits {
        *place.get_mut(&mut bytes[4..]) = *byte;
    }
    bytes
}

/// A write with any of the optional fields. Its ballot is often its neighbour's.
fn any_write() -> impl Strategy<Value = Write> {
    let ballot =
        || (0..3u64).prop_map(|it| if it == 0 { Ballot::ZERO } else { Ballot::at(Era(1), it) });
    let trail = vec(any::<[u8; 24]>().prop_map(Fingerprint), 0..=LONGEST_TRAIL);
    let header = (ballot(), option::of(ballot()), any::<Option<u32>>(), trail, 0..4u8);
    (header, vec(any::<u8>(), 0..40)).prop_map(|(header, ciphertext)| {
        let (ballot, inherited_origin, discard, trail, flags) = header;
        let (trail, flags) = (trail.into_iter().collect(), borsh::from_slice(&[flags]).unwrap());
        let header =
            Header { ballot, inherited_origin, discard: discard.map(DiscardTime), trail, flags };
        Write { header, ciphertext: ciphertext.into() }
    })
}

proptest! {
    #[test]
    fn columns_keep_every_field_of_their_writes(writes in vec(option::of(any_write()), 0..8), edits in vec(any::<(Index, u8)>(), 1..3)) {
        let cells = (0..).zip(writes.iter().cloned().map(|it| it.map_or(Cell::Deferred, Cell::Value)));
        let found = Box::new(Found { cells: cells.collect(), ..Found::default() });
        let reply = Reply::Found { request: 1, found };
        let writes = writes.into_iter().flatten().map(|it| (Id([7; 16]), it)).collect();
        let batch = Batch { writes, signature: Signature([1; 64]), essential: Default::default() };
        let request = Request::Write { request: 1, batch: batch.into() };
        survives_any_chunking(vec![&reply], 100);
        survives_any_chunking(vec![&request], 100);
        prop_assert!(is_refused_or_canonical::<Reply>(&edited(frame(&reply), &edits)));
        prop_assert!(is_refused_or_canonical::<Request>(&edited(frame(&request), &edits)));
    }

    #[test]
    fn writes_hash_together_as_they_do_alone(kinds in vec(any_write(), 1..4), picks in vec(any::<Index>(), 0..60)) {
        let record = Write { header: Header::default(), ciphertext: vec![1; 20].into() };
        let kinds = [kinds, vec![record]].concat();
        let key = |at: u8| Key { namespace: Namespace([1; 8]), id: Id([at; 16]) };
        let writes = (0..).map(key).zip(picks.iter().map(|it| it.get(&kinds).clone()));
        let alone = Vec::from_iter(writes.clone().map(|(key, write)| HashedWrite::new(key, write)));
        prop_assert_eq!(HashedWrite::all(writes), alone);
    }

    #[test]
    fn a_digest_does_not_depend_on_how_its_value_is_cut(pieces in vec(vec(any::<u8>(), 0..260), 0..6)) {
        let whole = Sha256::digest(borsh::to_vec(&(HashDomain::Facts as u8, &pieces)).unwrap());
        prop_assert!(whole.starts_with(&Digest::of(HashDomain::Facts, &pieces).0));
    }

    #[test]
    fn streams_survive_any_chunking(picks in vec(any::<Index>(), 0..8), chunk in 1..600usize) {
        survives_any_chunking(picks.iter().map(|pick| &pick.get(&REQUESTS).1).collect(), chunk);
        survives_any_chunking(picks.iter().map(|pick| &pick.get(&REPLIES).1).collect(), chunk);
    }

    #[test]
    fn edited_frames_are_refused_or_canonical(pick: Index, edits in vec(any::<(Index, u8)>(), 1..4)) {
        let (request, reply) = (pick.get(&REQUESTS), pick.get(&REPLIES));
        let bytes = edited(frame(&request.1), &edits);
        prop_assert!(is_refused_or_canonical::<Request>(&bytes));
        let bytes = edited(frame(&reply.1), &edits);
        prop_assert!(is_refused_or_canonical::<Reply>(&bytes));
    }

    #[test]
    fn random_frames_are_refused_or_canonical(kind in 0..32u8, body in vec(0..3u8, 0..120)) {
        let bytes = [&(body.len() as u32 + 1).to_le_bytes()[..], &[kind], &body].concat();
        prop_assert!(is_refused_or_canonical::<Request>(&bytes));
        prop_assert!(is_refused_or_canonical::<Reply>(&bytes));
    }

    #[test]
    fn a_long_frame_is_refused_from_its_length_alone(length in MAX_FRAME as u32 + 1..) {
        let outcome = read_frame::<Request>(&length.to_le_bytes(), MAX_FRAME);
        let refused = matches!(outcome, Err(FrameError::TooLong { .. }));
        prop_assert!(refused);
    }
}

#[test]
fn a_body_of_the_wrong_length_is_malformed() {
    for (name, request) in REQUESTS.iter() {
        let body = frame(request).split_off(4);
        for body in [&body[..body.len() - 1], &[&body[..], &[0]].concat()] {
            let bytes = [&(body.len() as u32).to_le_bytes(), body].concat();
            assert!(read_frame::<Request>(&bytes, MAX_FRAME).is_err(), "{name}");
        }
    }
}

#[test]
fn a_list_longer_than_its_frame_is_malformed() {
    let mut bytes = frame(&Request::Revoked { request: 0, keys: Vec::new() });
    *bytes.last_chunk_mut().unwrap() = u32::MAX.to_le_bytes();
    assert!(matches!(read_frame::<Request>(&bytes, MAX_FRAME), Err(FrameError::Malformed(_))));
}
