//! Segments: the files that the log is cut into. Only the newest is appended to.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_protocol::formats::ballot::Form;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::write::Write;
use quorate_protocol::record::{Fingerprint, Id, Key};
use quorate_protocol::storage::{Damaged, Position};
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, preadv2, retry_on_intr};

use super::block::{self, Reader};
use super::frame::Seal;
use super::index::{Location, Size};
use super::listing::{Fences, IdLists};
use super::live::Live;
use super::summary::{self, CHUNK, Entry, Layout, Summary, TRAILER_END, Totals, Trailer};
use crate::files::Link;
use crate::name::Name;

/// How many entries background work takes at a time.
const PAGE: usize = 8 * CHUNK;
/// About how many bytes of blocks it reads at a time.
const SPAN: u32 = 256 << 10;
/// Copying this much garbage costs about as much as another read.
const MAX_GAP: u64 = 16 << 10;
/// A value up to this long is read onto the stack and copied, which costs less than sharing a buffer.
const SHORT_VALUE: usize = 1024;
/// More than a trailer takes if each record of the largest commit has a namespace of its own.
const MAX_TRAILER: u64 = 128 << 20;
/// A read in the background reports no error, so one that is still repeated after this long waits for the disk.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Segment {
    pub name: Name,
    /// Its place in the store's table, which is what the index holds.
    pub place: usize,
    pub file: File,
    pub link: Link,
    /// Where its frames end.
    length: AtomicU64,
    count: AtomicU64,
    pub live: Mutex<Live>,
    /// Whether its summary is on disk.
    summarized: AtomicBool,
    /// Absent until then, and if they are damaged or an earlier release wrote the summary.
    fences: OnceLock<Fences>,
    pub totals: Mutex<Totals>,
    /// Repeats [`Totals::form`], so that a get takes no lock to learn how much to read.
    has_writes: AtomicBool,
    /// The sizes of its records that the retention rules drop, current or not.
    pub dropped: AtomicU64,
    /// One of its records has been found unreadable.
    pub has_bad_block: AtomicBool,
    freed: AtomicU32,
    /// Its entries, until they are on disk and too old to be in demand.
    recent: Mutex<Option<Vec<Entry>>>,
    /// The offset of one read in the background, and when it began.
    awaited: Mutex<Option<(u64, Instant)>>,
}

impl Segment {
    pub fn new(name: Name, place: usize, file: File) -> Self {
        Self {
            name,
            place,
            link: Link::new(name.to_string(), &file),
            file,
            length: 0.into(),
            count: 0.into(),
            live: Mutex::default(),
            summarized: false.into(),
            fences: OnceLock::new(),
            totals: Mutex::default(),
            has_writes: false.into(),
            dropped: 0.into(),
            has_bad_block: false.into(),
            freed: 0.into(),
            recent: Mutex::new(Some(Vec::new())),
            awaited: Mutex::default(),
        }
    }

    /// Turns off the kernel's read-ahead, which only loading gains from, and its upkeep of the file's
    /// access time. Both are only hints.
    pub fn expect_random_reads(&self) {
        _ = fadvise(&self.file, 0, None, Advice::Random);
        _ = fcntl_setfl(&self.file, OFlags::NOATIME);
    }

    pub fn length(&self) -> u64 {
        self.length.load(Acquire)
    }

    /// How many positions it has.
    pub fn count(&self) -> usize {
        self.count.load(Acquire) as usize
    }

    /// The position after its last.
    pub fn end(&self) -> Position {
        self.name.first + self.count() as u64
    }

    /// The sum of its current records' sizes.
    pub fn live_size(&self) -> u64 {
        self.live.lock().size
    }

    /// About how much of its length its current records take. It is zero only if there are none.
    pub fn live_bytes(&self) -> u64 {
        let (live, totals) = (self.live_size(), self.totals.lock());
        (live * totals.blocks).div_ceil(totals.sizes.max(1))
    }

    /// About how much of the disk its other records take, with their part of its notes and summary.
    pub fn garbage_bytes(&self) -> u64 {
        let live = self.live_size();
        let all = self.totals.lock().sizes;
        self.disk_bytes() * all.saturating_sub(live) / all.max(1)
    }

    pub fn seal(&self) -> Seal {
        let Name { number, salt, .. } = self.name;
        Seal { number, salt, length: self.length(), checksums: self.totals.lock().checksums }
    }

    /// Where its summary is, or would be if it were sealed now.
    pub fn layout(&self) -> Layout {
        Layout { start: self.length(), count: self.count(), form: self.form() }
    }

    pub fn form(&self) -> Form {
        if self.has_writes.load(Acquire) { Form::Write } else { Form::Record }
    }

    pub fn is_summarized(&self) -> bool {
        self.summarized.load(Acquire)
    }

    pub fn fences(&self) -> Option<&Fences> {
        self.fences.get()
    }

    /// Whether a listing of any slot must read several pages of its summary.
    pub fn lacks_id_lists(&self) -> bool {
        self.is_summarized() && self.fences().is_none() && self.count() > PAGE
    }

    /// Whether only its summary of the format `log-1` tells which records its bad blocks held. Writing
    /// a new summary cuts that one off first, so it waits for compaction instead.
    pub fn needs_old_summary(&self) -> bool {
        self.name.is_log1() && self.has_bad_block.load(Acquire)
    }

    pub fn disk_bytes(&self) -> u64 {
        let lists = self.totals.lock().id_lists();
        self.length() + u64::from(self.is_summarized()) * (self.layout().bytes() + lists)
    }

    pub fn location(&self, ordinal: usize, entry: &Entry) -> Location {
        Location::new(self.place, entry.offset, ordinal, entry.size)
    }

    /// Takes in frames that end at `length`.
    pub fn extend(&self, added: &Summary, length: u64) {
        let mut totals = self.totals.lock();
        totals.add(&added.totals);
        totals.place(self.count(), &added.entries);
        self.has_writes.store(totals.form == Form::Write, Release);
        drop(totals);
        self.recent.lock().get_or_insert_default().extend_from_slice(&added.entries);
        self.length.store(length, Release);
        self.count.fetch_add(added.entries.len() as u64, Release);
    }

    /// Gives up the entries in memory, if they are on disk too.
    pub fn forget_recent(&self) -> Option<Vec<Entry>> {
        self.is_summarized().then(|| self.recent.lock().take())?
    }

    /// Has a new segment keep its entries in `buffer`, since new memory costs page faults.
    pub fn reuse(&self, mut buffer: Vec<Entry>) {
        buffer.clear();
        if let Some(own) = self.recent.lock().as_mut().filter(|own| own.is_empty()) {
            *own = buffer;
        }
    }

    /// Its entries, cut into ranges of a size fit to work on.
    pub fn pages(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let count = self.count();
        (0..count).step_by(PAGE).map(move |start| start..count.min(start + PAGE))
    }

    /// These entries, with holes for the records that are no longer current.
    pub fn entries(&self, range: Range<usize>) -> Result<Vec<Entry>, Damaged> {
        let stored = || self.read_summary(self.layout(), range.clone());
        let entries = self.recent(range.clone()).map_or_else(stored, Ok)?;
        Ok(self.with_holes(range, entries))
    }

    /// The current records among these, with their ordinals.
    pub fn current(&self, range: Range<usize>) -> Result<Vec<(usize, Entry)>, Damaged> {
        let entries = self.entries(range.clone())?;
        Ok(range.zip(entries).filter(|(_, entry)| !entry.is_hole).collect())
    }

    /// Like [`Segment::entries`], but it has the kernel fetch in the background whatever is not in
    /// its cache.
    pub fn try_entries(&self, range: Range<usize>) -> Result<Poll<Vec<Entry>>, Damaged> {
        let entries = match self.recent(range.clone()) {
            Some(entries) => entries,
            None => {
                let layout = self.layout();
                let Poll::Ready(bytes) =
                    self.try_read(layout.chunks(&range)).map_err(in_summary)?
                else {
                    return Ok(Poll::Pending);
                };
                self.decode(&bytes, layout, range.clone())?
            }
        };
        Ok(Poll::Ready(self.with_holes(range, entries)))
    }

    /// Compares the current records in `range` with `writes`, and gives `found` each ordinal until they differ.
    /// It finds nothing once the entries have left memory.
    pub fn match_recent(
        &self,
        range: Range<usize>,
        writes: &[(Key, Fingerprint)],
        mut found: impl FnMut(usize),
    ) {
        let (recent, live) = (self.recent.lock(), self.live.lock());
        let Some(entries) = &*recent else { return };
        for (ordinal, write) in range.filter(|it| !live.is_released(*it)).zip(writes) {
            if (entries[ordinal].key, entries[ordinal].fingerprint) != *write {
                break;
            }
            found(ordinal);
        }
    }

    /// The ordinals and ids of the records in `range` that are picked, unless the entries have left memory.
    pub fn pick_recent(
        &self,
        range: Range<usize>,
        is_picked: impl Fn(&Key) -> bool,
    ) -> Option<Vec<(u32, Id)>> {
        let recent = self.recent.lock();
        let entries = (range.start as u32..).zip(&recent.as_ref()?[range]);
        let picked = entries.filter(|(_, entry)| is_picked(&entry.key) && !entry.is_hole);
        Some(picked.map(|(ordinal, entry)| (ordinal, entry.key.id)).collect())
    }

    fn recent(&self, range: Range<usize>) -> Option<Vec<Entry>> {
        self.recent.lock().as_ref().map(|entries| entries[range].to_vec())
    }

    fn with_holes(&self, range: Range<usize>, mut entries: Vec<Entry>) -> Vec<Entry> {
        let live = self.live.lock();
        for (ordinal, entry) in range.zip(&mut entries) {
            entry.is_hole |= live.is_released(ordinal);
        }
        entries
    }

    /// Reads `range` from a summary that has this layout.
    pub fn read_summary(&self, layout: Layout, range: Range<usize>) -> Result<Vec<Entry>, Damaged> {
        let bytes = self.read(layout.chunks(&range), Vec::new()).map_err(in_summary)?;
        self.decode(&bytes, layout, range)
    }

    /// Takes `range` from the bytes of its chunks.
    fn decode(
        &self,
        bytes: &[u8],
        layout: Layout,
        range: Range<usize>,
    ) -> Result<Vec<Entry>, Damaged> {
        let start = layout.chunks(&range).start;
        let entries = summary::decode(bytes, self.name.seed(start), layout.form);
        let mut entries = entries.ok_or_else(|| in_summary(self.bad_checksum(start)))?;
        entries.drain(..range.start % CHUNK);
        entries.truncate(range.len());
        Ok(entries)
    }

    /// Its trailer, if it has a sound one.
    pub fn trailer(&self) -> io::Result<Option<Trailer>> {
        let last = self.tail(TRAILER_END)?.and_then(|(last, _)| last.first_chunk().copied());
        let Some(length) = last.map(u32::from_le_bytes) else { return Ok(None) };
        let tail = self.tail(u64::from(length).min(MAX_TRAILER))?;
        Ok(tail.and_then(|(bytes, seed)| Trailer::decode(&bytes, seed)))
    }

    /// The last bytes of its file, if it has that many, and the seed of their checksum.
    pub fn tail(&self, length: u64) -> io::Result<Option<(Vec<u8>, u64)>> {
        let end = self.file.metadata()?.len();
        let Some(start) = end.checked_sub(length) else { return Ok(None) };
        Ok(if_sound(self.read(start..end, Vec::new()))?.map(|bytes| (bytes, self.name.seed(start))))
    }

    /// Takes the summary on disk as its own.
    pub fn adopt(&self, trailer: Trailer) -> io::Result<()> {
        let at = trailer.length + trailer.layout().bytes() + trailer.totals.id_lists();
        let bytes = if_sound(self.read(at..at + Fences::length(&trailer.totals), Vec::new()))?;
        if let Some(fences) = bytes.and_then(|bytes| Fences::decode(&bytes, self.name.seed(at))) {
            _ = self.fences.set(fences);
        }
        self.has_writes.store(trailer.totals.form == Form::Write, Release);
        *self.totals.lock() = trailer.totals;
        *self.recent.lock() = None;
        self.length.store(trailer.length, Release);
        self.count.store(trailer.entries, Release);
        self.summarized.store(true, Release);
        Ok(())
    }

    /// Writes its summary after its frames. It must be sealed. A failure spoils nothing.
    pub fn summarize(&self, feed_end: impl FnOnce() -> Position) -> io::Result<()> {
        let (mut bytes, mut at) = (Vec::new(), self.length());
        // On a full disk this fails before an older summary is cut off.
        let room = self.layout().bytes() + TRAILER_END;
        let kept = retry_on_intr(|| fallocate(&self.file, FallocateFlags::KEEP_SIZE, at, room));
        // NFS 4.2 has the call but not this flag. Losing an older summary costs only time.
        kept.or_else(|error| if error == Errno::OPNOTSUPP { Ok(()) } else { Err(error) })?;
        // What a reused file held is overwritten and not cut off, which keeps its pages.
        if self.name.is_log1() || self.trailer()?.is_some() {
            self.file.set_len(at)?;
        }
        let mut totals = self.totals.lock().clone();
        let mut lists = IdLists::new(&totals);
        for page in self.pages() {
            let entries = self.entries(page.clone()).map_err(io::Error::other)?;
            lists.extend(&totals, page.start, &entries);
            summary::encode(&mut bytes, self.name.seed(at), &entries, totals.form);
            self.file.write_all_at(&bytes, at)?;
            at += bytes.len() as u64;
            bytes.clear();
        }
        let (lists, fences) = lists.finish(&mut totals, at, |offset| self.name.seed(offset));
        self.file.write_all_at(&lists, at)?;
        at += lists.len() as u64;
        self.file.set_len(at)?;
        // After a failed sync the page cache may show entries that the disk lacks. No later open
        // will trust them, since they have no trailer.
        self.file.sync_data()?;
        let (length, entries) = (self.length(), self.count() as u64);
        let trailer = Trailer { length, entries, feed_end: feed_end(), totals };
        self.file.write_all_at(&trailer.encode(self.name.seed(at)), at)?;
        self.file.sync_data()?;
        _ = self.fences.set(fences);
        *self.totals.lock() = trailer.totals;
        self.summarized.store(true, Release);
        Ok(())
    }

    /// Frees the space of its bytes before `end`. It must have a summary, and no current record there.
    pub fn free_until(&self, end: u32) -> io::Result<()> {
        // Another name may be a kept file, or somebody's copy.
        if end == 0 || self.file.metadata()?.nlink() > 1 {
            return Ok(());
        }
        self.freed.fetch_max(end, Release);
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        retry_on_intr(|| fallocate(&self.file, flags, 0, end.into()))?;
        self.file.sync_all()
    }

    /// Its bytes before this may have turned to zeros under a reader.
    pub fn freed(&self) -> u32 {
        self.freed.load(Acquire)
    }

    /// The bytes that are sure to hold the record at `location`, with its proof.
    pub fn extent(&self, location: Location) -> Range<u64> {
        let start = u64::from(location.offset());
        start..self.length().min(start + block::extent(location.size()))
    }

    pub fn record(&self, key: &Key, location: Location) -> Result<SignedWrite, Damaged> {
        self.extract(key, location, self.read(self.extent(location), Vec::new())?)
    }

    /// The same, but it has the kernel fetch in the background whatever is not in its cache.
    pub fn try_record(&self, key: &Key, location: Location) -> Result<Poll<SignedWrite>, Damaged> {
        match self.try_read(self.extent(location))? {
            Poll::Ready(bytes) => self.extract(key, location, bytes).map(Poll::Ready),
            Poll::Pending => Ok(Poll::Pending),
        }
    }

    /// Like [`Segment::try_record`], but leaves out the proof.
    pub fn try_value(&self, key: &Key, location: Location) -> Result<Poll<Write>, Damaged> {
        let (offset, start) = (location.offset(), u64::from(location.offset()));
        let form = self.form();
        let end = self.length().min(start + block::value_extent(self.name, location.size(), form));
        let damage = || self.bad_checksum(start);
        if let Some(bytes) = [0; SHORT_VALUE].get_mut(..(end - start) as usize) {
            let Poll::Ready(()) = self.try_fill(start, bytes)? else { return Ok(Poll::Pending) };
            let (header, ciphertext) =
                Reader::new(self.name, offset, bytes).value(key, offset).ok_or_else(damage)?;
            return Ok(Poll::Ready(Write {
                header,
                ciphertext: Bytes::copy_from_slice(ciphertext),
            }));
        }
        let Poll::Ready(bytes) = self.try_read(start..end)? else { return Ok(Poll::Pending) };
        let bytes = Bytes::from(bytes);
        let (header, ciphertext) =
            Reader::new(self.name, offset, &bytes).value(key, offset).ok_or_else(damage)?;
        Ok(Poll::Ready(Write { header, ciphertext: bytes.slice_ref(ciphertext) }))
    }

    pub fn try_read(&self, Range { start, end }: Range<u64>) -> Result<Poll<Vec<u8>>, Damaged> {
        let mut bytes = vec![0; (end - start) as usize];
        Ok(self.try_fill(start, &mut bytes)?.map(|()| bytes))
    }

    fn try_fill(&self, start: u64, bytes: &mut [u8]) -> Result<Poll<()>, Damaged> {
        let parts = &mut [IoSliceMut::new(bytes)];
        let cached = match preadv2(&self.file, parts, start, ReadWriteFlags::NOWAIT) {
            Ok(cached @ 1..) => cached as u64,
            Err(Errno::AGAIN) => 0,
            // Some file systems can't tell. A plain read reports any other error, or an early end.
            _ => return self.fill(start, bytes).map(Poll::Ready),
        };
        if cached == bytes.len() as u64 {
            return Ok(Poll::Ready(()));
        }
        if self.is_overdue(start) {
            return self.fill(start, bytes).map(Poll::Ready);
        }
        self.load(start + cached..start + bytes.len() as u64);
        Ok(Poll::Pending)
    }

    /// Whether the read at `start` has been tried in vain for long. It times one read at a time.
    fn is_overdue(&self, start: u64) -> bool {
        let (mut awaited, now) = (self.awaited.lock(), Instant::now());
        awaited.take_if(|(other, since)| *other != start && now > *since + 2 * PATIENCE);
        awaited.get_or_insert((start, now));
        awaited.take_if(|(timed, since)| *timed == start && now > *since + PATIENCE).is_some()
    }

    /// Has the kernel fetch these bytes in the background.
    pub fn load(&self, Range { start, end }: Range<u64>) {
        _ = fadvise(&self.file, start, NonZeroU64::new(end - start), Advice::WillNeed);
    }

    fn extract(
        &self,
        key: &Key,
        location: Location,
        bytes: Vec<u8>,
    ) -> Result<SignedWrite, Damaged> {
        let (offset, bytes) = (location.offset(), Bytes::from(bytes));
        let record = Reader::new(self.name, offset, &bytes).record(key, offset);
        let record = record.ok_or_else(|| self.bad_checksum(offset.into()))?;
        let ciphertext = bytes.slice_ref(record.ciphertext);
        Ok(block::to_write(record, ciphertext))
    }

    /// Reads one of the [`runs`] into `buffer`. The frames end at `length`.
    pub fn read_run<'a>(
        &self,
        run: &[(usize, Entry)],
        length: u64,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Reader<'a>, Damaged> {
        let (offset, (_, last)) = (run[0].1.offset, run[run.len() - 1]);
        let start = u64::from(offset);
        let count = length.min(u64::from(last.offset) + block::extent(last.size)) - start;
        buffer.resize(buffer.len().max(count as usize), 0);
        let bytes = &mut buffer[..count as usize];
        if self.try_fill(start, bytes)?.is_pending() {
            // The next runs are on their way while this one is in use.
            self.load(start + count..start + count + u64::from(2 * SPAN));
            self.fill(start, bytes)?;
        }
        Ok(Reader::new(self.name, offset, bytes))
    }

    pub fn read(&self, range: Range<u64>, mut bytes: Vec<u8>) -> Result<Vec<u8>, Damaged> {
        bytes.resize((range.end - range.start) as usize, 0);
        self.fill(range.start, &mut bytes).map(|()| bytes)
    }

    fn fill(&self, start: u64, bytes: &mut [u8]) -> Result<(), Damaged> {
        self.file.read_exact_at(bytes, start).map_err(|error| {
            let cause = format!("{} at {start}: {error}", self.name);
            match error.kind() {
                io::ErrorKind::UnexpectedEof => Damaged::Store(cause),
                _ => Damaged::Unread(cause),
            }
        })
    }

    pub fn bad_checksum(&self, offset: u64) -> Damaged {
        Damaged::Store(format!("{} at {offset}: bad checksum", self.name))
    }
}

/// Wrong or missing bytes of a summary are no loss, since the next open rebuilds it from the frames.
fn in_summary(damage: Damaged) -> Damaged {
    match damage {
        Damaged::Store(cause) => Damaged::Derived(cause),
        other => other,
    }
}

/// What a read gave, or `None` if the bytes are wrong or missing. An error of the disk says nothing
/// about the bytes, so it stays an error.
pub fn if_sound<T>(read: Result<T, Damaged>) -> io::Result<Option<T>> {
    match read {
        Err(error @ Damaged::Unread(_)) => Err(io::Error::other(error)),
        read => Ok(read.ok()),
    }
}

/// Whether one read should take both the record of `size` at `offset`, and the one at `next`.
pub fn is_near(offset: u32, size: Size, next: u32) -> bool {
    let end = u64::from(offset) + size.bytes();
    offset <= next && offset / SPAN == next / SPAN && u64::from(next) < end + MAX_GAP
}

/// Cuts `entries`, which are in order and have no holes, into runs that are each worth one read.
pub fn runs(entries: &[(usize, Entry)]) -> impl Iterator<Item = &[(usize, Entry)]> {
    entries.chunk_by(|(_, a), (_, b)| is_near(a.offset, a.size, b.offset))
}
