//! `audit`: challenges replicas with their own votes, and writes a proof against any that lied.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate_client::admin::{Admin, Problem};
use quorate_client::keys::Access;
use quorate_client::{Certificate, ClientConfig, read_certificate_log};
use quorate_protocol::audit::{Challenge, Finding, MAX_CHALLENGES, weigh};
use quorate_protocol::crypto::encode;
use quorate_protocol::map::{Epoch, Map, NodeId};
use serde::Serialize;

use crate::certificate::{PROOF, map_in_history};
use crate::cli::Global;
use crate::exit::Exit;
use crate::output::{count, note, say, table};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A certificate log. The default is certificate_log in --config
    #[arg(long, value_name = "PATH")]
    log: Option<PathBuf>,
    /// Where to write a proof against each server that lied
    #[arg(long, value_name = "DIR", default_value = ".")]
    proofs: PathBuf,
}

/// How one server answered.
#[derive(Debug, Default, Serialize)]
struct Tally {
    server: String,
    kept: usize,
    perjured: usize,
    excused: usize,
    invalid: usize,
    unanswered: usize,
    problem: Option<String>,
    proof: Option<PathBuf>,
}

type Case<'a> = (Challenge, &'a Certificate, &'a Map);

impl Args {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        let config = ClientConfig::load(global.config()?)?;
        let path = self.log.as_ref().or(config.certificate_log.as_ref());
        let logged = read_certificate_log(
            path.context("give --log PATH, or set certificate_log in the configuration")?,
        )?;
        quorate_files::create_dir(&self.proofs, 0o777)
            .with_context(|| format!("can't create {:?}", self.proofs))?;
        let (trusted, access) = (config.newest_map()?, Access::load(&config.credential_file)?);
        let known = logged.maps.into_iter().filter_map(|map| map_in_history(map, &trusted).ok());
        let maps: BTreeMap<Epoch, Map> = known.map(|map| (map.epoch(), map)).collect();

        let namespace = access.credential.holder().namespace;
        let (mut cases, mut skipped) = (BTreeMap::<NodeId, Vec<Case>>::new(), logged.unreadable);
        let mut seen = HashSet::new();
        for certificate in logged.certificates.iter().filter(|&each| seen.insert(encode(each))) {
            // A damaged certificate must not make its voters look bad.
            let is_usable = |map: &&Map| {
                certificate.key.namespace == namespace && certificate.verify(map).is_ok()
            };
            let Some(map) = maps.get(&certificate.epoch).filter(is_usable) else {
                skipped += 1;
                continue;
            };
            for vote in certificate.votes.iter() {
                let case = (Challenge::new(certificate, vote), certificate, map);
                cases.entry(vote.node).or_default().push(case);
            }
        }
        ensure!(
            skipped == 0 || !cases.is_empty(),
            "nothing was audited: the log is damaged, or of another namespace or cluster"
        );
        if skipped > 0 {
            note(format_args!(
                "skipped {}: damaged, or of another namespace or cluster",
                count(skipped, "line")
            ));
        }

        let (mut admin, timeout) = (Admin::as_client(trusted, &access)?, config.options().timeout);
        let examine =
            |(node, cases): (NodeId, Vec<Case>)| self.examine(&mut admin, timeout, node, &cases);
        let tallies = cases.into_iter().map(examine).collect::<anyhow::Result<Vec<Tally>>>()?;
        if global.json { say(serde_json::to_string(&tallies)?) } else { say(render(&tallies)) }?;
        if tallies.iter().any(|tally| tally.proof.is_some()) {
            return Ok(Exit::No);
        }
        let has_answered = |tally: &Tally| tally.kept + tally.excused + tally.invalid > 0;
        if !tallies.is_empty() && !tallies.iter().any(has_answered) {
            note("error: nothing was audited, since no server answered");
            return Ok(Exit::Unavailable);
        }
        Ok(Exit::Success)
    }

    fn examine(
        &self,
        admin: &mut Admin,
        timeout: Duration,
        node: NodeId,
        cases: &[Case],
    ) -> anyhow::Result<Tally> {
        let server =
            cases.first().map(|(_, _, map)| map.nodes[&node].name.clone()).unwrap_or_default();
        let mut tally = Tally { server, unanswered: cases.len(), ..Tally::default() };
        for cases in cases.chunks(MAX_CHALLENGES) {
            let challenges = cases.iter().map(|(challenge, ..)| *challenge).collect();
            let testimonies = match admin.audit(node, challenges, timeout) {
                Ok(testimonies) => testimonies,
                Err(problem) => {
                    tally.problem = Some(problem.to_string());
                    if matches!(problem, Problem::Refused(_)) { continue } else { break }
                }
            };
            for (&(_, certificate, map), testimony) in cases.iter().zip(testimonies) {
                let Some(testimony) = testimony else { continue };
                // A liar could otherwise hide behind an honest server's testimony.
                let is_own = testimony.body.node == node;
                let finding =
                    if is_own { weigh(map, certificate, &testimony) } else { Finding::Invalid };
                tally.unanswered -= 1;
                *match finding {
                    Finding::Kept => &mut tally.kept,
                    Finding::Excused => &mut tally.excused,
                    Finding::Perjured => &mut tally.perjured,
                    Finding::Invalid => &mut tally.invalid,
                } += 1;
                if finding == Finding::Perjured && tally.proof.is_none() {
                    let path =
                        self.proofs.join(format!("server-{}-{}.proof", node.0, certificate.key.id));
                    quorate_files::write_public(
                        &path,
                        PROOF,
                        &(certificate, map.signed(), &testimony),
                    )?;
                    tally.proof = Some(path);
                }
            }
        }
        Ok(tally)
    }
}

fn render(tallies: &[Tally]) -> String {
    let heading = ["SERVER", "KEPT", "PERJURED", "EXCUSED", "INVALID", "UNANSWERED", "NOTES"];
    let row = |tally: &Tally| {
        let counts = [tally.kept, tally.perjured, tally.excused, tally.invalid, tally.unanswered];
        let proof = tally.proof.as_ref().map(|path| format!("LIED: see {}", path.display()));
        let mut row = vec![tally.server.clone()];
        row.extend(counts.map(|count| count.to_string()));
        row.push(proof.or(tally.problem.clone()).unwrap_or_default());
        row
    };
    let rows = std::iter::once(heading.map(String::from).to_vec()).chain(tallies.iter().map(row));
    table(&rows.collect::<Vec<_>>())
}
