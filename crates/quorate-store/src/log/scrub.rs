//! Reads the log over and over, slowly, to find damage before a client does.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use quorate_protocol::storage::Damaged;

use super::segment::{self, Segment};
use super::state::State;
use super::summary;
use crate::background::{Background, Pacer, Stopped};

pub fn spawn(state: Arc<State>, rate: u64) -> io::Result<Background> {
    Background::spawn("store-scrub", move |pacer| {
        loop {
            pacer.rest_between_scrubs(rate)?;
            let (mut from, end) = (0, state.segments.read().order.len());
            for _ in 0..end {
                let Some(segment) = first_from(&state, from) else { break };
                from = segment.name.number + 1;
                for page in segment.pages() {
                    if let Err(damage) = check(&segment, page, pacer, rate)? {
                        state.directory.report(&damage);
                        return Ok(());
                    }
                }
            }
        }
    })
}

/// Segments are taken one at a time, since holding a removed one keeps its space in use.
fn first_from(state: &State, number: u64) -> Option<Arc<Segment>> {
    state.segments.read().order.iter().find(|segment| segment.name.number >= number).cloned()
}

fn check(
    segment: &Segment,
    page: Range<usize>,
    pacer: &Pacer,
    rate: u64,
) -> Result<Result<(), Damaged>, Stopped> {
    pacer.spend(summary::size(page.len()), rate)?;
    let mut entries = match segment.entries(page) {
        Ok(entries) => entries,
        Err(damage) => return Ok(Err(damage)),
    };
    entries.retain(|entry| !entry.is_hole());
    for run in segment::runs(&entries) {
        let checked = segment.span(run, segment.length(), Vec::new()).and_then(|span| {
            segment::blocks(run).try_for_each(|block| span.block(block[0].offset).map(drop))?;
            Ok(span.bytes.len() as u64)
        });
        match checked {
            Ok(bytes) => pacer.spend(bytes, rate)?,
            Err(damage) => return Ok(Err(damage)),
        }
    }
    Ok(Ok(()))
}
