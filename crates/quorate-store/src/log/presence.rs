//! Notices files that are deleted, moved or replaced while the store is open.
//!
//! An open file goes on serving reads and taking commits, but no later open would find it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::Log;
use super::segment::Segment;
use crate::background::Background;
use crate::directory::Directory;

const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// It looks for this many files each time that it wakes.
const FILES_AT_ONCE: usize = 64;
const BETWEEN_FILES: Duration = Duration::from_millis(FILES_AT_ONCE as u64);

/// Fails if a later open could not find what has been appended to the `active` segment, or if any file
/// is known to be missing.
pub fn check(directory: &Directory, active: &Segment) -> io::Result<()> {
    directory.look_for_format_file();
    if is_lost(directory, active) {
        directory.report_missing(active.name.to_string());
    }
    match directory.missing_file() {
        Some(name) => Err(io::Error::other(format!("the store's file {name} has been deleted"))),
        None => Ok(()),
    }
}

fn is_lost(directory: &Directory, segment: &Segment) -> bool {
    directory.files.has_lost(&segment.link)
}

/// Starts the thread that looks for every file, over and over.
pub(super) fn spawn(log: Arc<Log>) -> io::Result<Background> {
    Background::spawn("store-presence", move |pacer| {
        let (state, directory) = (&*log.state, &*log.state.directory);
        loop {
            pacer.sleep(BETWEEN_ROUNDS)?;
            directory.look_for_format_file();
            // The store removes a file of its own only after the log has stopped naming it.
            log.take_turn(|_| {
                let bitmap = state.marks.lock().bitmap.map(|saved| saved.file_name());
                if let Some(name) = bitmap.filter(|name| directory.files.lacks(name)) {
                    directory.report_missing(name.into());
                }
            });
            let segments = Vec::from_iter(state.segments.read().order.iter().map(Arc::downgrade));
            for (looked, segment) in segments.into_iter().enumerate() {
                if looked % FILES_AT_ONCE == FILES_AT_ONCE - 1 {
                    pacer.sleep(BETWEEN_FILES)?;
                }
                if let Some(lost) = segment.upgrade().filter(|it| is_lost(directory, it))
                    && state.segments.read().order.iter().any(|it| it.name == lost.name)
                {
                    directory.report_missing(lost.name.to_string());
                }
            }
        }
    })
}
