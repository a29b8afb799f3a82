//! The credentials that a command names.
//!
//! Servers can't tell a mistyped key from one that has yet to be used, so the owner's machine must.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use quorate_client::keys::{Access, Owner, is_possible_key};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::map::Map;

use crate::certificate::trusted_map;
use crate::cli::Global;
use crate::issued;

/// The namespace whose credentials a command names.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Target {
    /// The namespace owner's file, or - for standard input
    #[arg(long, value_name = "PATH")]
    pub owner: PathBuf,
    /// Any map of the cluster. The default is the one in --config
    #[arg(long, value_name = "PATH")]
    map: Option<PathBuf>,
    /// Take public keys that were not issued beside this copy of the owner's file
    #[arg(long)]
    unlisted: bool,
}

impl Target {
    /// Reads the owner's file. In the target that it gives, `owner` only says where the owner's records are.
    pub(crate) fn load(&self) -> anyhow::Result<(Owner, Self)> {
        let (owner, records) = issued::load_owner(&self.owner)?;
        Ok((owner, Self { owner: records, ..self.clone() }))
    }

    pub(crate) fn map(&self, global: &Global) -> anyhow::Result<Map> {
        trusted_map(self.map.as_deref(), global)
    }

    /// Reads public keys that are known to have been issued, or the credential files that hold them.
    pub(crate) fn holders(
        &self,
        owner: &Owner,
        names: &[String],
    ) -> anyhow::Result<Vec<PublicKey>> {
        let mut known = None;
        let holder = |name: &String| {
            let Ok(key) = name.parse() else { return key_in_file(owner, name) };
            ensure!(is_possible_key(&key), "{key} is mistyped: no credential can have that key");
            if self.unlisted {
                return Ok(key);
            }
            let known = match &known {
                Some(known) => known,
                None => &*known.insert(known_keys(&self.owner, owner)?),
            };
            ensure!(
                known.contains(&key),
                "nothing shows that {key} was issued with {}, so nothing was done. Check the key \
                 and the owner's file, or name the credential's file. If it came from another copy \
                 of the owner's file, the library or an earlier release, add --unlisted",
                self.owner.display(),
            );
            Ok(key)
        };
        names.iter().map(holder).collect()
    }
}

fn key_in_file(owner: &Owner, name: &str) -> anyhow::Result<PublicKey> {
    let access = Access::load(Path::new(name))
        .with_context(|| format!("{name:?} is not a public key or a credential file"))?;
    let Holder { namespace, key } = access.credential.holder();
    ensure!(namespace == owner.namespace(), "{name:?} is a credential of another namespace");
    Ok(key)
}

/// The keys that are listed as issued, or that the last rotation lists.
fn known_keys(owner_file: &Path, owner: &Owner) -> anyhow::Result<BTreeSet<PublicKey>> {
    let unread = "can't check the key; name the credential's file, or add --unlisted";
    Ok(issued::read(owner_file, owner).context(unread)?.into_keys().collect())
}
