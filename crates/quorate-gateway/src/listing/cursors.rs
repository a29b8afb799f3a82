//! The cursors of `SCAN`.
//!
//! A scan's position does not fit the 64 bits that libraries expect, so a cursor is a random number for
//! which the gateway keeps one. The scan itself is kept too for a while, which saves opening its sessions again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use quorate_client::{Scan, ScanPosition};
use tokio_util::task::AbortOnDropHandle;

use crate::clients::Current;

const MOST_CURSORS: usize = 2048;
const MOST_IDLE_SCANS: usize = 4;
const IDLE_FOR: Duration = Duration::from_secs(30);
/// JavaScript and Lua may hold a cursor in a double.
const CURSOR_LIMIT: u64 = 1 << 53;

#[derive(Default)]
pub(super) struct Cursors(Mutex<State>);

/// Both are oldest first.
#[derive(Default)]
struct State {
    cursors: VecDeque<Cursor>,
    idle: VecDeque<Idle>,
}

struct Cursor {
    number: u64,
    /// The one whose page gave it. That stays good until this is used, in case its reply was lost.
    previous: u64,
    position: ScanPosition,
}

struct Idle {
    cursor: u64,
    scan: Scan,
    _timer: AbortOnDropHandle<()>,
}

impl Cursors {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("never poisoned")
    }

    /// The position of a cursor that it knows, and a scan that stands there if it has one.
    pub(super) fn resume(&self, number: u64) -> Option<(ScanPosition, Option<Scan>)> {
        if number == 0 {
            return Some((ScanPosition::default(), None));
        }
        let State { cursors, idle } = &mut *self.state();
        let cursor = cursors.iter().rfind(|cursor| cursor.number == number)?;
        let (position, previous) = (cursor.position.clone(), cursor.previous);
        cursors.retain(|cursor| cursor.number != previous);
        let place = idle.iter().position(|idle| idle.cursor == number);
        Some((position, place.and_then(|place| idle.remove(place)).map(|idle| idle.scan)))
    }

    /// Returns a new cursor for a scan that has given the page of `previous`. The scan is dropped once its
    /// `clients` have been replaced.
    pub(super) fn suspend(
        self: &Arc<Self>,
        scan: Scan,
        previous: u64,
        mut clients: Current,
    ) -> u64 {
        let (number, own) = (rand::random_range(1..CURSOR_LIMIT), self.clone());
        let timer = tokio::spawn(async move {
            _ = tokio::time::timeout(IDLE_FOR, clients.changed()).await;
            own.state().idle.retain(|idle| idle.cursor != number);
        });
        let State { cursors, idle } = &mut *self.state();
        cursors.push_back(Cursor { number, previous, position: scan.position() });
        idle.push_back(Idle { cursor: number, scan, _timer: AbortOnDropHandle::new(timer) });
        cursors.drain(..cursors.len().saturating_sub(MOST_CURSORS));
        idle.drain(..idle.len().saturating_sub(MOST_IDLE_SCANS));
        number
    }
}
