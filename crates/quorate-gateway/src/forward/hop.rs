//! The messages between two gateways. Each is its length in four bytes, then its borsh encoding.

use std::io;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use quorate_client::errand::Draft;
use quorate_protocol::record::MAX_VALUE;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::{Decoder, Encoder, Framed};

use crate::store::Operation;

/// Names this version of the messages. Gateways of different versions don't link.
pub(super) const ALPN: &[u8] = b"quorate-gateway/1";
/// The most operations that an origin has open on one link.
pub(super) const MAX_OPEN: usize = 1 << 15;
/// Past this many unsent bytes, a link takes on nothing that can be run elsewhere.
pub(super) const MAX_UNSENT: usize = 16 << 20;
const MAX_MESSAGE: usize = 2 * MAX_VALUE;
const BUFFER: usize = 64 << 10;

/// Numbers a link's operations.
pub(super) type Serial = u64;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum ToAgent {
    Begin(Serial, Bytes, Operation),
    /// The origin holds the draft that it was last sent.
    Proceed(Serial),
    /// The origin has taken the operation back instead.
    Abandon(Serial),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum ToOrigin {
    /// The first message, with the agent's instance.
    Hello(u64),
    /// Any earlier draft of the operation will never take effect.
    Drafted(Serial, Box<Draft>),
    Done(Serial, Option<Vec<u8>>),
    Failed {
        serial: Serial,
        outcome_unknown: bool,
    },
}

/// One end of a link, which receives `In`.
pub(super) type Hop<T, In> = Framed<T, Codec<In>>;

pub(super) fn open<T: AsyncRead + AsyncWrite, In>(stream: T) -> Hop<T, In> {
    Framed::with_capacity(stream, Codec(PhantomData), BUFFER)
}

/// Queues a message for the next flush.
pub(super) fn queue<T, In>(hop: &mut Hop<T, In>, message: &impl BorshSerialize) {
    encode(message, hop.write_buffer_mut());
}

fn encode(message: &impl BorshSerialize, out: &mut BytesMut) {
    let start = out.len();
    out.put_u32_le(0);
    message.serialize(&mut out.writer()).expect("writing to memory can't fail");
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

pub(super) struct Codec<In>(PhantomData<fn() -> In>);

impl<In, Out: BorshSerialize> Encoder<Out> for Codec<In> {
    type Error = io::Error;

    fn encode(&mut self, message: Out, out: &mut BytesMut) -> io::Result<()> {
        encode(&message, out);
        Ok(())
    }
}

impl<In: BorshDeserialize> Decoder for Codec<In> {
    type Item = In;
    type Error = io::Error;

    fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<In>> {
        let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_MESSAGE {
            return Err(io::Error::other("a message is too long"));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        let message = borsh::from_slice(body)?;
        input.advance(4 + length);
        Ok(Some(message))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn decode<In: BorshDeserialize>(bytes: &[u8]) -> io::Result<Option<In>> {
        Codec(PhantomData).decode(&mut bytes.into())
    }

    #[test]
    fn a_message_is_read_only_when_whole_and_within_the_limit() {
        let mut bytes = BytesMut::new();
        encode(&ToAgent::Begin(7, "key".into(), Operation::Get), &mut bytes);
        assert!(matches!(decode(&bytes), Ok(Some(ToAgent::Begin(7, key, _))) if key == "key"));
        assert!((0..bytes.len()).all(|end| matches!(decode::<ToAgent>(&bytes[..end]), Ok(None))));
        assert!(decode::<ToAgent>(&u32::MAX.to_le_bytes()).is_err());
    }

    proptest! {
        #[test]
        fn noise_is_decoded_or_refused(body in vec(prop_oneof![0..4u8, any::<u8>()], 0..200)) {
            let bytes = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
            prop_assert!(!matches!(decode::<ToAgent>(&bytes), Ok(None)));
            prop_assert!(!matches!(decode::<ToOrigin>(&bytes), Ok(None)));
        }
    }
}
