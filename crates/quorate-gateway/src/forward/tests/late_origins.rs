//! A home with real servers, whose origin is scripted.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use quorate_commands::Effect;
use quorate_protocol::wire::write_frame;
use tokio::time::{sleep, timeout};

use super::releases::{link, parse, update};
use super::{PATIENCE, served_gateway};
use crate::action::Action;
use crate::forward::pipe::Pipe;
use crate::forward::{Finish, Job, Request, Response};
use crate::order::Write;

struct Origin(Pipe, VecDeque<Response>);

impl Origin {
    /// Has the home append the job's number to the key, and waits until that asks for consent.
    async fn append(&mut self, number: u64) {
        let (_, Effect::Each(action, _)) = parse(&format!("append k {number}")) else {
            panic!("it has one key")
        };
        let work = update(Action::Apply(action), None);
        let job = Job::Write { hot: None, caller: Write::SAMPLE, work };
        write_frame(&mut self.0.output, &Request::Run(number, PATIENCE.as_micros() as u64, job));
        assert!(matches!(self.response().await, Response::Question(it) if it.number == number));
    }

    /// Answers the last question and any more in one way, or not at all, until the job ends.
    async fn finish(&mut self, consent: Option<bool>) -> Finish {
        loop {
            consent
                .into_iter()
                .for_each(|it| write_frame(&mut self.0.output, &Request::Consent(it)));
            if let Response::Finished(_, finish) = self.response().await {
                return finish;
            }
        }
    }

    async fn response(&mut self) -> Response {
        let next = poll_fn(|cx| {
            self.0.send(cx).unwrap();
            self.0.receive(cx, |response| self.1.push_back(response)).unwrap();
            self.1.retain(|it| matches!(it, Response::Question(_) | Response::Finished(..)));
            self.1.pop_front().map_or(Poll::Pending, Poll::Ready)
        });
        timeout(PATIENCE, next).await.unwrap()
    }
}

#[tokio::test]
async fn a_home_goes_on_without_a_late_origin_and_takes_its_late_consent_for_no_write() {
    let (homes, _cluster) = served_gateway(Duration::from_secs(4));
    let (client, tick) = (homes.settings.client(), homes.settings.tick());
    let mut origin = Origin(link(homes).await, VecDeque::new());
    origin.append(1).await;
    assert!(matches!(origin.finish(None).await, Finish::Dismissed));
    assert_eq!(client.settle("k").await.unwrap(), None);

    // The link outlasts any patience for one answer.
    sleep(10 * tick).await;
    origin.append(2).await;
    write_frame(&mut origin.0.output, &Request::Consent(true));
    assert!(matches!(origin.finish(Some(false)).await, Finish::Failed(_)));
    origin.append(3).await;
    assert!(matches!(origin.finish(Some(true)).await, Finish::Committed));
    assert_eq!(client.settle("k").await.unwrap().unwrap(), b"3");
}
