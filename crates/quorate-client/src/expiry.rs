//! The calls that set and show a key's deadline. No call returns a key that has expired.

use std::time::{Duration, Instant};

use quorate_protocol::certificate::Certificate;
use quorate_protocol::client::{Operation, Success, Times};
use quorate_protocol::envelope::{Content, Envelope, Space, into_content};
use quorate_protocol::time::{Micros, Now};

use crate::client::{catch_panic, vetoable};
use crate::pending::{Finish, Name};
use crate::{Client, Error, MAX_VALUE, Pending, Reason, Updated, Version};

/// The plaintext that `function` wants written after `found`, if it changes anything.
pub(crate) fn change_content(
    name: &[u8],
    found: Option<&[u8]>,
    function: impl FnOnce(&mut Option<Content>),
) -> Result<Option<Vec<u8>>, Reason> {
    let old = Envelope::of(Space::User, name, found)?;
    let mut content = old.content.map(|content| content.owned());
    catch_panic(|| function(&mut content))?;
    let new = Envelope { content: content.as_ref().map(Content::borrowed), ..old };
    match new.value().map_or(0, <[u8]>::len) {
        length if length > MAX_VALUE => Err(Reason::ValueTooLong(length)),
        _ => Ok((new != old).then(|| new.encode())),
    }
}

impl Client {
    /// Writes `value`, whatever the key holds, and has it expire after `lifetime`. Unlike other calls,
    /// this does nothing until it is polled.
    pub async fn put_expiring(
        &self,
        name: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
        lifetime: Duration,
    ) -> Result<Certificate, Error> {
        let (client, deadline) = self.deadline_after(name.as_ref(), lifetime).await?;
        let deadline = Some(deadline());
        client.put_content(name, Content { deadline, ..Content::string(value) }).await
    }

    /// Has the key expire after `lifetime`, or never. Returns false if it is absent. Unlike other
    /// calls, this does nothing until it is polled.
    pub async fn expire(
        &self,
        name: impl AsRef<[u8]>,
        lifetime: Option<Duration>,
    ) -> Result<bool, Error> {
        let (client, deadline) = match lifetime {
            Some(lifetime) => {
                let (client, deadline) = self.deadline_after(name.as_ref(), lifetime).await?;
                (client, Some(deadline))
            }
            None => (self.clone(), None),
        };
        let set = move |content: &mut Option<Content>| {
            let deadline = deadline.as_ref().map(|deadline| deadline());
            content.iter_mut().for_each(|content| content.deadline = deadline);
        };
        // What it asks for may hold already, and yet an earlier write of unknown outcome could undo it.
        let (name, deletes) = (name.as_ref(), lifetime == Some(Duration::ZERO));
        let updated = client.start(name, [], || {
            let own_name = Name::from_slice(name);
            let (update, veto) = vetoable(move |found| {
                let old = Envelope::of(Space::User, &own_name, found)?;
                let same = (deletes || old.content.is_some()).then(|| old.encode());
                Ok(change_content(&own_name, found, &set)?.or(same))
            });
            (update, Finish::update_content(name, veto))
        });
        Ok(updated.await?.previous.is_some())
    }

    /// Reads the clocks. Returns a client with what is left of the timeout, and a function that gives
    /// the end of a `lifetime` that begins when it is called.
    async fn deadline_after(
        &self,
        name: &[u8],
        lifetime: Duration,
    ) -> Result<(Self, impl Fn() -> Micros + Send + use<>), Error> {
        let (began, asked) = (Instant::now(), Now::read());
        let times = self.times(name).await?;
        let answered = Instant::now();
        let later = times.advanced(asked, Now::read()).later;
        let deadline = move || {
            let time = lifetime.saturating_add(answered.elapsed()).as_micros();
            later.saturating_add(time.try_into().unwrap_or(Micros::MAX))
        };
        Ok((self.with_less_time(began.elapsed()), deadline))
    }

    /// The time by this machine's clock, and by those of the key's group. It fails if they differ by
    /// more than two seconds.
    pub fn times(&self, name: impl AsRef<[u8]>) -> Pending<Times> {
        let convert = |_: &[u8], success: Success| Ok(success.times.expect("it gives times"));
        self.start(name.as_ref(), [], || {
            (Operation::Clock(Now::read()), Finish::read(b"", convert))
        })
    }

    /// Like [`get`](Self::get), with the key's deadline, and for a value of any kind.
    pub fn get_content(&self, name: impl AsRef<[u8]>) -> Pending<Option<Content>> {
        self.start(name.as_ref(), [], || (Operation::Get, Finish::content(name.as_ref())))
    }

    /// Like [`get_content`](Self::get_content), with the key's version.
    pub fn get_versioned_content(
        &self,
        name: impl AsRef<[u8]>,
    ) -> Pending<(Option<Content>, Version)> {
        let convert = |name: &[u8], Success { found, version, .. }| {
            let version = Version(version.expect("a get succeeds only with a version"));
            Ok((into_content(name, found)?, version))
        };
        self.start(name.as_ref(), [], || (Operation::Get, Finish::read(name.as_ref(), convert)))
    }

    /// Like [`settle`](Self::settle), with the key's deadline, and for a value of any kind.
    pub fn settle_content(&self, name: impl AsRef<[u8]>) -> Pending<Option<Content>> {
        let name = name.as_ref();
        let absent = || Envelope::plain(name, None).encode();
        self.start(name, [], || (Operation::Settle(absent()), Finish::content(name)))
    }

    /// Like [`put`](Self::put), with a deadline. Count a new one from [`Times::later`].
    pub fn put_content(
        &self,
        name: impl AsRef<[u8]>,
        content: Content<impl AsRef<[u8]>>,
    ) -> Pending<Certificate> {
        let content = Some(content.borrowed());
        self.write(Envelope { content, ..Envelope::plain(name.as_ref(), None) })
    }

    /// Like [`update`](Self::update), but `function` changes the value and the deadline in place. If it
    /// changes neither, nothing is written.
    pub fn update_content(
        &self,
        name: impl AsRef<[u8]>,
        mut function: impl FnMut(&mut Option<Content>) + Send + 'static,
    ) -> Pending<Updated> {
        let name = name.as_ref();
        self.start(name, [], || {
            let own_name = Name::from_slice(name);
            let (update, veto) =
                vetoable(move |found| change_content(&own_name, found, &mut function));
            (update, Finish::update_content(name, veto))
        })
    }
}
