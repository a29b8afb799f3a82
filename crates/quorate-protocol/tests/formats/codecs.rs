use std::fmt::Debug;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use quorate_protocol::wire::{FrameError, MAX_FRAME, Reply, Request, read_frame, write_frame};

use crate::samples;

static REQUESTS: LazyLock<Vec<(&str, Request)>> = LazyLock::new(samples::requests);
static REPLIES: LazyLock<Vec<(&str, Reply)>> = LazyLock::new(samples::replies);

trait Message: BorshSerialize + BorshDeserialize + PartialEq + Debug {}
impl Message for Request {}
impl Message for Reply {}

fn frame(message: &impl Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_frame(&mut bytes, message);
    bytes
}

/// Whatever decodes must encode to the same bytes, or one message would have two hashes.
fn is_refused_or_canonical<T: Message>(bytes: &[u8]) -> bool {
    match read_frame::<T>(bytes, MAX_FRAME) {
        Ok(Some((message, used))) => frame(&message) == bytes[..used],
        Ok(None) | Err(_) => true,
    }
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

proptest! {
    #[test]
    fn streams_survive_any_chunking(picks in vec(any::<Index>(), 0..8), chunk in 1..600usize) {
        survives_any_chunking(picks.iter().map(|pick| &pick.get(&REQUESTS).1).collect(), chunk);
        survives_any_chunking(picks.iter().map(|pick| &pick.get(&REPLIES).1).collect(), chunk);
    }

    #[test]
    fn edited_frames_are_refused_or_canonical(pick: Index, edits in vec(any::<(Index, u8)>(), 1..4)) {
        let (request, reply) = (pick.get(&REQUESTS), pick.get(&REPLIES));
        // A map's tables may come in any order. It is hashed and checked as encoded anew.
        let has_map = |name| ["map", "reserve", "reserved", "draft"].contains(&name);
        let bytes = edited(frame(&request.1), &edits);
        prop_assert!(is_refused_or_canonical::<Request>(&bytes) || has_map(request.0));
        let bytes = edited(frame(&reply.1), &edits);
        prop_assert!(is_refused_or_canonical::<Reply>(&bytes) || has_map(reply.0));
    }

    #[test]
    fn random_frames_are_refused_or_canonical(kind in 0..20u8, body in vec(0..3u8, 0..120)) {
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
    let mut bytes = frame(&Request::Fetch { request: 0, keys: Vec::new() });
    *bytes.last_chunk_mut().unwrap() = u32::MAX.to_le_bytes();
    assert!(matches!(read_frame::<Request>(&bytes, MAX_FRAME), Err(FrameError::Malformed(_))));
}
