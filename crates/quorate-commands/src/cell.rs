//! What a key holds while commands run on it.

use std::cell::OnceCell;
use std::sync::LazyLock;

use bytes::Bytes;
use quorate_engine::client::Times;
use quorate_engine::envelope::{Content, Kind};
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::Micros;

use crate::collection::{Collection, TooLarge};
use crate::{List, Pages, Reply, members};

/// What a key holds.
pub type Value = Content<Bytes>;

/// One key's content, as a run of commands goes by. A collection is decoded when the first of them
/// looks inside it, and encoded after the last.
#[derive(Clone)]
pub struct Cell {
    held: Option<Held>,
    deadline: Option<Micros>,
    /// Whether the key must be written, even if its value is as it was. That includes a write whose goal
    /// held already, such as a delete of an absent key. Otherwise an earlier write of unknown outcome
    /// could undo it later. Errors, failed conditions and pops of nothing don't count.
    pub is_written: bool,
    /// Whether a command has deleted the key whatever it held, as a deadline in the past or a rename does.
    pub was_deleted: bool,
    /// Whether a command has failed for a limit that Redis lacks, such as that on a value's length. A
    /// transaction or script in which that happens should apply nothing.
    pub has_overflowed: bool,
    /// The same for a collection that can't be read.
    pub has_met_damage: bool,
    /// The latest deadline that a command has set, and that only the later of the times has reached. The key
    /// may have expired, so no later command may use the cell until the earlier time has reached that too.
    pub doubted_deadline: Option<Micros>,
    /// Whether a command has failed because it needed another kind.
    is_mistaken: std::cell::Cell<bool>,
    /// The instant at which the commands take effect. It must be present if one of them
    /// [needs it](crate::Effect::needs_time).
    pub times: Option<Times>,
    /// Where the commands find the pages of a long list.
    pub pages: Pages,
}

#[derive(Clone)]
struct Held {
    kind: Kind,
    /// A string, or a collection that has not been opened.
    bytes: Bytes,
    /// Set once a collection has been opened, and `None` if it was damaged.
    opened: OnceCell<Option<Opened>>,
}

#[derive(Clone)]
enum Opened {
    List(List),
    Other(Box<Collection>),
}

impl Held {
    fn new(kind: Kind, bytes: Bytes) -> Self {
        Self { kind, bytes, opened: OnceCell::new() }
    }

    fn of(opened: Opened) -> Option<Self> {
        let (kind, is_empty) = match &opened {
            Opened::List(list) => (Kind::List, list.is_empty()),
            Opened::Other(other) => (other.kind(), other.is_empty()),
        };
        (!is_empty).then(|| Self { opened: Some(opened).into(), ..Self::new(kind, Bytes::new()) })
    }

    fn open(&self) -> Result<&Opened, Reply> {
        let open = || match self.kind {
            Kind::List => List::open(self.bytes.clone()).map(Opened::List),
            kind => Collection::open(kind, self.bytes.clone()).map(Box::new).map(Opened::Other),
        };
        self.opened.get_or_init(open).as_ref().ok_or_else(Reply::damaged)
    }
}

impl Cell {
    /// A cell with no pages.
    pub fn new(value: Option<Value>, times: Option<Times>) -> Self {
        let deadline = value.as_ref().and_then(|value| value.deadline);
        let held = value.map(|value| Held::new(value.kind, value.bytes));
        Self {
            held,
            deadline,
            is_written: false,
            was_deleted: false,
            has_overflowed: false,
            has_met_damage: false,
            doubted_deadline: None,
            is_mistaken: false.into(),
            times,
            pages: Pages::default(),
        }
    }

    /// The same, with these pages.
    #[must_use]
    pub fn with_pages(self, pages: &Pages) -> Self {
        Self { pages: pages.clone(), ..self }
    }

    /// What the commands have left.
    pub fn into_value(self) -> Option<Value> {
        let Held { kind, bytes, opened } = self.held?;
        let bytes = match opened.into_inner().flatten() {
            None => bytes,
            Some(Opened::List(list)) => list.encode()?,
            Some(Opened::Other(other)) => other.encode()?,
        };
        Some(Value { kind, deadline: self.deadline, bytes })
    }

    /// Roughly the memory that its content takes.
    pub fn size(&self) -> usize {
        self.held.as_ref().map_or(0, |held| match held.opened.get() {
            Some(Some(Opened::List(list))) => list.size(),
            Some(Some(Opened::Other(other))) => other.size(),
            _ => held.bytes.len(),
        })
    }

    /// About the size of its list's pages, as far as the call has asked for any.
    pub(crate) fn paged_size(&self) -> usize {
        let list = (self.kind() == Some(Kind::List)).then(|| self.list().ok()).flatten();
        list.map_or(0, |list| list.paged_bytes().min(self.pages.bytes()))
    }

    /// What it holds, as `GET`, `HGETALL`, `SMEMBERS` or `ZRANGE` with scores gives it. A list may be too long
    /// for any reply, so it gives its length.
    pub fn show(&self) -> Reply {
        match &self.held {
            Some(Held { kind: Kind::String, bytes, .. }) => Reply::Bulk(bytes.clone()),
            Some(Held { kind: Kind::List, .. }) => {
                self.list().map_or_else(|error| error, |list| Reply::count(list.len()))
            }
            Some(held) => self.collection(held.kind).map_or_else(|error| error, members::all),
            None => Reply::Null,
        }
    }

    /// The kind that it holds, if a command has needed another.
    pub fn wrong_kind(&self) -> Option<Kind> {
        self.kind().filter(|_| self.is_mistaken.get())
    }

    pub(crate) fn kind(&self) -> Option<Kind> {
        self.held.as_ref().map(|held| held.kind)
    }

    pub(crate) fn is_present(&self) -> bool {
        self.held.is_some()
    }

    pub(crate) fn deadline(&self) -> Option<Micros> {
        self.deadline
    }

    fn expect(&self, kind: Kind) -> Result<Option<&Held>, Reply> {
        match &self.held {
            Some(held) if held.kind != kind => {
                self.is_mistaken.set(true);
                Err(Reply::wrong_type())
            }
            held => Ok(held.as_ref()),
        }
    }

    pub(crate) fn string(&self) -> Result<Option<&Bytes>, Reply> {
        Ok(self.expect(Kind::String)?.map(|held| &held.bytes))
    }

    /// Stores a string, whatever it holds, and keeps the deadline.
    pub(crate) fn store(&mut self, bytes: Bytes) {
        (self.held, self.is_written) = (Some(Held::new(Kind::String, bytes)), true);
    }

    /// Changes its string in place, after padding it with zeros to at least `length`.
    pub(crate) fn edit<T>(
        &mut self,
        length: usize,
        edit: impl FnOnce(&mut [u8]) -> T,
    ) -> Result<T, Reply> {
        self.string()?;
        if length > MAX_VALUE {
            self.has_overflowed = true;
            let cause = "string exceeds maximum allowed size (proto-max-bulk-len)";
            let is_past_redis = length > 512 << 20;
            return Err(if is_past_redis { Reply::error(cause) } else { Reply::past_limit(cause) });
        }
        let mut bytes = self.held.take().map_or_else(Vec::new, |held| held.bytes.into());
        bytes.resize(length.max(bytes.len()), 0);
        let result = edit(&mut bytes);
        self.store(bytes.into());
        Ok(result)
    }

    /// Its collection of this kind, which is empty if the key is absent.
    pub(crate) fn collection(&self, kind: Kind) -> Result<&Collection, Reply> {
        static EMPTY: LazyLock<Collection> = LazyLock::new(|| Collection::new(Kind::Set));
        match self.expect(kind)?.map(Held::open).transpose()? {
            None => Ok(&EMPTY),
            Some(Opened::Other(other)) => Ok(other),
            Some(Opened::List(_)) => unreachable!("lists have their own commands"),
        }
    }

    /// Its list, which is empty if the key is absent.
    pub(crate) fn list(&self) -> Result<&List, Reply> {
        static EMPTY: LazyLock<List> = LazyLock::new(List::default);
        self.expect(Kind::List)?.map(Held::open).transpose()?;
        Ok(self.opened_list().unwrap_or(&EMPTY))
    }

    /// Its list, if a command has looked inside one.
    pub fn opened_list(&self) -> Option<&List> {
        let opened = self.held.as_ref()?.opened.get()?.as_ref()?;
        if let Opened::List(list) = opened { Some(list) } else { None }
    }

    /// Like [`Self::change`], for a list.
    pub(crate) fn change_list<T>(
        &mut self,
        change: impl FnOnce(&mut List, &Pages) -> Result<T, Reply>,
    ) -> Result<T, Reply> {
        self.list()?;
        let mut list = if let Some(Opened::List(it)) = self.take() { it } else { List::default() };
        let result = change(&mut list, &self.pages);
        self.put_back(Opened::List(list), result)
    }

    fn take(&mut self) -> Option<Opened> {
        self.held.take()?.opened.into_inner()?
    }

    fn put_back<T>(&mut self, opened: Opened, result: Result<T, Reply>) -> Result<T, Reply> {
        self.is_written |= result.is_ok();
        self.held = Held::of(opened);
        self.deadline = self.deadline.filter(|_| self.held.is_some());
        result
    }

    /// Changes its collection of this kind. An absent key has an empty one, and one that ends up
    /// empty deletes the key.
    pub(crate) fn change<T>(
        &mut self,
        kind: Kind,
        change: impl FnOnce(&mut Collection) -> Result<T, TooLarge>,
    ) -> Result<T, Reply> {
        self.collection(kind)?;
        let mut collection = match self.take() {
            Some(Opened::Other(collection)) => collection,
            _ => Collection::new(kind).into(),
        };
        let result = change(&mut collection).map_err(Reply::from);
        collection.compact();
        self.put_back(Opened::Other(collection), result)
    }

    /// Stores a new collection with no deadline, whatever it holds. Replies with its length.
    pub(crate) fn replace(&mut self, new: Result<Collection, TooLarge>) -> Result<Reply, Reply> {
        let new = new?;
        let length = Reply::count(new.len());
        (self.held, self.deadline, self.is_written) =
            (Held::of(Opened::Other(new.into())), None, true);
        Ok(length)
    }

    /// Takes over another key's content, with its deadline.
    pub(crate) fn assign(&mut self, other: Self) {
        (self.held, self.deadline, self.is_written) = (other.held, other.deadline, true);
    }

    pub(crate) fn set_deadline(&mut self, deadline: Option<Micros>) {
        (self.deadline, self.is_written) = (deadline, true);
    }

    pub(crate) fn delete(&mut self) {
        (self.held, self.deadline, self.is_written) = (None, None, true);
        self.was_deleted = true;
    }
}

/// Moves a content's bytes into another kind of buffer.
pub fn convert<A: Into<B>, B>(Content { kind, deadline, bytes }: Content<A>) -> Content<B> {
    Content { kind, deadline, bytes: bytes.into() }
}
