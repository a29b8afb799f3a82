//! The one-line format: `quorate-SECRECY:KIND:VERSION:HEX`.
//!
//! `HEX` is the payload's Borsh encoding, then four bytes of SHA-256 over the prefix and payload.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::Cause;

const VERSION: &str = "1";
const CHECKSUM: usize = 4;

#[derive(Clone, Copy)]
pub(crate) enum Secrecy {
    Secret,
    Public,
}

fn prefix(secrecy: Secrecy, kind: &str) -> String {
    let secrecy = match secrecy {
        Secrecy::Secret => "secret",
        Secrecy::Public => "public",
    };
    format!("quorate-{secrecy}:{kind}:{VERSION}:")
}

fn checksum(prefix: &str, payload: &[u8]) -> [u8; CHECKSUM] {
    let hash = Sha256::new_with_prefix(prefix).chain_update(payload).finalize();
    *hash.first_chunk().expect("SHA-256 has 32 bytes")
}

pub(crate) fn encode(
    secrecy: Secrecy,
    kind: &str,
    payload: &impl BorshSerialize,
) -> Zeroizing<String> {
    let prefix = prefix(secrecy, kind);
    let payload = Zeroizing::new(borsh::to_vec(payload).expect("writing to memory can't fail"));
    let body = Zeroizing::new(hex::encode(&payload));
    let sum = hex::encode(checksum(&prefix, &payload));
    Zeroizing::new([prefix.as_str(), body.as_str(), sum.as_str(), "\n"].concat())
}

pub(crate) fn decode<T: BorshDeserialize>(
    secrecy: Secrecy,
    kind: &str,
    text: &str,
) -> Result<T, Cause> {
    let is_label = |label: &str| {
        label.len() <= 40 && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let fields: Vec<&str> = text.trim().splitn(4, ':').collect();
    let (found, version, body) = match fields[..] {
        ["quorate-secret" | "quorate-public", found, version, body]
            if is_label(found) && is_label(version) =>
        {
            (found, version, body)
        }
        _ => return Err(Cause::Unrecognised(kind.to_owned())),
    };
    if found != kind {
        return Err(Cause::WrongKind { found: found.to_owned(), expected: kind.to_owned() });
    }
    if version != VERSION {
        return Err(Cause::Version(version.to_owned()));
    }
    let bytes = Zeroizing::new(hex::decode(body).map_err(|_| Cause::Damaged)?);
    match bytes.split_last_chunk() {
        Some((payload, sum)) if *sum == checksum(&prefix(secrecy, kind), payload) => {
            borsh::from_slice(payload).map_err(|_| Cause::Damaged)
        }
        _ => Err(Cause::Damaged),
    }
}
