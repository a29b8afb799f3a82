//! Lies to peers that follow the change feed or merge, and to clients that list it.

use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::wire::{Page, Reply};
use rand::RngExt;

use super::catalog::{Attack, Lie};
use super::scene::{Question, Scene};

fn rewrite_page(honest: &Reply, rewrite: impl FnOnce(&mut Page)) -> Option<Lie> {
    let Reply::Page { request, page } = honest else { return None };
    let mut page = page.clone();
    rewrite(&mut page);
    Some(Lie::Instead(Reply::Page { request: *request, page }))
}

fn rewrite_list(honest: &Reply, rewrite: impl FnOnce(&mut Vec<Id>, &mut bool)) -> Option<Lie> {
    let mut lie = matches!(honest, Reply::Listed { .. }).then(|| honest.clone())?;
    if let Reply::Listed { ids, more, .. } = &mut lie {
        rewrite(ids, more);
    }
    Some(Lie::Instead(lie))
}

/// Says that there is always more of its feed.
pub struct Endless;

impl Attack for Endless {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        rewrite_page(honest, |page| page.remaining = page.remaining.max(1 << 40)).or_else(|| {
            rewrite_list(honest, |ids, more| {
                ids.extend((0..64).map(|_| Id(scene.props.rng.random())));
                *more = true;
            })
        })
    }
}

/// Lists real keys under false fingerprints, and keys that do not exist.
pub struct FalseEntries;

impl Attack for FalseEntries {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let rng = &mut scene.props.rng;
        let Question::Pull { brief } = scene.question else {
            return rewrite_list(honest, |ids, _| {
                *ids = (0..ids.len().max(64)).map(|_| Id(rng.random())).collect();
            });
        };
        rewrite_page(honest, |page| {
            let namespace = page.keys.first().map_or(Namespace([0; 8]), |key| key.namespace);
            let invented = 64usize.saturating_sub(page.fingerprints.len());
            let length = page.fingerprints.len() + invented;
            page.fingerprints = (0..length).map(|_| Fingerprint(rng.random())).collect();
            if !brief {
                page.keys.extend((0..invented).map(|_| Key { namespace, id: Id(rng.random()) }));
            }
        })
    }
}

/// Lists no record and no fact.
pub struct Omitting;

impl Attack for Omitting {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        if let Reply::Facts { request, .. } = *honest {
            return Some(Lie::Instead(Reply::Facts { request, facts: Vec::new(), more: false }));
        }
        if let Reply::Superseded { request, .. } = *honest {
            let (proposals, gaps) = (Vec::new(), Some(Vec::new()));
            return Some(Lie::Instead(Reply::Superseded { request, proposals, gaps }));
        }
        rewrite_page(honest, |page| {
            page.fingerprints.clear();
            page.keys.clear();
            page.remaining = 0;
        })
        .or_else(|| rewrite_list(honest, |ids, more| (*ids, *more) = (Vec::new(), false)))
    }
}

/// Sends its feed, and the records in it, late.
pub struct Slow;

impl Attack for Slow {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        matches!(honest, Reply::Page { .. } | Reply::Fetched { .. } | Reply::Listed { .. })
            .then_some(Lie::Delay)
    }
}

/// Lists its records, and never hands them over.
pub struct StonewallFetches;

impl Attack for StonewallFetches {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        matches!(honest, Reply::Fetched { .. }).then_some(Lie::Withhold)
    }
}

/// Hands over its records under higher versions than their writers signed.
pub struct ForgedFetches;

impl Attack for ForgedFetches {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Reply::Fetched { request, records, covered } = honest else { return None };
        let mut records = records.clone();
        records.iter_mut().for_each(|record| record.version.counter |= 1 << 62);
        Some(Lie::Instead(Reply::Fetched { request: *request, records, covered: *covered }))
    }
}

/// Ignores a peer that fences, or asks for what only a merge needs.
pub struct StonewallMerges;

impl Attack for StonewallMerges {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        matches!(scene.question, Question::Merge).then_some(Lie::Withhold)
    }
}
