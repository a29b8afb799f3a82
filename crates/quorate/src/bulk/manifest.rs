//! A backup's manifest, which has the hash of each part, and the signature that covers it.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::keys::Access;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Claim, Cluster, Signature, Statement, encode};
use serde::{Deserialize, Serialize};

pub(super) const MANIFEST: &str = "manifest.age";
const FULL: u32 = 1;
/// Earlier releases refuse this format. They would restore the lines that no longer count.
const INCREMENTAL: u32 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize)]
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
#[derive(Serialize, Deserialize)]
struct Stored {
    format: u32,
    #[serde(flatten)]
    manifest: Manifest,
    /// An [`Attestation`], in hexadecimal. The first release did not sign.
    signed: Option<String>,
}

#[derive(BorshSerialize, BorshDeserialize)]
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
    pub(super) fn sign(self, access: &Access) -> Result<Vec<u8>> {
        let (cluster, signer) = (access.cluster, access.credential.holder());
        let signature = access.key.sign(&cluster, &Made(signer, &self));
        let signed = Some(hex::encode(encode(&Attestation { cluster, signer, signature })));
        let format = if self.index.is_some() { INCREMENTAL } else { FULL };
        Ok(serde_json::to_vec(&Stored { format, manifest: self, signed })?)
    }

    /// Also gives the signer, if there is one. It fails if the signature does not hold.
    pub(super) fn parse(json: &[u8]) -> Result<(Self, Option<Holder>)> {
        let stored: serde_json::Value = serde_json::from_slice(json)?;
        let format = &stored["format"];
        ensure!(
            format == FULL || format == INCREMENTAL,
            "the backup has format {format}; upgrade quorate"
        );
        let Stored { manifest, signed, .. } = serde_json::from_value(stored)?;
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
    use quorate_client::keys::{Owner, Role};
    use quorate_protocol::crypto::SecretKey;
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn the_signature_covers_every_field() {
        let operator = SecretKey::generate(&mut rand::rng());
        let cluster = Cluster { operator: operator.public(), nonce: 1 };
        let access = Owner::create(&cluster, &operator).unwrap().issue(Role::Reader, None);
        let (parts, period) = (vec!["a".into(), "b".into()], Some(("1".into(), "2".into())));
        let manifest = Manifest { keys: 2, parts, index: Some(vec!["c".into()]), period };
        let json = manifest.clone().sign(&access).unwrap();
        assert_eq!(Manifest::parse(&json).unwrap(), (manifest, Some(access.credential.holder())));

        let stored: Value = serde_json::from_slice(&json).unwrap();
        let attestation = hex::decode(stored["signed"].as_str().unwrap()).unwrap();
        let flips = (0..attestation.len()).map(|at| {
            let mut flipped = attestation.clone();
            flipped[at] ^= 1;
            ("signed", json!(hex::encode(flipped)))
        });
        let changes = [
            ("keys", json!(1)),
            ("parts", json!(["a"])),
            ("parts", json!(["b", "a"])),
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
