//! Certificate and proof files, and `verify`.
//!
//! A file holds the map of the certificate's epoch too, so any map of the cluster can check it.

use std::path::{Path, PathBuf};

use quorate_client::{Certificate, ClientConfig};
use quorate_protocol::audit::{Finding, Testimony, weigh};
use quorate_protocol::crypto::Signed;
use quorate_protocol::map::{Map, MapError, SignedMap};
use serde_json::{Value, json};

use crate::cli::Global;
use crate::exit::Exit;
use crate::output::say;
use crate::status::names;

const KIND: &str = "certificate";
pub(crate) const PROOF: &str = "proof";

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
        if let Ok(proof) = quorate_files::read_public(&self.certificate, PROOF) {
            return verify_proof(proof, &trusted, global);
        }
        let (certificate, enclosed): (Certificate, SignedMap) =
            quorate_files::read_public(&self.certificate, KIND)?;
        let verdict = verify(&certificate, enclosed, &trusted);
        match &verdict {
            Ok(map) if global.json => {
                say(json!({"valid": true, "certificate": summary(&certificate, map)}))
            }
            Ok(map) => say(format_args!(
                "valid: in epoch {}, record {} of namespace {} was signed by {}",
                certificate.epoch,
                certificate.key.id,
                certificate.key.namespace,
                signers(&certificate, map).join(", "),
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
        quorate_files::read_public::<(Certificate, SignedMap)>(path, KIND)?;
    }
    Ok(quorate_files::write_public(path, KIND, &(certificate, map.signed()))?)
}

pub(crate) fn summary(certificate: &Certificate, map: &Map) -> Value {
    let version = &certificate.stamp.version;
    json!({
        "epoch": certificate.epoch,
        "namespace": certificate.key.namespace.to_string(),
        "id": certificate.key.id.to_string(),
        "version": format!(
            "{}.{}.{:016x}.{}", version.generation, version.counter, version.tag, version.step
        ),
        "digest": certificate.stamp.digest.to_string(),
        "signers": signers(certificate, map),
    })
}

fn signers(certificate: &Certificate, map: &Map) -> Vec<String> {
    names(map, certificate.votes.iter().map(|vote| vote.node))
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

/// Returns the map under which `certificate` is valid.
fn verify(certificate: &Certificate, enclosed: SignedMap, trusted: &Map) -> anyhow::Result<Map> {
    let map = map_in_history(enclosed, trusted)?;
    certificate.verify(&map)?;
    Ok(map)
}

fn verify_proof(
    (certificate, enclosed, testimony): (Certificate, SignedMap, Signed<Testimony>),
    trusted: &Map,
    global: &Global,
) -> anyhow::Result<Exit> {
    let liar = verify(&certificate, enclosed, trusted).and_then(|map| {
        match weigh(&map, &certificate, &testimony) {
            Finding::Perjured => {}
            Finding::Excused => anyhow::bail!(
                "the server denies its vote, but nothing shows that it made both statements in one \
                 epoch and incarnation, so it may have lost its disk honestly. No proof about a vote \
                 of release 0.2.0 or earlier shows that"
            ),
            Finding::Kept | Finding::Invalid => {
                anyhow::bail!("the two statements do not contradict each other")
            }
        }
        Ok(map.nodes[&testimony.body.node].name.clone())
    });
    match &liar {
        Ok(liar) if global.json => say(json!({"valid": true, "liar": liar})),
        Ok(liar) => say(format_args!(
            "valid: {liar} lied. It voted for record {}, and then signed that it held less",
            certificate.key.id
        )),
        Err(why) if global.json => say(json!({"valid": false, "cause": why.to_string()})),
        Err(why) => say(format_args!("invalid: {why}")),
    }?;
    Ok(if liar.is_ok() { Exit::Success } else { Exit::No })
}
