//! Packets as a trace shows them.

use std::fmt;

use quorate_member::stored_ledgers;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::messages::{Shown, Tell};
use quorate_protocol::formats::pass;
use quorate_protocol::formats::write::Write;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::writes::Change;
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::wire::{Reply, Request};

use super::disk::Store;
use super::network::Packet;
use super::values::{exposed, lineage};

/// Shows a packet on one line, without its signatures and maps.
pub struct Brief<'a>(pub &'a Packet);

fn value(Write { header, ciphertext }: &Write) -> String {
    format!("{:?}@{:?} after {:?}", lineage(exposed(ciphertext)), header.ballot, &*header.trail)
}

fn top(Shown { top, state, body, .. }: &Shown) -> String {
    format!("{top:?} {state:?}{}", if body.is_some() { " with its header" } else { "" })
}

/// Shows what a commit does to tops.
pub struct Changes<'a>(pub &'a Commit);

impl fmt::Display for Changes<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (namespace, update) in &self.0.updates {
            for (id, change) in &update.keys {
                write!(f, "{id:?} in {namespace:?} ")?;
                match change {
                    Change::Top(top, state) => {
                        write!(f, "= {:?} {state:?}, ", top.as_ref().map(|it| it.rank()))
                    }
                    Change::State(top, state) => write!(f, "{top:?} is {state:?}, "),
                }?;
            }
        }
        write!(f, "{} notes", self.0.notes.len())
    }
}

/// A line for each ledger that a disk has of these namespaces, with their tops.
pub fn ledgers(store: &Store, namespaces: &[Namespace]) -> String {
    let (image, all) = (store.image.borrow(), store.notes().and_then(stored_ledgers));
    let line = |(namespace, _, ledger): (Namespace, _, Ledger)| {
        let Ledger { condition, ceiling, watermark, endorsed, horizon, suspect_below, .. } = ledger;
        let own = image.contents.tops().filter(|(write, _)| write.key().namespace == namespace);
        let tops = Vec::from_iter(own.map(|(write, state)| (write.key().id, write.rank(), state)));
        let bounds = [ceiling, watermark, endorsed, horizon.ballot, suspect_below];
        format!(
            "\n    {namespace:?} {condition:?} ceiling, watermark, endorsed, horizon, suspect: {bounds:?} {tops:?}"
        )
    };
    all.into_iter().flatten().filter(|it| namespaces.contains(&it.0)).map(line).collect()
}

/// Its epoch, condition and incarnation numbers.
pub fn standing(standing: &Standing) -> String {
    let Standing { epoch, condition, adopting, incarnations, .. } = standing;
    let known =
        incarnations.iter().map(|known| format!(" {}={}", known.body.node, known.body.number));
    let adopting = if *adopting { " adopting" } else { "" };
    format!("epoch {epoch} {condition:?}{adopting}{}", known.collect::<String>())
}

impl fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Packet::Request(Request::Hello { epoch, .. }) => write!(f, "Hello, epoch {epoch}"),
            Packet::Request(Request::Map(map)) | Packet::Reply(Reply::Map(map)) => {
                write!(f, "Map of epoch {}", map.body.epoch())
            }
            Packet::Request(Request::Write { request, batch }) => {
                write!(f, "Write {request}")?;
                batch.writes.iter().try_for_each(|(id, it)| write!(f, " {id:?}={}", value(it)))
            }
            Packet::Request(Request::Learn(fact)) => write!(f, "Learn {:?}", fact.topic()),
            Packet::Request(Request::Era(it)) | Packet::Reply(Reply::Era(it)) => {
                write!(f, "Era {:?}", Fact::from(it.clone()).topic())
            }
            Packet::Request(Request::Ceiling(it)) | Packet::Reply(Reply::Ceiling(it)) => {
                write!(f, "Ceiling {:?}", it.body.ballot())
            }
            Packet::Request(Request::Votes(votes)) => write!(f, "Votes {:?}", votes.root),
            Packet::Request(Request::Pass { request, slot, message })
                if matches!(**message, pass::Request::Open(_)) =>
            {
                write!(f, "Pass {request} opens at slot {slot}")
            }
            Packet::Reply(Reply::Standing(shown)) => write!(f, "Standing {}", standing(shown)),
            Packet::Reply(Reply::Writer(_)) => f.write_str("Writer"),
            Packet::Reply(Reply::Bounds(all)) => {
                all.iter().try_for_each(|it| write!(f, "{:?} ", it.1))
            }
            Packet::Reply(Reply::Voted(vote)) => {
                write!(f, "Voted {:?} {:?}", vote.root, Vec::from_iter(vote.accepted.iter()))
            }
            Packet::Reply(Reply::Found { request, found }) => {
                let cells = Vec::from_iter(found.cells.iter().map(|(number, _)| number));
                write!(
                    f,
                    "Found {request} {:?} {:?} cells {cells:?}",
                    found.fingerprints, found.open
                )
            }
            Packet::Reply(Reply::Tell { id, tell, .. }) => match tell {
                Tell::Shown(round, shown) => write!(f, "Shown {id:?} {round:?} {}", top(shown)),
                Tell::Verdict { ballot, verdict, tail, shown } => {
                    let shown = shown.as_deref().map(top).unwrap_or_default();
                    write!(f, "{verdict:?} {id:?} {ballot:?} tail {tail:?} {shown}")
                }
                Tell::Certified(it) => write!(f, "Certified {id:?} {:?}", it.certificate.rank()),
                Tell::Headers(links) => write!(f, "Headers {id:?}: {}", links.len()),
            },
            Packet::Reply(Reply::Pass { request, message }) => {
                write!(f, "Pass {request} epoch {} ", message.epoch)?;
                match &message.body {
                    pass::Body::Writes(writes) => {
                        let each = writes.iter().map(|it| it.as_ref().map(|it| value(&it.write)));
                        write!(f, "Writes {:?}", Vec::from_iter(each))
                    }
                    pass::Body::Batches(all) => {
                        write!(f, "Batches: {}", all.iter().flatten().count())
                    }
                    body => write!(f, "{body:?}"),
                }?;
                message
                    .reports
                    .iter()
                    .try_for_each(|it| write!(f, " {:?} {:?}", it.namespace, it.stance))
            }
            Packet::Reply(Reply::Facts { request, facts, more, .. }) => {
                let topics: Vec<_> = facts.iter().map(|fact| fact.topic()).collect();
                write!(f, "Facts {request} {topics:?} more {more}")
            }
            Packet::Reply(Reply::Status { status, .. }) => {
                write!(f, "Status {} {:?}", standing(&status.standing), status.wait)
            }
            Packet::Request(request) => write!(f, "{request:?}"),
            Packet::Reply(reply) => write!(f, "{reply:?}"),
            other => write!(f, "{other:?}"),
        }
    }
}
