//! Lies to peers that follow a replica or merge from it, and to clients that list its keys.

use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::pass::{self, Body, Entries, Page, Receipt};
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::wire::{Reply, Request};
use rand::RngExt;

use super::catalog::{Attack, Diversion, Lie};
use super::reads::absent;
use super::scene::{Question, Scene};
use super::tops::Poses;

fn body_of(reply: &Reply) -> Option<&Body> {
    if let Reply::Pass { message, .. } = reply { Some(&message.body) } else { None }
}

fn rewrite_body(honest: &Reply, rewrite: impl FnOnce(&mut Body)) -> Option<Lie> {
    let Reply::Pass { request, message } = honest else { return None };
    let mut message = message.clone();
    rewrite(&mut message.body);
    Some(Lie::instead(Reply::Pass { request: *request, message }))
}

fn rewrite_page(honest: &Reply, rewrite: impl FnOnce(&mut Page)) -> Option<Lie> {
    rewrite_body(honest, |body| {
        if let Body::Page(page) = body {
            rewrite(page);
        }
    })
}

fn rewrite_list(honest: &Reply, rewrite: impl FnOnce(&mut Vec<Id>, &mut bool)) -> Option<Lie> {
    let mut lie = matches!(honest, Reply::Listed { .. }).then(|| honest.clone())?;
    if let Reply::Listed { ids, more, .. } = &mut lie {
        rewrite(ids, more);
    }
    Some(Lie::instead(lie))
}

/// Never ends a listing, and says that it always has more news.
pub struct Endless;

impl Attack for Endless {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        rewrite_page(honest, |page| (page.ends_listing, page.has_more) = (false, true)).or_else(
            || {
                rewrite_list(honest, |ids, more| {
                    ids.extend((0..64).map(|_| Id(scene.props.rng.random())));
                    *more = true;
                })
            },
        )
    }
}

/// Lists real keys under false fingerprints, keys that do not exist, and receipts that name no batch.
pub struct FalseEntries;

impl Attack for FalseEntries {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let rng = &mut scene.props.rng;
        let Question::Pass(asked) = scene.question else {
            return rewrite_list(honest, |ids, _| {
                *ids = (0..ids.len().max(64)).map(|_| Id(rng.random())).collect();
            });
        };
        let ceiling = &scene.props.memory.ceiling.as_ref()?.body;
        let (namespace, bound) = (ceiling.namespace, ceiling.ballot().previous());
        rewrite_page(honest, |page| {
            let invented = || Receipt { namespace, root: Digest(rng.random()), accepted: None };
            page.receipts.resize_with(page.receipts.len().max(16), invented);
            if matches!(**asked, pass::Request::Pull { entries: 1.., .. }) {
                let tops = (0..64).map(|_| (Id(rng.random()), Fingerprint::ABSENT)).collect();
                page.entries.push(Entries { namespace, bound, tops });
            }
            let tops = page.entries.iter_mut().flat_map(|entries| &mut entries.tops);
            tops.for_each(|top| top.1 = Fingerprint(rng.random()));
        })
    }
}

/// Gives no receipt, and lists no key and no fact.
pub struct Omitting;

impl Attack for Omitting {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        if let Reply::Facts { request, latest, .. } = *honest {
            return Some(Lie::instead(Reply::Facts {
                request,
                facts: Vec::new(),
                more: false,
                latest,
            }));
        }
        rewrite_page(honest, |page| (page.receipts, page.entries) = Default::default())
            .or_else(|| rewrite_list(honest, |ids, more| (*ids, *more) = (Vec::new(), false)))
    }
}

/// Votes and serves its clients truly, but shows its peers no receipt, no top and no batch.
pub struct Hiding;

impl Attack for Hiding {
    fn divert(&self, scene: &mut Scene, asked: &Request) -> Option<Diversion> {
        Poses(absent, None).divert(scene, asked)
    }

    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        match body_of(honest)? {
            Body::Page(_) => Omitting.tamper(scene, honest),
            Body::Batches(all) => {
                rewrite_body(honest, |it| *it = Body::Batches(vec![None; all.len()]))
            }
            _ => Poses(absent, None).tamper(scene, honest),
        }
    }
}

/// Answers passes and listings late.
pub struct Slow;

impl Attack for Slow {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        matches!(honest, Reply::Pass { .. } | Reply::Listed { .. }).then_some(Lie::Delay)
    }
}

/// Lists its writes, and never hands them over.
pub struct StonewallFetches;

impl Attack for StonewallFetches {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        matches!(body_of(honest)?, Body::Writes(_) | Body::Batches(_)).then_some(Lie::Shelve)
    }
}

/// Hands over its writes under higher ballots than their writers signed.
pub struct ForgedFetches;

impl Attack for ForgedFetches {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        rewrite_body(honest, |body| {
            let writes: Vec<_> = match body {
                Body::Writes(all) => all.iter_mut().flatten().map(|it| &mut it.write).collect(),
                Body::Batches(all) => {
                    let writes = all.iter_mut().flatten().flat_map(|(_, batch)| &mut batch.writes);
                    writes.map(|(_, write)| write).collect()
                }
                _ => Vec::new(),
            };
            writes.into_iter().for_each(|write| write.header.ballot.counter |= 1 << 62);
        })
    }
}

/// Ignores a peer that fences or merges.
pub struct StonewallMerges;

impl Attack for StonewallMerges {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        (scene.is_merging || matches!(scene.question, Question::Fence)).then_some(Lie::Withhold)
    }
}
