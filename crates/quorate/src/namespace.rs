//! `namespace`: creating namespaces, issuing and revoking credentials, and quotas.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use quorate_client::admin::record_namespace;
use quorate_client::keys::{Owner, Role};
use serde_json::json;

use crate::cli::Global;
use crate::exit::Exit;
use crate::holders::Target;
use crate::operator::{Home, quotas};
use crate::output::{note, report_secret};
use crate::rotation_record::Records;
use crate::{issued, rotate, times};

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Admit a new namespace with the operator's key, and print its id. Needs no network
    Create {
        /// Where to write the owner's file, or - for standard output. It holds the namespace's secrets, so back it up
        owner: PathBuf,
        #[command(flatten)]
        home: Home,
    },
    /// Write a credential file, and print the public key that revokes it. Needs no network
    Issue {
        /// Where to write the credential, or - for standard output
        credential: PathBuf,
        /// The namespace owner's file, or - for standard input
        #[arg(long, value_name = "PATH")]
        owner: PathBuf,
        /// What it may do
        #[arg(long)]
        role: RoleName,
        /// When its sessions end, such as 90d or 12h. The default is never
        #[arg(long, value_name = "DURATION", value_parser = times::lifetime)]
        expires_in: Option<Duration>,
        /// What `credentials` calls it. The default is the file's name
        #[arg(long)]
        label: Option<String>,
    },
    /// List the credentials that were issued beside this copy of the owner's file. Needs no network
    Credentials {
        /// The namespace owner's file, or - for standard input
        #[arg(long, value_name = "PATH")]
        owner: PathBuf,
    },
    /// Shut a credential out for good, so that it can plant no write. What it wrote stays
    Revoke {
        /// The public key that `issue` printed, or the credential's file
        #[arg(required_unless_present = "expired")]
        credential: Option<String>,
        /// Revoke every credential that `credentials` lists as expired
        #[arg(long, conflicts_with = "credential")]
        expired: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Move every key to a new data key, while clients keep running. Run it again to resume
    Rotate {
        /// The credentials that get the new key, as public keys or files. All others lose access
        #[arg(long, value_name = "CREDENTIAL", num_args = 1..)]
        keep: Vec<String>,
        /// The same as `reopen`
        #[arg(long, hide = true)]
        disks_restored: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Open the namespace again after a restore or a salvage, and repeat the revocations that this may have undone
    Reopen {
        /// Let in only these credentials, and rotate the data key. The default is those that the rotation record lets in
        #[arg(long, value_name = "CREDENTIAL", num_args = 1..)]
        keep: Vec<String>,
        /// Do without a rotation record. This affirms that no rotation has left a credential out since the disks were
        /// copied, and that this copy of the owner's file has made every revocation since then
        #[arg(long, conflicts_with = "keep")]
        keep_all: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Give the current data key to credentials that the last rotation did not keep
    Share {
        /// Public keys or credential files
        #[arg(value_name = "CREDENTIAL", required = true)]
        with: Vec<String>,
        #[command(flatten)]
        target: Target,
    },
    #[command(flatten)]
    Operator(quotas::Command),
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum RoleName {
    Reader,
    Writer,
}

impl Command {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        match self {
            Self::Create { owner: path, home } => {
                let owner = Owner::create(&home.newest_map()?.cluster, &home.read_key()?)?;
                owner.save(&path)?;
                let namespace = owner.namespace().to_string();
                // The operator's key may be on a medium that can't be written.
                if let Err(error) = record_namespace(&home.recoveries_file(), owner.namespace()) {
                    note(format_args!(
                        "can't record the namespace ({error}), so name it to any `cluster restore` \
                         from copies that are older"
                    ));
                }
                report_secret((&path, global.json), json!({ "namespace": namespace }), namespace)?;
            }
            Self::Issue { credential, owner, role, expires_in, label } => {
                let role = match role {
                    RoleName::Reader => Role::Reader,
                    RoleName::Writer => Role::Writer,
                };
                let from_now =
                    |life| SystemTime::now().checked_add(life).context("--expires-in is too long");
                let (issuer, owner) = issued::load_owner(&owner)?;
                let access = issuer.issue(role, expires_in.map(from_now).transpose()?);
                access.save(&credential)?;
                let name = credential.file_name().unwrap_or_default().to_string_lossy();
                let label = label.as_deref().unwrap_or(&name);
                // The owner's file may be on a medium that can't be written.
                if let Err(error) = issued::record_grant(&owner, &access, label) {
                    note(format_args!(
                        "can't list the credential ({error:#}), so revoking it will take its file, \
                         or its key and --unlisted"
                    ));
                }
                let key = access.key.public().to_string();
                report_secret((&credential, global.json), json!({ "key": key }), key)?;
                let recorded = Records::of(&owner, &issuer).last_charter();
                if recorded.is_some_and(|it| it.members_only_from.is_some()) {
                    note("the data key has been rotated, so run `quorate namespace share` next");
                }
            }
            Self::Credentials { owner } => issued::show(&owner, global.json)?,
            Self::Rotate { keep, disks_restored: false, target } => {
                rotate::rotate(&target, &keep, global)?
            }
            Self::Rotate { keep, target, .. } => rotate::reopen(&target, &keep, false, global)?,
            Self::Reopen { keep, keep_all, target } => {
                rotate::reopen(&target, &keep, keep_all, global)?
            }
            Self::Operator(command) => return command.run(global),
            Self::Share { with, target } => rotate::share(&target, &with, global)?,
            Self::Revoke { credential, expired: _, target } => {
                rotate::revoke(&target, credential, global)?
            }
        }
        Ok(Exit::Success)
    }
}
