//! Packets as a trace shows them.

use std::fmt;

use quorate_protocol::incarnation::Standing;
use quorate_protocol::record::Version;
use quorate_protocol::wire::{Answer, Reply, Request};

use super::network::Packet;
use super::values::{exposed, lineage};

/// Shows a packet on one line, without its signatures and maps.
pub struct Brief<'a>(pub &'a Packet);

fn value(version: &Version, ciphertext: &[u8]) -> String {
    let Version { counter, step, .. } = version;
    format!("{:?}@{counter}.{step}", lineage(exposed(ciphertext)))
}

fn answer(answer: &Answer) -> String {
    match answer {
        Answer::Value { version, ciphertext } => value(version, ciphertext),
        Answer::Record(record) => value(&record.version, &record.ciphertext) + " signed",
        other => format!("{other:?}"),
    }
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
                batch.items.iter().try_for_each(|item| {
                    let ballot = item.bid.map(|bid| bid.ballot.time);
                    write!(
                        f,
                        " {:?}={} {ballot:?}",
                        item.id,
                        value(&item.version, &item.ciphertext)
                    )
                })
            }
            Packet::Request(Request::WriteBack { request, record }) => {
                write!(f, "WriteBack {request} {}", value(&record.version, &record.ciphertext))
            }
            Packet::Reply(Reply::Standing(shown)) => write!(f, "Standing {}", standing(shown)),
            Packet::Reply(Reply::Writer(_)) => f.write_str("Writer"),
            Packet::Reply(Reply::Holds { request, answer: held }) => {
                write!(f, "Holds {request} {}", answer(held))
            }
            Packet::Reply(Reply::Written { request, outbid, .. }) => {
                write!(f, "Written {request} outbid {outbid:?}")
            }
            Packet::Reply(Reply::Promised {
                request,
                answer: held,
                proposals,
                forgotten,
                accepted,
            }) => {
                write!(f, "Promised {request} {} forgotten {forgotten}", answer(held))?;
                write!(f, " accepted {:?}", accepted.map(|bid| bid.ballot.time))?;
                proposals.iter().try_for_each(|p| {
                    write!(f, " {} at {}", value(&p.version, &p.ciphertext), p.bid.ballot.time)
                })
            }
            Packet::Reply(Reply::Abandoned(proposals)) => {
                f.write_str("Abandoned")?;
                proposals.iter().try_for_each(|p| {
                    write!(f, " {:?}={}", p.key.id, value(&p.version, &p.ciphertext))
                })
            }
            Packet::Reply(Reply::Facts { request, facts, more }) => {
                let topics: Vec<_> = facts.iter().map(|fact| fact.topic()).collect();
                write!(f, "Facts {request} {topics:?} more {more}")
            }
            Packet::Reply(Reply::Fetched { request, records, covered }) => {
                write!(f, "Fetched {request} covered {covered}")?;
                records.iter().try_for_each(|r| write!(f, " {}", value(&r.version, &r.ciphertext)))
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
