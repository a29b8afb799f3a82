//! Certificate and proof files, and `verify`.
//!
//! A file holds the map of the certificate's epoch too, so any map of the cluster can check it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use quorate_client::{Certificate, ClientConfig};
use quorate_files::Cause;
use quorate_protocol::audit::records::{RecordTestimony, weigh_proof};
use quorate_protocol::audit::{Finding, Testimony, weigh};
use quorate_protocol::certificate::RecordCertificate;
use quorate_protocol::crypto::{Digest, Signed};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::map::{Epoch, Map, MapError, NodeId, SignedMap};
use quorate_protocol::record::Key;
use serde::Serialize;
use serde_json::json;

use crate::cli::Global;
use crate::exit::Exit;
use crate::output::say;
use crate::status::names;

const CERTIFICATE: &str = "write-certificate";
pub(crate) const PROOF: &str = "write-proof";
/// The kinds that releases before 0.4.0 wrote.
const RECORD_CERTIFICATE: &str = "certificate";
const RECORD_PROOF: &str = "proof";

/// A certificate and its map, the testimony of a voter that denies it, and any witnesses against that.
pub(crate) type Proof = (Certificate, SignedMap, Signed<Testimony>, Vec<Signed<Testimony>>);

/// A file that `verify` checks.
enum File {
    Certificate((Certificate, SignedMap)),
    Proof(Box<Proof>),
    RecordCertificate((RecordCertificate, SignedMap)),
    RecordProof(Box<(RecordCertificate, SignedMap, Signed<RecordTestimony>)>),
}

/// What a valid file shows.
enum Shown {
    Saved(Summary),
    Lied { liar: String, key: Key },
}

/// A certificate, as `--json` prints it.
#[derive(Serialize)]
pub(crate) struct Summary {
    epoch: Epoch,
    namespace: String,
    id: String,
    version: String,
    digest: String,
    pub signers: Vec<String>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A file written by --certificate, or by audit
    certificate: PathBuf,
    /// Any map of the cluster, from a source that you trust. The default is the one in --config
    #[arg(long, value_name = "PATH")]
    map: Option<PathBuf>,
}

impl Args {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        let trusted = trusted_map(self.map.as_deref(), global)?;
        let verdict = File::read(&self.certificate)?.verify(&trusted);
        match &verdict {
            Ok(Shown::Saved(summary)) if global.json => {
                say(json!({"valid": true, "certificate": summary}))
            }
            Ok(Shown::Saved(Summary { epoch, id, namespace, signers, .. })) => say(format_args!(
                "valid: in epoch {epoch}, record {id} of namespace {namespace} was signed by {}",
                signers.join(", "),
            )),
            Ok(Shown::Lied { liar, .. }) if global.json => {
                say(json!({"valid": true, "liar": liar}))
            }
            Ok(Shown::Lied { liar, key }) => say(format_args!(
                "valid: {liar} lied. It voted for record {}, and then signed that it held less",
                key.id
            )),
            Err(why) if global.json => say(json!({"valid": false, "cause": why.to_string()})),
            Err(why) => say(format_args!("invalid: {why}")),
        }?;
        Ok(if verdict.is_ok() { Exit::Success } else { Exit::No })
    }
}

/// The map at `path`, or else the newest that the client configuration knows.
pub(crate) fn trusted_map(path: Option<&Path>, global: &Global) -> anyhow::Result<Map> {
    Ok(match (path, &global.config) {
        (Some(path), _) => quorate_files::read_map(path)?,
        (None, Some(config)) => ClientConfig::load(config)?.newest_map()?,
        (None, None) => anyhow::bail!("this command needs --map PATH or --config PATH"),
    })
}

pub(crate) fn save(path: &Path, certificate: &Certificate, map: &Map) -> anyhow::Result<()> {
    // A slip of the shell must not cost a key or a map.
    if path.symlink_metadata().is_ok_and(|found| found.is_file() && found.len() > 0) {
        let is_certificate =
            matches!(File::read(path)?, File::Certificate(_) | File::RecordCertificate(_));
        anyhow::ensure!(is_certificate, "{path:?} holds a proof, and not a certificate");
    }
    Ok(quorate_files::write_public(path, CERTIFICATE, &(certificate, map.signed()))?)
}

pub(crate) fn summary(certificate: &Certificate, map: &Map) -> Summary {
    let (write, voters) = (certificate.subject(), certificate.all_votes().map(|vote| vote.node));
    Summary::new(map, &certificate.key, (write.header.ballot, write.digest), voters)
}

impl Summary {
    fn new(
        map: &Map,
        key: &Key,
        (ballot, digest): (Ballot, Digest),
        voters: impl Iterator<Item = NodeId>,
    ) -> Self {
        let Ballot { era, counter, writer, step, .. } = ballot;
        Self {
            epoch: map.epoch(),
            namespace: key.namespace.to_string(),
            id: key.id.to_string(),
            version: format!("{}.{counter}.{writer:016x}.{step}", era.0),
            digest: digest.to_string(),
            signers: names(map, BTreeSet::from_iter(voters)),
        }
    }
}

/// `enclosed`, if it is `trusted` or one of its ancestors or descendants.
pub(crate) fn map_in_history(enclosed: SignedMap, trusted: &Map) -> Result<Map, MapError> {
    let enclosed = Map::verify(enclosed)?;
    match trusted.advance(enclosed.signed().clone()) {
        Err(MapError::Old(_)) if enclosed.digest() == trusted.digest() => Ok(enclosed),
        Err(MapError::Old(epoch)) if epoch == trusted.epoch() => Err(MapError::Forked(epoch)),
        Err(MapError::Old(_)) => enclosed.advance(trusted.signed().clone()).map(|_| enclosed),
        newer => newer,
    }
}

impl File {
    fn read(path: &Path) -> Result<Self, quorate_files::Error> {
        use quorate_files::read_public;
        read_public(path, RECORD_CERTIFICATE).map(Self::RecordCertificate).or_else(|error| {
            let Cause::WrongKind { found, .. } = &error.cause else { return Err(error) };
            match found.as_str() {
                CERTIFICATE => read_public(path, found).map(Self::Certificate),
                PROOF => read_public(path, found).map(Self::Proof),
                RECORD_PROOF => read_public(path, found).map(Self::RecordProof),
                _ => Err(error),
            }
        })
    }

    fn verify(self, trusted: &Map) -> anyhow::Result<Shown> {
        match self {
            Self::Certificate((certificate, enclosed)) => {
                let map = map_in_history(enclosed, trusted)?;
                certificate.verify(&map)?;
                Ok(Shown::Saved(summary(&certificate, &map)))
            }
            Self::RecordCertificate((certificate, enclosed)) => {
                let map = map_in_history(enclosed, trusted)?;
                certificate.verify(&map)?;
                let RecordCertificate { key, stamp, votes, .. } = certificate;
                let (record, voters) = ((stamp.version.into(), stamp.digest), votes.iter());
                Ok(Shown::Saved(Summary::new(&map, &key, record, voters.map(|vote| vote.node))))
            }
            Self::Proof(proof) => {
                let (certificate, enclosed, testimony, witnesses) = *proof;
                let map = map_in_history(enclosed, trusted)?;
                certificate.verify(&map)?;
                let finding = weigh(&map, &certificate, &testimony, &witnesses);
                convict(&map, finding, testimony.body.node, certificate.key)
            }
            Self::RecordProof(proof) => {
                let (certificate, enclosed, testimony) = *proof;
                let map = map_in_history(enclosed, trusted)?;
                certificate.verify(&map)?;
                let finding = weigh_proof(&map, &certificate, &testimony);
                convict(&map, finding, testimony.body.node, certificate.key)
            }
        }
    }
}

fn convict(map: &Map, finding: Finding, accused: NodeId, key: Key) -> anyhow::Result<Shown> {
    match finding {
        Finding::Perjured => Ok(Shown::Lied { liar: map.nodes[&accused].name.clone(), key }),
        Finding::Excused => anyhow::bail!(
            "the server denies its vote, but nothing shows that it made both statements in one \
             epoch and incarnation with no restore between, so it may have lost the write honestly. \
             No proof about a vote of release 0.2.0 or earlier shows that"
        ),
        Finding::Dropped => anyhow::bail!("the key may have been deleted or expired, and dropped"),
        Finding::Kept | Finding::Invalid => {
            anyhow::bail!("the two statements do not contradict each other")
        }
    }
}
