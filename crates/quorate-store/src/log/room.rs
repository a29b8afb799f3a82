//! Disk space that the store holds back, so that it can get out of a full disk.
//!
//! The reserve is a file, so other programs can't take its space. It has two parts: enough to compact
//! any one segment, and some more for essential commits. Ordinary commits are refused until both are
//! whole again.
//!
//! What compaction needs can grow while the disk is full. Its part then grows only with space that
//! comes free, and never at the cost of essential commits, which may be what frees some.
//!
//! Their part has *headroom*, so that a small store can finish several updates of the largest records. A
//! store that opens on a full disk may lack that, so it counts only once the reserve has found room for it.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};

use super::budget::Pressure;
use crate::directory::Directory;
use crate::name::{RESERVE, SHORT_RESERVE, spare};

const PAGE: u64 = 4096;
/// The reserve grows by this much at a time, since Btrfs frees no part of an extent before all of it.
const EXTENT: u64 = 256 << 10;

/// Who wants space, which decides how much of the reserve they may take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Ordinary,
    Essential,
    Compaction,
}

pub fn is_no_space(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOSPC | Errno::DQUOT))
}

fn is_unsupported(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::OPNOTSUPP | Errno::NOSYS))
}

pub fn allocate(file: &File, start: u64, end: u64) -> io::Result<()> {
    Ok(retry_on_intr(|| fallocate(file, FallocateFlags::empty(), start, end - start))?)
}

/// Runs `overwrite` of about `bytes` before the store is open. A file system that copies on write needs space
/// for that, and frees as much afterwards. So the reserve makes way, and the open then takes it again.
pub fn borrow(
    directory: &Directory,
    bytes: u64,
    overwrite: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut step = bytes.max(PAGE);
    loop {
        let error = match overwrite() {
            Err(error) if is_no_space(&error) => error,
            result => return result,
        };
        let Ok(reserve) = directory.files.open(RESERVE) else { return Err(error) };
        let held @ 1.. = reserve.metadata()?.len() else { return Err(error) };
        reserve.set_len(held.saturating_sub(step))?;
        reserve.sync_all()?;
        step *= 2;
    }
}

pub struct Room {
    directory: Arc<Directory>,
    reserve: Option<File>,
    /// The file system has said so. A store that was copied there may have its reserve all the same.
    lacks_fallocate: bool,
    /// The file [`SHORT_RESERVE`] may exist.
    was_never_whole: bool,
    /// How much space the reserve has.
    held: u64,
    /// The records of a segment of the usual length.
    usual_records: u64,
    /// The current records of the fullest segment.
    most_records: u64,
    /// What compaction needs.
    for_compaction: u64,
    /// The part of that which the reserve has found room for. Essential commits must leave it.
    secured: u64,
    /// What the compaction under way takes in all. Essential commits must leave that too.
    pledged: u64,
    /// The part for essential commits, with the headroom that has been found.
    for_essentials: u64,
    /// The same, with all of its headroom.
    with_headroom: u64,
    /// What compaction has written since it last freed a segment. It needs that much less.
    pub moved: u64,
    /// What the disk had free when it was last asked, less what the log has taken since.
    pub free: u64,
    /// Something has found no space since compaction last made some.
    pub has_refused: bool,
    /// How many files of retired segments wait to be overwritten.
    pub spares: usize,
    /// A segment could not be moved in pieces, since compaction last freed one.
    pub have_pieces_failed: bool,
}

impl Room {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self {
            directory,
            reserve: None,
            lacks_fallocate: false,
            was_never_whole: false,
            held: 0,
            for_compaction: 0,
            for_essentials: 0,
            with_headroom: 0,
            moved: 0,
            usual_records: 0,
            most_records: 0,
            secured: 0,
            pledged: 0,
            free: 0,
            has_refused: false,
            spares: 0,
            have_pieces_failed: false,
        }
    }

    /// Takes what it can of the reserve, once that has been sized.
    ///
    /// A short reserve usually means that essential commits have had their part. They get a little in any
    /// case, or a replica could never record its recovery. But a store that `is_upgraded` from `log-1` may
    /// never have had a whole reserve, and only deletes can give compaction something to free.
    ///
    /// It fails only if the file system can never set space aside.
    pub fn open(&mut self, is_upgraded: bool) -> io::Result<()> {
        self.was_never_whole = is_upgraded || self.directory.files.stat(SHORT_RESERVE).is_ok();
        if self.refill().is_err() {
            if is_upgraded {
                // Compaction may replace the last old segment before the reserve is whole.
                _ = self.directory.files.open_or_create(SHORT_RESERVE);
            }
            let most = (self.held / 4 * 3).clamp(self.for_essentials / 4, self.for_essentials / 2);
            let least = if self.was_never_whole { most } else { self.margin() };
            let usual = self.need(0, 0).min(self.held.saturating_sub(least));
            self.secured = self.secured.max(usual);
        }
        if self.lacks_fallocate {
            return Err(io::Error::other(
                "its file system lacks fallocate, with which a store keeps room for deletes on a \
                 full disk; move it to one that has the call, such as ext4 or XFS",
            ));
        }
        Ok(())
    }

    /// Sets the usual length of a segment, and the part for essential commits, without and with headroom.
    pub fn resize(&mut self, segment: u64, for_essentials: u64, with_headroom: u64) {
        (self.usual_records, self.with_headroom) = (segment, with_headroom.max(for_essentials));
        self.for_essentials = self.for_essentials.clamp(for_essentials, self.with_headroom);
    }

    /// What it takes to compact a segment with this many bytes of current `records`. Moved records
    /// share less with their new neighbours, and may need a new segment with its `checkpoint`.
    fn need(&self, records: u64, checkpoint: u64) -> u64 {
        let moved = records.max(self.usual_records);
        (moved + moved / 4).max(records + records / 8 + checkpoint)
    }

    /// Sizes the reserve for a log whose fullest segment has this many bytes of current `records`.
    pub fn provide_for(&mut self, records: u64, checkpoint: u64) {
        // In mid-compaction the victim looks emptier, which `moved` has accounted for already.
        let begun = self.for_compaction.min(self.need(records + self.moved, checkpoint));
        self.for_compaction = self.need(records, checkpoint).max(begun);
        (self.most_records, self.secured) = (records, self.secured.min(self.for_compaction));
        let is_tight = self.free < self.for_compaction;
        if self.held > self.target() * if is_tight { 1 } else { 2 } {
            _ = self.shrink_to(self.target());
        }
        _ = self.refill();
    }

    /// Raises the reserve, if need be, for a segment with this many bytes of current `records`.
    pub fn cover(&mut self, records: u64, checkpoint: u64) {
        self.most_records = self.most_records.max(records);
        self.for_compaction = self.for_compaction.max(self.need(self.most_records, checkpoint));
        _ = self.refill();
    }

    /// Notes that compaction has freed a segment. If that gave back less than it took, as it can with a
    /// long checkpoint, the loss is compaction's own.
    pub fn end_compaction(&mut self) {
        let left = self.held.saturating_sub(self.floor(Claim::Essential)).min(self.for_essentials);
        (self.moved, self.pledged, self.has_refused) = (0, 0, false);
        self.have_pieces_failed = false;
        _ = self.refill();
        self.secured = self.secured.min(self.held.saturating_sub(left).max(self.need(0, 0)));
    }

    /// Keeps room for compaction to write `bytes` more.
    pub fn pledge(&mut self, bytes: u64) {
        self.pledged = self.moved + bytes;
    }

    /// Notes that compaction has written a checkpoint. That moved no record, so the pledge stays whole.
    pub fn add_checkpoint(&mut self, bytes: u64) {
        self.pledged += if self.pledged > 0 { bytes } else { 0 };
        self.moved += bytes;
    }

    /// Whether the reserve alone has `bytes` besides what is pledged. The last reading of the free space may
    /// count what the reserve has taken since.
    pub fn keeps_pledge(&self, bytes: u64) -> bool {
        bytes + self.pledged.saturating_sub(self.moved) <= self.held
    }

    /// Whether compaction has room to write `bytes`. Other programs may take the free space meanwhile.
    pub fn can_move(&self, bytes: u64) -> bool {
        bytes <= self.held
    }

    /// What one piece of a segment may take. It leaves essential commits their room, since a file system
    /// need not free a part of a file.
    pub fn for_piece(&self) -> u64 {
        if self.have_pieces_failed {
            0
        } else {
            self.secured.saturating_sub(self.moved).min(self.held)
        }
    }

    /// Gives compaction back the space that a moved piece has left.
    pub fn end_piece(&mut self) {
        let before = self.held;
        _ = self.grow();
        self.moved = self.moved.saturating_sub(self.held.saturating_sub(before));
    }

    /// Whether `claim` can take `bytes`, and leave half of what it may take of the reserve, besides what
    /// is pledged.
    pub fn can_spare(&self, claim: Claim, bytes: u64) -> bool {
        let floor = self.floor(claim).max(self.pledged.saturating_sub(self.moved));
        bytes <= self.free + self.held.saturating_sub(floor) / 2
    }

    fn target(&self) -> u64 {
        (self.for_compaction + self.with_headroom).next_multiple_of(PAGE)
    }

    /// A disk with less than this free is as good as full.
    fn margin(&self) -> u64 {
        (self.for_essentials / 16).max(2 * PAGE)
    }

    /// What `claim` must leave in the reserve.
    fn floor(&self, claim: Claim) -> u64 {
        let floor = match claim {
            Claim::Ordinary => self.target(),
            Claim::Essential => self.secured.max(self.pledged),
            Claim::Compaction => 0,
        };
        floor.saturating_sub(self.moved)
    }

    fn is_short(&self) -> bool {
        self.held < self.floor(Claim::Ordinary)
    }

    /// Whether the disk is nearly full.
    fn is_low(&self) -> bool {
        self.free < self.for_compaction.max(self.for_essentials / 4)
    }

    /// Whether ordinary commits have no room, as of the last [`Room::survey`].
    pub fn is_full(&self) -> bool {
        self.is_short() || (self.free < self.margin() && self.spares == 0)
    }

    /// How much of the reserve essential commits may take now, and when it is whole.
    pub fn essential_part(&self) -> (u64, u64) {
        let left = self.held.saturating_sub(self.floor(Claim::Essential));
        (left.min(self.for_essentials), self.for_essentials)
    }

    pub fn pressure(&self) -> Pressure {
        if self.held + self.moved < self.secured + self.for_essentials / 2 {
            Pressure::Critical
        } else if self.has_refused || self.is_full() {
            Pressure::Full
        } else if self.is_low() {
            Pressure::Low
        } else {
            Pressure::None
        }
    }

    /// Refills the reserve if it can, and learns how much else is free. The last free space is for commits, so
    /// the spares then make way, and compaction pays for what it has moved from its own part.
    pub fn survey(&mut self) {
        _ = self.refill();
        self.measure();
        if self.is_low() {
            self.drop_spares_beyond(0);
            let kept = self.floor(Claim::Ordinary).max(self.with_headroom).next_multiple_of(PAGE);
            if self.held > kept {
                _ = self.shrink_to(kept);
            }
            self.measure();
        }
    }

    fn measure(&mut self) {
        self.free = self.directory.files.free_bytes().unwrap_or(self.free);
    }

    /// Makes the reserve whole, or else as large as the disk allows. Essential commits' part fills
    /// before compaction's grows.
    fn refill(&mut self) -> io::Result<()> {
        let grown = self.grow();
        if self.held >= self.target() && std::mem::take(&mut self.was_never_whole) {
            _ = self.directory.files.remove(SHORT_RESERVE);
        }
        let left = self.held.saturating_sub(self.for_essentials);
        self.secured = self.secured.max(left).min(self.for_compaction);
        let found = self.held.saturating_sub(self.for_compaction).min(self.with_headroom);
        self.for_essentials = self.for_essentials.max(found);
        grown
    }

    fn grow(&mut self) -> io::Result<()> {
        let wanted = self.floor(Claim::Ordinary).next_multiple_of(PAGE);
        if !self.is_short() {
            return Ok(());
        }
        let mut grown = self.grow_to(wanted);
        if grown.is_err() && self.drop_spares_beyond(0) {
            grown = self.grow_to(wanted);
        }
        if grown.is_err() {
            self.measure();
            _ = self.grow_to((self.held + self.free).clamp(PAGE, wanted));
        }
        grown
    }

    fn grow_to(&mut self, length: u64) -> io::Result<()> {
        let open = || self.directory.files.open_or_create(RESERVE);
        let file = self.reserve.take().map_or_else(open, Ok)?;
        let file = self.reserve.insert(file);
        // XFS wants all of a range free, even what the file has already. But a copy of the file may have holes.
        let before = file.metadata()?;
        let solid = if before.blocks() * 512 >= before.len() { before.len() } else { 0 };
        let allocated = (solid.min(length - PAGE)..length)
            .step_by(EXTENT as usize)
            .try_for_each(|start| allocate(file, start, length.min(start + EXTENT)));
        self.lacks_fallocate |= allocated.as_ref().is_err_and(is_unsupported);
        // A failure may have allocated a part.
        let found = file.metadata()?;
        self.held = found.len().min(if allocated.is_ok() { length } else { found.blocks() * 512 });
        // An earlier run may have left it longer.
        if allocated.is_ok() && found.len() > length {
            file.set_len(length)?;
        }
        allocated
    }

    fn shrink_to(&mut self, length: u64) -> io::Result<()> {
        self.reserve.as_ref().map_or(Ok(()), |file| file.set_len(length))?;
        self.held = length;
        Ok(())
    }

    /// Returns whether it has dropped any.
    pub fn drop_spares_beyond(&mut self, kept: usize) -> bool {
        let before = self.spares;
        while self.spares > kept && self.directory.files.remove(&spare(self.spares - 1)).is_ok() {
            self.spares -= 1;
        }
        self.spares < before
    }

    /// Fails if the reserve is too short for `claim`, and can't be refilled.
    pub fn admit(&mut self, claim: Claim) -> io::Result<()> {
        match self.refill() {
            Err(error) if self.held < self.floor(claim) => {
                self.has_refused |= is_no_space(&error);
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Runs `work`, which needs about `bytes` and is told how many spares there are. While it finds
    /// no space, the spares make way, and then as much of the reserve as `claim` may take.
    pub fn spend<T>(
        &mut self,
        claim: Claim,
        bytes: u64,
        mut work: impl FnMut(usize) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut step = bytes.max(PAGE);
        loop {
            let error = match work(self.spares) {
                Err(error) if is_no_space(&error) => error,
                result => return result,
            };
            self.has_refused = true;
            if self.drop_spares_beyond(0) {
                continue;
            }
            let floor = self.floor(claim);
            if claim == Claim::Ordinary || self.held <= floor {
                return Err(error);
            }
            self.shrink_to(self.held.saturating_sub(step).max(floor))?;
            step *= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;

    /// Its reserve has 80 KiB for compaction and 64 for essential commits, and 76 are pledged.
    fn compacting(dir: &tempfile::TempDir) -> Room {
        let mut room = Room::new(Arc::new(Directory::open(dir.path(), None, None).unwrap()));
        room.resize(64 * KIB, 64 * KIB, 64 * KIB);
        room.provide_for(64 * KIB, 0);
        room.pledge(76 * KIB);
        room
    }

    #[test]
    fn essential_commits_leave_a_pledge_whole_after_a_checkpoint() {
        let dir = tempfile::tempdir().unwrap();
        let mut room = compacting(&dir);
        room.shrink_to(room.held - 20 * KIB).unwrap();
        room.add_checkpoint(20 * KIB);
        let no_space = |_| Err::<(), _>(Errno::NOSPC.into());
        room.spend(Claim::Essential, PAGE, no_space).unwrap_err();
        assert_eq!(room.held, 76 * KIB);
    }

    #[test]
    fn no_checkpoint_is_taken_out_of_a_pledge() {
        let dir = tempfile::tempdir().unwrap();
        let mut room = compacting(&dir);
        room.shrink_to(80 * KIB).unwrap();
        assert!(room.keeps_pledge(4 * KIB) && !room.keeps_pledge(5 * KIB));
    }
}
