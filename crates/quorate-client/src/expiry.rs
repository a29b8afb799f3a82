//! The calls that set and show a key's deadline. No call returns a key that has expired.

use std::time::Duration;

use bytes::Bytes;
use quorate_engine::client::{Operation, Times};
use quorate_engine::composite::{Answer, Call, Mode, Update};
use quorate_engine::envelope::Content;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::time::{Micros, Now};

use crate::lists::check_head;
use crate::pending::Finish;
use crate::{Client, Error, Pending, Updated, Version};

/// The end of a lifetime that begins now.
fn deadline_after(times: Times, lifetime: Duration) -> Micros {
    times.later.saturating_add(lifetime.as_micros().try_into().unwrap_or(Micros::MAX))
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
        let (name, value) = (name.as_ref(), value.as_ref());
        let pending = self.start(name, [Some(value)], || {
            let content = Content::string(Bytes::copy_from_slice(value));
            let put = Update::timed(name, Mode::Put, move |_, times| {
                let deadline = Some(deadline_after(times, lifetime));
                Ok(Some(Some(Content { deadline, ..content.clone() }).into()))
            });
            (Update { bytes: name.len() + value.len(), ..put }.into(), Finish::put())
        });
        pending.await
    }

    /// Has the key expire after `lifetime`, or never. Returns false if it is absent. Unlike other
    /// calls, this does nothing until it is polled.
    pub async fn expire(
        &self,
        name: impl AsRef<[u8]>,
        lifetime: Option<Duration>,
    ) -> Result<bool, Error> {
        let set = move |found: Option<&Content<Bytes>>, deadline| {
            let content = found.cloned().map(|content| Content { deadline, ..content });
            // What it asks for may hold already, and yet an earlier write of unknown outcome could undo it.
            Ok((content.is_some() || lifetime == Some(Duration::ZERO)).then(|| content.into()))
        };
        let name = name.as_ref();
        let update = match lifetime {
            Some(lifetime) => Update::timed(name, Mode::Modify, move |found, times| {
                set(found.content.as_ref(), Some(deadline_after(times, lifetime)))
            }),
            None => Update::new(name, Mode::Modify, move |found| set(found.content.as_ref(), None)),
        };
        let updated = self.start(name, [], || (update.into(), Finish::update_content()));
        Ok(updated.await?.previous.is_some())
    }

    /// The time by this machine's clock, and by those of the key's group. It fails if they differ by
    /// more than two seconds.
    pub fn times(&self, name: impl AsRef<[u8]>) -> Pending<Times> {
        let convert = |answer: Answer| Ok(answer.times.expect("it gives times"));
        let clock = || (Operation::Clock(Now::read()).into(), Finish::read(b"", convert));
        self.start(name.as_ref(), [], clock)
    }

    /// Like [`get`](Self::get), with the key's deadline, and for a value of any kind.
    pub fn get_content(&self, name: impl AsRef<[u8]>) -> Pending<Option<Content>> {
        self.start(name.as_ref(), [], || (Call::Get, Finish::content(name.as_ref())))
    }

    /// Like [`get_content`](Self::get_content), with the key's version.
    pub fn get_versioned_content(
        &self,
        name: impl AsRef<[u8]>,
    ) -> Pending<(Option<Content>, Version)> {
        let convert = |answer: Answer| {
            let version = Version::of(&answer);
            Ok((answer.content, version))
        };
        self.start(name.as_ref(), [], || (Call::Get, Finish::read(name.as_ref(), convert)))
    }

    /// Like [`settle`](Self::settle), with the key's deadline, and for a value of any kind.
    pub fn settle_content(&self, name: impl AsRef<[u8]>) -> Pending<Option<Content>> {
        let name = name.as_ref();
        self.start(name, [], || (Update::settle(name).into(), Finish::content(name)))
    }

    /// Like [`put`](Self::put), with a deadline. Count a new one from [`Times::later`].
    pub fn put_content(
        &self,
        name: impl AsRef<[u8]>,
        content: Content<impl AsRef<[u8]>>,
    ) -> Pending<Certificate> {
        if let Err(reason) = check_head(Some(content.borrowed()), None) {
            return Pending::refused(reason);
        }
        self.write(name.as_ref(), Some(content.borrowed()))
    }

    /// Writes a content if the key has the `required` version, and returns whether it had.
    pub(crate) async fn put_if_version(
        &self,
        name: &[u8],
        required: Option<Version>,
        content: Content,
    ) -> Result<bool, Error> {
        let put = Update::new(name, Mode::Modify, move |_| Ok(Some(Some(content.clone()).into())));
        let put = Update { required: required.map(|version| version.0), ..put };
        Ok(self.start(name, [], || (put.into(), Finish::update_content())).await?.wrote())
    }

    /// Like [`update`](Self::update), but `function` changes the value and the deadline in place. If it
    /// changes neither, nothing is written.
    pub fn update_content(
        &self,
        name: impl AsRef<[u8]>,
        mut function: impl FnMut(&mut Option<Content>) + Send + 'static,
    ) -> Pending<Updated> {
        let name = name.as_ref();
        let update = Update::new(name, Mode::Modify, move |found| {
            let old = found.content.as_ref().map(Content::borrowed);
            let mut new = old.map(|content| content.owned());
            function(&mut new);
            check_head(new.as_ref().map(Content::borrowed), old)?;
            let writes = new.as_ref().map(Content::borrowed) != old;
            Ok(writes.then(|| new.into()))
        });
        self.start(name, [], || (update.into(), Finish::update_content()))
    }
}
