//! Updates that a home makes for an origin, which consents to each write and may have to resolve it.

use std::sync::{Arc, mpsc};

use futures_channel::oneshot;
use quorate_client::{Client, Content, Pending, Rewrite};
use quorate_engine::composite::{Consent, Effect};

use crate::support::{PATIENCE, TestCluster};
use crate::unknown::append;

struct Origin(mpsc::Receiver<(Effect, oneshot::Sender<bool>)>, Pending<bool>);

impl Origin {
    /// Has `home` append `letter` to the key.
    fn append(home: &Client, name: &str, letter: u8) -> Self {
        let (ask, questions) = mpsc::channel();
        let consent: Consent = Arc::new(move |effect| {
            let (answerer, answer) = oneshot::channel();
            _ = ask.send((effect, answerer));
            Box::pin(async { answer.await == Ok(true) })
        });
        let terms = (Rewrite::Update, false);
        let update = home.rewrite_for((name.as_bytes(), consent), terms, move |key, _| {
            key.content.get_or_insert(Content::string(Vec::new())).bytes.push(letter);
            true
        });
        Self(questions, update)
    }

    fn question(&self) -> (Effect, oneshot::Sender<bool>) {
        self.0.recv_timeout(PATIENCE).unwrap()
    }

    fn answer(&self, consents: bool) -> Effect {
        let (effect, answer) = self.question();
        answer.send(consents).unwrap();
        effect
    }

    /// Answers all questions until the update ends. Gives the last, and whether the update has succeeded.
    fn answer_all(self, consents: bool) -> (Option<Effect>, bool) {
        let answer = |(effect, answer): (_, oneshot::Sender<_>)| (effect, answer.send(consents)).0;
        let last = self.0.iter().map(answer).last();
        (last, self.1.wait().inspect_err(|it| assert!(!it.is_outcome_unknown())).is_ok())
    }
}

fn value(client: &Client, name: &str) -> String {
    String::from_utf8(client.settle(name).wait().unwrap().unwrap_or_default()).unwrap()
}

#[test]
fn a_refusal_ends_only_its_own_update_and_the_shared_write_resolves_as_not_applied() {
    let cluster = TestCluster::start(1);
    let (home, other) = (cluster.client(), cluster.client());
    let first = Origin::append(&home, "k", b'a');
    let (_, answer) = first.question();
    let [willing, unwilling] = [b'b', b'c'].map(|letter| Origin::append(&home, "k", letter));
    home.get("they have both arrived").wait().unwrap();
    answer.send(true).unwrap();
    assert!(first.answer_all(true).1);

    let shared = willing.answer(true);
    assert_eq!(unwilling.answer(false), shared, "they are merged");
    let ((own, is_applied), (_, is_refused_applied)) =
        (willing.answer_all(true), unwilling.answer_all(false));
    assert!(is_applied && !is_refused_applied && value(&other, "k") == "ab");
    let resolved = [shared, own.unwrap()].map(|it| other.resolve_effect(it).wait().unwrap());
    assert_eq!(resolved, [false, true]);
}

#[test]
fn a_write_resolves_as_applied_after_many_others() {
    let cluster = TestCluster::start(1);
    let (home, other) = (cluster.client(), cluster.client());
    let effects = [(); 2].map(|()| Origin::append(&home, "k", b'a').answer_all(true).0.unwrap());
    (0..40).for_each(|_| drop(other.update("k", append).wait().unwrap()));
    assert!(effects.into_iter().all(|it| other.resolve_effect(it).wait().unwrap()));
}

/// The home stands still between the origin's consent and its own signature.
#[test]
fn a_write_that_has_consent_can_be_ended_and_is_then_not_made_again_without_more() {
    let cluster = TestCluster::start(1);
    let (home, other) = (cluster.client(), cluster.client());
    for (name, has_promise, resolves) in
        [("a", false, false), ("b", false, true), ("c", true, false), ("d", true, true)]
    {
        assert!(!has_promise || Origin::append(&home, name, b'a').answer_all(true).1);
        let origin = Origin::append(&home, name, b'b');
        let (effect, answer) = origin.question();
        match resolves {
            true => assert!(!other.resolve_effect(effect).wait().unwrap()),
            false => assert!(!value(&other, name).contains('b')),
        }
        answer.send(true).unwrap();
        assert!(!origin.answer_all(false).1);
        assert!(!value(&other, name).contains('b'));
    }
}

/// Servers that have restarted refuse the write, and the home shuts it out with a placeholder. No refusal may stop that.
#[test]
fn a_preempted_write_of_an_absent_key_is_shut_out_without_consent() {
    let mut cluster = TestCluster::start(1);
    let home = cluster.client();
    let origin = Origin::append(&home, "k", b'a');
    let (first, answer) = origin.question();
    cluster.servers.iter_mut().for_each(|server| server.start(|replica| replica));
    cluster.wait_until_voting();
    answer.send(true).unwrap();
    let (second, is_applied) = origin.answer_all(true);
    assert!(is_applied && value(&home, "k") == "a");
    let resolved = [first, second.unwrap()].map(|it| home.resolve_effect(it).wait().unwrap());
    assert_eq!(resolved, [false, true]);
}
