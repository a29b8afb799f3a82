//! `audit`: challenges replicas with their own votes, and writes a proof against any that lied.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use borsh::BorshSerialize;
use quorate_client::admin::{Admin, Problem};
use quorate_client::{Certificate, ClientConfig, read_certificate_log};
use quorate_protocol::audit::records::weigh_logged;
use quorate_protocol::audit::{Challenge, Finding, MAX_CHALLENGES, Testimony, weigh};
use quorate_protocol::certificate::{RecordCertificate, Vote};
use quorate_protocol::crypto::{Signed, encode};
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::record::Key;
use serde::Serialize;

use crate::certificate::{PROOF, Proof, map_in_history};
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
    dropped: usize,
    perjured: usize,
    excused: usize,
    invalid: usize,
    unanswered: usize,
    problem: Option<String>,
    proof: Option<PathBuf>,
}

/// A logged certificate, of this release or an earlier one.
#[derive(Clone, Copy, BorshSerialize)]
enum Logged<'a> {
    Write(&'a Certificate),
    Record(&'a RecordCertificate),
}

/// A valid certificate, and what its voters have testified.
struct Case<'a> {
    certificate: Logged<'a>,
    map: &'a Map,
    key: Key,
    votes: BTreeMap<NodeId, &'a Vote>,
    testimonies: Vec<Signed<Testimony>>,
}

impl<'a> Case<'a> {
    /// Returns `None` for a damaged certificate, which must not make its voters look bad.
    fn new(certificate: Logged<'a>, maps: &'a BTreeMap<Epoch, Map>) -> Option<Self> {
        let by_node = |vote: &'a Vote| (vote.node, vote);
        let (map, key, votes) = match certificate {
            Logged::Write(it) => {
                let map = maps.get(&it.epoch).filter(|map| it.verify(map).is_ok())?;
                (map, it.key, it.all_votes().map(by_node).collect())
            }
            Logged::Record(it) => {
                let map = maps.get(&it.epoch).filter(|map| it.verify(map).is_ok())?;
                (map, it.key, it.votes.iter().map(by_node).collect())
            }
        };
        Some(Self { certificate, map, key, votes, testimonies: Vec::new() })
    }

    fn weigh(&self, testimony: &Signed<Testimony>) -> Finding {
        match self.certificate {
            Logged::Write(it) => weigh(self.map, it, testimony, &self.testimonies),
            Logged::Record(it) => weigh_logged(self.map, it, testimony),
        }
    }
}

impl Args {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        let config = ClientConfig::load(global.config()?)?;
        let path = self.log.as_ref().or(config.certificate_log.as_ref());
        let logged = read_certificate_log(
            path.context("give --log PATH, or set certificate_log in the configuration")?,
        )?;
        quorate_files::create_dir(&self.proofs, 0o777)
            .with_context(|| format!("can't create {:?}", self.proofs))?;
        let (trusted, access) = (config.newest_map()?, config.access()?);
        let known = logged.maps.into_iter().filter_map(|map| map_in_history(map, &trusted).ok());
        let maps: BTreeMap<Epoch, Map> = known.map(|map| (map.epoch(), map)).collect();

        let namespace = access.credential.holder().namespace;
        let (mut cases, mut skipped, mut seen) = (Vec::new(), logged.unreadable, HashSet::new());
        let records = logged.record_certificates.iter().map(Logged::Record);
        let all = records.chain(logged.certificates.iter().map(Logged::Write));
        for certificate in all.filter(|each| seen.insert(encode(each))) {
            match Case::new(certificate, &maps).filter(|case| case.key.namespace == namespace) {
                Some(case) => cases.push(case),
                None => skipped += 1,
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
        let voters = BTreeSet::from_iter(cases.iter().flat_map(|case| case.votes.keys().copied()));
        let examine = |node| (node, examine(&mut admin, timeout, node, &mut cases));
        let mut tallies = BTreeMap::from_iter(voters.into_iter().map(examine));
        cases.iter().try_for_each(|case| self.judge(case, &mut tallies))?;
        let tallies = Vec::from_iter(tallies.into_values());
        if global.json { say(serde_json::to_string(&tallies)?) } else { say(render(&tallies)) }?;
        if tallies.iter().any(|tally| tally.proof.is_some()) {
            return Ok(Exit::No);
        }
        let has_answered = |it: &Tally| it.kept + it.dropped + it.excused + it.invalid > 0;
        if !tallies.is_empty() && !tallies.iter().any(has_answered) {
            note("error: nothing was audited, since no server answered");
            return Ok(Exit::Unavailable);
        }
        Ok(Exit::Success)
    }

    /// Counts a case's findings, and writes the first proof against each server.
    fn judge(&self, case: &Case, tallies: &mut BTreeMap<NodeId, Tally>) -> anyhow::Result<()> {
        for testimony in &case.testimonies {
            let (node, finding) = (testimony.body.node, case.weigh(testimony));
            let tally = tallies.entry(node).or_default();
            *match finding {
                Finding::Kept => &mut tally.kept,
                Finding::Dropped => &mut tally.dropped,
                Finding::Excused => &mut tally.excused,
                Finding::Perjured => &mut tally.perjured,
                Finding::Invalid => &mut tally.invalid,
            } += 1;
            if let (Finding::Perjured, None, Logged::Write(certificate)) =
                (finding, &tally.proof, case.certificate)
            {
                let path = self.proofs.join(format!("server-{}-{}.proof", node.0, case.key.id));
                let (map, witnesses) = (case.map.signed().clone(), case.testimonies.clone());
                let proof: Proof = (certificate.clone(), map, testimony.clone(), witnesses);
                quorate_files::write_public(&path, PROOF, &proof)?;
                tally.proof = Some(path);
            }
        }
        Ok(())
    }
}

/// Challenges one server with each of its votes, and adds its testimonies to the cases.
fn examine(admin: &mut Admin, timeout: Duration, node: NodeId, cases: &mut [Case]) -> Tally {
    let mut cases = Vec::from_iter(cases.iter_mut().filter(|case| case.votes.contains_key(&node)));
    let server = cases.first().map(|case| case.map.nodes[&node].name.clone()).unwrap_or_default();
    let mut tally = Tally { server, unanswered: cases.len(), ..Tally::default() };
    for cases in cases.chunks_mut(MAX_CHALLENGES) {
        let challenges = cases.iter().map(|it| Challenge::new(&it.key, it.votes[&node])).collect();
        let testimonies = match admin.audit(node, challenges, timeout) {
            Ok(testimonies) => testimonies,
            Err(problem) => {
                tally.problem = Some(problem.to_string());
                if matches!(problem, Problem::Refused(_)) { continue } else { break }
            }
        };
        for (case, testimony) in cases.iter_mut().zip(testimonies) {
            let Some(testimony) = testimony else { continue };
            tally.unanswered -= 1;
            // A liar could otherwise hide behind an honest server's testimony.
            match testimony.body.node == node {
                true => case.testimonies.push(testimony),
                false => tally.invalid += 1,
            }
        }
    }
    tally
}

fn render(tallies: &[Tally]) -> String {
    let heading =
        ["SERVER", "KEPT", "DROPPED", "PERJURED", "EXCUSED", "INVALID", "UNANSWERED", "NOTES"];
    let row = |tally: &Tally| {
        let counts = [
            tally.kept,
            tally.dropped,
            tally.perjured,
            tally.excused,
            tally.invalid,
            tally.unanswered,
        ];
        let proof = tally.proof.as_ref().map(|path| format!("LIED: see {}", path.display()));
        let mut row = vec![tally.server.clone()];
        row.extend(counts.map(|count| count.to_string()));
        row.push(proof.or(tally.problem.clone()).unwrap_or_default());
        row
    };
    let rows = std::iter::once(heading.map(String::from).to_vec()).chain(tallies.iter().map(row));
    table(&rows.collect::<Vec<_>>())
}
