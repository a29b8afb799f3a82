//! Reads and writes all of a list, in the stored form of a short one.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use bytes::Bytes;
use quorate_commands::{List, Pages};
use quorate_engine::composite::{Answer, Call, Runtime};
use quorate_protocol::time::{Micros, SECOND};

use super::fetch::{Calls, fetch};
use super::{Record, lock};
use crate::client::Direct;
use crate::collections::reason_of;
use crate::{Client, Content, Declared, Error, Kind, MAX_VALUE, Pager, Reason, Running, Version};

/// A list of up to this size is put as one record, and spills when it is next written.
pub(crate) const LARGEST_PUT: usize = 64 << 10;
/// The longest stored form that a list can have in memory.
pub(crate) const LARGEST: usize = u32::MAX as usize;
/// More pages than this are fetched for one list at a time.
const FEW_PAGES: usize = 16;

/// A list's elements, as many at a time as a transaction takes.
type Portions<'a> = Box<dyn Iterator<Item = Result<Vec<Bytes>, Error>> + Send + 'a>;

/// What a key is to be given.
pub(crate) enum Replacement<'a> {
    Record(Content),
    /// With its deadline.
    List(Portions<'a>, Option<Micros>),
}

impl Replacement<'_> {
    pub(crate) fn of(content: Content) -> Result<Self, Error> {
        let fits = content.bytes.len() <= MAX_VALUE && List::slot_of(&content).is_none();
        if content.kind != Kind::List || fits {
            return Ok(Self::Record(content));
        }
        let list = List::open(content.bytes.into()).filter(|list| list.slot().is_none());
        let (list, mut given) = (list.ok_or(Error::NotApplied(Reason::Malformed))?, 0);
        let portions = std::iter::from_fn(move || {
            let portion = list.portion(given, MAX_VALUE);
            given += portion.len();
            (!portion.is_empty()).then_some(Ok(portion))
        });
        Ok(Self::List(Box::new(portions), content.deadline))
    }
}

/// Either a call's result, or that it goes on if the key still has this version.
type Judgement = ControlFlow<bool, Option<Version>>;

/// Writes until that succeeds or `judge` ends the call. A version also changes by an expiry, a drop or a write
/// of the same value, so only a new reading shows whether the key must be left alone.
async fn write_while_allowed<J, W>(
    mut required: Option<Version>,
    judge: impl Fn() -> J,
    write: impl Fn(Option<Version>) -> W,
) -> Result<bool, Error>
where
    J: Future<Output = Result<Judgement, Error>>,
    W: Future<Output = Result<bool, Error>>,
{
    while !write(required).await? {
        match judge().await? {
            ControlFlow::Continue(version) => required = version,
            ControlFlow::Break(result) => return Ok(result),
        }
    }
    Ok(true)
}

fn writable(name: &[u8]) -> Declared {
    Declared { name: name.into(), may_write: true, required: None }
}

impl Client {
    /// Like [`get_versioned_content`](Self::get_versioned_content), but it gives all of a
    /// [long list](crate::collections), and not its head. Each of its gets has the client's timeout.
    pub fn get_whole(&self, name: impl AsRef<[u8]>) -> Running<(Option<Content>, Version)> {
        let (client, name) = (self.clone(), name.as_ref().to_vec());
        let found = self.get_versioned_content(&name);
        Running::new(async move {
            let (content, version) = found.await?;
            let found = Answer { content, version: Some(version.0), ..Answer::default() };
            let (head, whole) = client.complete(&name, found).await?;
            let version = Version::of(&head);
            Ok((whole.or(head.content), version))
        })
    }

    /// If a get has found a head, gives that or a newer answer, with all of any long list that it has.
    pub(crate) async fn complete(
        &self,
        name: &[u8],
        mut found: Answer,
    ) -> Result<(Answer, Option<Content>), Error> {
        let mut held = None;
        while let Some(head) = found.content.as_ref().filter(|it| List::slot_of(it).is_some()) {
            let pages: &Pages = held.get_or_insert_with(|| Pages::new(LARGEST));
            if let Some(whole) = join(head, pages)? {
                return Ok((found, Some(whole)));
            }
            let (client, pages, names) = (self.clone(), pages.clone(), [name.to_vec()].into());
            let is_current = self.spawner().spawn(async move {
                let is_large = pages.wanted().len() > FEW_PAGES;
                let _turn = if is_large { Some(client.lists().bulk.lock().await) } else { None };
                let calls = if is_large { Calls::Two } else { Calls::Many };
                fetch(|| client.clone(), &names, &pages, calls).await
            });
            if !is_current.await.map_err(Error::into_not_applied)? {
                found = Direct(self).start(self.id(name), Call::Get).await?;
                found.check_name(name).map_err(Error::NotApplied)?;
            }
        }
        Ok((found, None))
    }

    /// Like [`put_content`](Self::put_content), for all of a list of any length. The key takes it at one instant.
    pub fn put_whole(&self, name: impl AsRef<[u8]>, content: Content) -> Running<()> {
        if content.kind != Kind::List || content.bytes.len() <= LARGEST_PUT {
            let put = self.put_content(name, content);
            return Running::new(async { put.await.map(drop) });
        }
        let put =
            self.replace_whole(name.as_ref().into(), content, None::<fn(Option<&Content>) -> bool>);
        Running::new(async { put.await.map(drop) })
    }

    /// Gives the key this content, unless it holds something that `may_replace` refuses. Both are whole.
    pub(crate) fn replace_whole(
        &self,
        name: Vec<u8>,
        content: Content,
        may_replace: Option<impl Fn(Option<&Content>) -> bool + Send + 'static>,
    ) -> Running<bool> {
        let client = self.clone();
        Running::new(self.spawner().spawn(async move {
            let may_replace = may_replace.map(Mutex::new);
            let judge = || async {
                let Some(may_replace) = &may_replace else {
                    return Ok(ControlFlow::Continue(None));
                };
                let (held, version) = client.get_whole(&name).await?;
                let allows = catch_unwind(AssertUnwindSafe(|| lock(may_replace)(held.as_ref())));
                let allows = allows.map_err(|_| Error::NotApplied(Reason::Panicked))?;
                Ok(match held.as_ref() == Some(&content) {
                    false if allows => ControlFlow::Continue(Some(version)),
                    is_equal => ControlFlow::Break(is_equal),
                })
            };
            client.replace_if(&name, Replacement::of(content.clone())?, judge).await
        }))
    }

    /// Gives the key `new`, unless it has surely been written `since` it had that version.
    pub(crate) async fn replace_unless_written(
        &self,
        name: &[u8],
        new: Replacement<'_>,
        since: Version,
    ) -> Result<bool, Error> {
        let judge = || async {
            let (_, version) = self.get_versioned_content(name).await?;
            Ok(match since.was_written_before(version) {
                Some(true) => ControlFlow::Break(false),
                Some(false) | None => ControlFlow::Continue(Some(version)),
            })
        };
        self.replace_if(name, new, judge).await
    }

    /// Gives the key `new` at one instant, if `judge` lets it.
    pub(crate) async fn replace_if<J: Future<Output = Result<Judgement, Error>>>(
        &self,
        name: &[u8],
        new: Replacement<'_>,
        judge: impl Fn() -> J,
    ) -> Result<bool, Error> {
        let required = match judge().await? {
            ControlFlow::Continue(version) => version,
            ControlFlow::Break(result) => return Ok(result),
        };
        let (portions, deadline) = match new {
            Replacement::List(portions, deadline) => (portions, deadline),
            Replacement::Record(content) => {
                let put = |required| self.put_record(name, required, content.clone());
                return write_while_allowed(required, judge, put).await;
            }
        };
        let draft = &self.lists().name(Record::Draft(rand::random()));
        let publish = |required| async move {
            let take = move |own: &mut [Option<Content>]| {
                own[1].take().map(|it| own[0] = Some(Content { deadline, ..it }))
            };
            let keys = vec![Declared { required, ..writable(name) }, writable(draft)];
            let taken = self.transact_declared(keys, take).await?;
            taken.map_or(Ok(false), |it| it.value.map(|()| true).ok_or_else(expired))
        };
        let published = match self.write_draft(draft, portions).await {
            Ok(()) => write_while_allowed(required, judge, publish).await,
            Err(error) => Err(error.into_not_applied()),
        };
        if published != Ok(true) {
            drop(self.delete(draft));
        }
        published
    }

    async fn put_record(
        &self,
        name: &[u8],
        required: Option<Version>,
        content: Content,
    ) -> Result<bool, Error> {
        if content.kind != Kind::List {
            return self.put_if_version(name, required, content).await;
        }
        let set = move |own: &mut [_]| own[0] = Some(content.clone());
        let key = Declared { required, ..writable(name) };
        Ok(self.transact_declared(vec![key], set).await?.is_some())
    }

    /// Writes a list to a new key, a transaction at a time. Each of those gives it a lifetime.
    async fn write_draft(&self, draft: &[u8], portions: Portions<'_>) -> Result<(), Error> {
        for (number, portion) in portions.enumerate() {
            let lifetime = 30 * SECOND + 4 * self.timeout_micros();
            let deadline = Some(self.times(draft).await?.later + lifetime);
            let (is_first, portion) = (number == 0, portion?);
            let append = move |own: &mut [Option<Content<Bytes>>]| {
                let mut list = match &own[0] {
                    Some(content) => List::open(content.bytes.clone())?,
                    None => is_first.then(List::default)?,
                };
                list.append(&portion);
                own[0] = Some(Content { kind: Kind::List, deadline, bytes: list.encode()? });
                Some(())
            };
            let (pager, keys) = (Pager::new(self), vec![writable(draft)]);
            let appended =
                pager.transact((usize::MAX, None), keys, move |_, own, _, _, _| append(own).into());
            appended.await?.and_then(|it| it.value).ok_or_else(expired)?;
        }
        Ok(())
    }
}

fn expired() -> Error {
    Error::NotApplied(Reason::Refused(
        "the client paused for too long while it wrote a list".into(),
    ))
}

/// All of a long list, unless it lacks some pages.
pub(crate) fn join(head: &Content, pages: &Pages) -> Result<Option<Content>, Error> {
    let list = List::open(head.bytes.clone().into());
    let mut list = list.ok_or(Error::NotApplied(Reason::Malformed))?;
    match list.detach(pages) {
        Ok(()) => Ok(list.encode().map(|bytes| head.borrowed().map(|_| bytes.into()))),
        Err(error) if error.is_lack_of_pages() => Ok(None),
        Err(error) => Err(Error::NotApplied(reason_of(error))),
    }
}
