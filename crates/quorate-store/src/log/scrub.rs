//! Reads the log over and over, slowly, to find damage before a client does.

use std::io;
use std::sync::{Arc, Weak};

use quorate_protocol::formats::ballot::Form;
use quorate_protocol::storage::Damaged;

use super::bitmap::Bitmap;
use super::segment::{self, Segment};
use super::state::State;
use super::summary;
use crate::background::{Background, Pacer, Stopped};

pub fn spawn(state: Arc<State>, rate: u64) -> io::Result<Background> {
    Background::spawn("store-scrub", move |pacer| {
        loop {
            pacer.rest_between_scrubs(rate)?;
            let saved = state.marks.lock().bitmap;
            if let Some(saved) = saved {
                if !matches!(Bitmap::read(&state.directory, saved), Ok(Some(_))) {
                    *state.bad_bitmap.lock() = Some(saved);
                }
                pacer.spend(saved.length, rate)?;
            }
            let segments = Vec::from_iter(state.segments.read().order.iter().map(Arc::downgrade));
            for segment in segments {
                if let Err(damage) = check(&state, &segment, pacer, rate)? {
                    state.directory.report(&damage);
                    return Ok(());
                }
            }
        }
    })
}

/// It holds the segment only while it reads, since holding a retired one keeps its space in use.
fn check(
    state: &State,
    segment: &Weak<Segment>,
    pacer: &Pacer,
    rate: u64,
) -> Result<Result<(), Damaged>, Stopped> {
    let pages = segment.upgrade().map(|segment| segment.pages());
    let mut buffer = Vec::new();
    for page in pages.into_iter().flatten() {
        pacer.spend(summary::size(page.len(), Form::Record), rate)?;
        let entries = match segment.upgrade().map(|segment| segment.current(page)) {
            Some(Ok(entries)) => entries,
            Some(Err(damage)) => return Ok(Err(damage)),
            None => break,
        };
        for run in segment::runs(&entries) {
            let (first, last) = (run[0].1, run[run.len() - 1].1);
            let bytes = u64::from(last.offset - first.offset) + last.size.bytes();
            let read =
                |segment: Arc<_>| state.read_entries(&segment, run, &mut buffer, &mut |_, _| {});
            match segment.upgrade().map(read) {
                Some(Ok(())) => pacer.spend(bytes, rate)?,
                Some(Err(damage)) => return Ok(Err(damage)),
                None => break,
            }
        }
    }
    Ok(Ok(()))
}
