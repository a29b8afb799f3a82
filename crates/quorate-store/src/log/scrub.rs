//! Reads the log over and over, slowly, to find damage before a client does.

use std::io;
use std::sync::{Arc, Weak};

use quorate_protocol::storage::Damaged;

use super::segment::{self, Segment};
use super::state::State;
use super::summary;
use crate::background::{Background, Pacer, Stopped};

pub fn spawn(state: Arc<State>, rate: u64) -> io::Result<Background> {
    Background::spawn("store-scrub", move |pacer| {
        loop {
            pacer.rest_between_scrubs(rate)?;
            let segments = Vec::from_iter(state.segments.read().order.iter().map(Arc::downgrade));
            for segment in segments {
                if let Err(damage) = check(&segment, pacer, rate)? {
                    state.directory.report(&damage);
                    return Ok(());
                }
            }
        }
    })
}

/// It holds the segment only while it reads, since holding a retired one keeps its space in use.
fn check(
    segment: &Weak<Segment>,
    pacer: &Pacer,
    rate: u64,
) -> Result<Result<(), Damaged>, Stopped> {
    let pages = segment.upgrade().map(|segment| segment.pages());
    for page in pages.into_iter().flatten() {
        pacer.spend(summary::size(page.len()), rate)?;
        let mut entries = match segment.upgrade().map(|segment| segment.entries(page)) {
            Some(Ok(entries)) => entries,
            Some(Err(damage)) => return Ok(Err(damage)),
            None => break,
        };
        entries.retain(|entry| !entry.is_hole);
        for run in segment::runs(&entries) {
            let checked = segment.upgrade().map_or(Ok(0), |segment| {
                let span = segment.span(run, segment.length(), Vec::new())?;
                segment::blocks(run).try_for_each(|block| span.block(block[0].offset).map(drop))?;
                Ok(span.bytes.len() as u64)
            });
            match checked {
                Ok(bytes) => pacer.spend(bytes, rate)?,
                Err(damage) => return Ok(Err(damage)),
            }
        }
    }
    Ok(Ok(()))
}
