//! The calls that set and show a key's deadline. No call returns a key that has expired.

use std::time::{Duration, Instant};

use quorate_protocol::certificate::Certificate;
use quorate_protocol::client::{Operation, Times};
use quorate_protocol::composite::{Answer, Call, Mode, Update};
use quorate_protocol::envelope::Content;
use quorate_protocol::time::{Micros, Now};

use crate::pending::Finish;
use crate::{Client, Error, Pending, Updated, Version};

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
        let updated = self.rewrite_content(name.as_ref(), move |content| {
            let deadline = deadline.as_ref().map(|deadline| deadline());
            content.iter_mut().for_each(|content| content.deadline = deadline);
            // What it asks for may hold already, and yet an earlier write of unknown outcome could undo it.
            content.is_some() || lifetime == Some(Duration::ZERO)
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
        self.write(name.as_ref(), Some(content.borrowed()))
    }

    /// Like [`update`](Self::update), but `function` changes the value and the deadline in place. If it
    /// changes neither, nothing is written.
    pub fn update_content(
        &self,
        name: impl AsRef<[u8]>,
        mut function: impl FnMut(&mut Option<Content>) + Send + 'static,
    ) -> Pending<Updated> {
        self.rewrite_content(name.as_ref(), move |content| {
            function(content);
            false
        })
    }

    /// The same. If `function` returns true, the content is written even if it has not changed.
    fn rewrite_content(
        &self,
        name: &[u8],
        mut function: impl FnMut(&mut Option<Content>) -> bool + Send + 'static,
    ) -> Pending<Updated> {
        let update = Update::new(name, Mode::Modify, move |found| {
            let old = found.content.as_ref().map(Content::borrowed);
            let mut new = old.map(|content| content.owned());
            let writes = function(&mut new) || new.as_ref().map(Content::borrowed) != old;
            Ok(writes.then(|| new.into()))
        });
        self.start(name, [], || (update.into(), Finish::update_content()))
    }
}
