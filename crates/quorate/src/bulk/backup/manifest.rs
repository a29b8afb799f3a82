//! The manifest of a backup from before 0.5.0, which has the hash of each part, and the signature that covers it.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Claim, Cluster, Signature, Statement};
use serde::Deserialize;

pub(super) const MANIFEST: &str = "manifest.age";
const FULL: u32 = 1;
const INCREMENTAL: u32 = 2;

#[derive(Clone, Debug, PartialEq, Deserialize, BorshSerialize)]
pub(super) struct Manifest {
    pub(super) keys: u64,
    /// The SHA-256 of each part's file.
    pub(super) parts: Vec<String>,
    /// An incremental backup has the SHA-256 of each file of its index here. Only the lines that
    /// the index names count.
    pub(super) index: Option<Vec<String>>,
    /// Each key was read between these two times. The first release did not record them.
    pub(super) period: Option<(String, String)>,
}

/// A manifest as it is stored, in JSON.
#[derive(Deserialize)]
struct Stored {
    #[serde(flatten)]
    manifest: Manifest,
    /// An [`Attestation`], in hexadecimal. The first release did not sign.
    signed: Option<String>,
}

#[derive(BorshDeserialize)]
struct Attestation {
    cluster: Cluster,
    signer: Holder,
    signature: Signature,
}

/// A credential's statement that it made a backup of its namespace.
#[derive(BorshSerialize)]
struct Made<'a>(Holder, &'a Manifest);

impl Statement for Made<'_> {
    const DOMAIN: &'static str = "quorate/1/backup";
}

impl Manifest {
    /// Also gives the signer, if there is one. It fails if the signature does not hold.
    pub(super) fn parse(json: &[u8]) -> Result<(Self, Option<Holder>)> {
        let stored: serde_json::Value = serde_json::from_slice(json)?;
        let format = &stored["format"];
        ensure!(
            format == FULL || format == INCREMENTAL,
            "the backup has format {format}; upgrade quorate"
        );
        let Stored { manifest, signed } = serde_json::from_value(stored)?;
        let check = |signed: &str| {
            let Attestation { cluster, signer, signature } =
                borsh::from_slice(&hex::decode(signed).ok()?).ok()?;
            let claim = Claim::new(&cluster, &signer.key, &Made(signer, &manifest), &signature);
            claim.holds().then_some(signer)
        };
        let forged = "its signature is wrong, so it was changed after it was made";
        let signer = signed.map(|signed| check(&signed).context(forged)).transpose()?;
        Ok((manifest, signer))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn the_signature_covers_every_field() {
        let json = include_bytes!("../../../tests/fixtures/manifest.json").to_vec();
        assert!(Manifest::parse(&json).unwrap().1.is_some());

        let stored: Value = serde_json::from_slice(&json).unwrap();
        let attestation = hex::decode(stored["signed"].as_str().unwrap()).unwrap();
        let flips = (0..attestation.len()).map(|at| {
            let mut flipped = attestation.clone();
            flipped[at] ^= 1;
            ("signed", json!(hex::encode(flipped)))
        });
        let changes = [
            ("keys", json!(1)),
            ("parts", json!([stored["parts"][0]])),
            ("parts", json!([stored["parts"][1], stored["parts"][0]])),
            ("period", json!(["1", "3"])),
            ("period", Value::Null),
            ("index", json!([])),
            ("index", Value::Null),
            ("signed", json!("")),
        ];
        for (field, value) in changes.into_iter().chain(flips) {
            let mut changed = stored.clone();
            changed[field] = value;
            let error = Manifest::parse(changed.to_string().as_bytes()).unwrap_err();
            assert!(error.to_string().contains("signature is wrong"), "{changed}: {error}");
        }
    }
}
