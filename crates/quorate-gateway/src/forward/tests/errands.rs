//! An origin whose homes are scripted.

use std::collections::{BTreeSet, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use quorate_client::keys::Role;
use quorate_client::{Cause, Error};
use quorate_engine::composite::Effect;
use quorate_protocol::time::Now;
use quorate_protocol::wire::write_frame;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::{PATIENCE, gateway, gateway_of, gateway_with, served_gateway};
use crate::action::KeyAction;
use crate::budget::{Account, Budget};
use crate::call::Call;
use crate::clients::tests::of_silent_groups;
use crate::command::Gather;
use crate::forward::errand::Errand;
use crate::forward::homes::{Links, Target};
use crate::forward::hot::Kind;
use crate::forward::pipe::Pipe;
use crate::forward::share::Share;
use crate::forward::{Finish, Homes, Job, PROTOCOL, Request, Response};
use crate::found::Done;
use crate::guest::{Proposal, Question};
use crate::judge::{Caller, Judge};
use crate::order::{Arrivals, Cutoffs, Reach, Received};
use crate::outcome::Failure;
use crate::resp::Reply;
use crate::scripts::Scripts;
use crate::snapshot::Snapshot;
use crate::store::Operation;
use crate::transaction::Transaction;

struct Scene {
    homes: Arc<Homes>,
    arrivals: Arc<Arrivals>,
    dialled: mpsc::UnboundedReceiver<Home>,
}

struct Home(Pipe, VecDeque<Request>);

fn attempt(number: u8) -> Effect {
    Effect::Attempt(format!("{number:046}").parse().unwrap())
}

impl Scene {
    async fn new() -> (Self, impl Sized) {
        let (scene, kept) = Self::cold().await;
        scene.heat();
        (scene, kept)
    }

    fn heat(&self) {
        let key = self.homes.settings.client().id("k");
        self.homes.with_hot(|hot| hot.mark(key, Instant::now() + PATIENCE));
    }

    async fn cold() -> (Self, impl Sized) {
        Self::of(gateway(Role::Writer)).await
    }

    /// The roster lists two other gateways.
    async fn of((homes, cluster): (Arc<Homes>, impl Sized)) -> (Self, impl Sized) {
        let (dialled, links) = Self::list(&homes, &[1, 2]).await;
        let arrivals = Arrivals::new(PATIENCE, || Now::read().wall, || u64::MAX).unwrap();
        (Self { homes, arrivals, dialled }, (cluster, links))
    }

    /// Has the roster list gateways with these `nonces`. Each takes one link.
    async fn list(homes: &Arc<Homes>, nonces: &[u64]) -> (mpsc::UnboundedReceiver<Home>, Links) {
        let (sender, dialled) = mpsc::unbounded_channel();
        let key = homes.settings.clients.borrow().access.key.clone();
        let tls = TlsAcceptor::from(quorate_net::twin_tls(&key, PROTOCOL).unwrap().1);
        let (mut roster, mut links) = (Vec::new(), Links::new());
        for &nonce in nonces {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            roster.push((nonce, listener.local_addr().unwrap()));
            let (tls, sender) = (tls.clone(), sender.clone());
            tokio::spawn(async move {
                let mut pipe = Pipe::new(tls.accept(listener.accept().await?.0).await?);
                write_frame(&mut pipe.output, &Response::Hello(nonce));
                _ = sender.send(Home(pipe, VecDeque::new()));
                std::io::Result::Ok(())
            });
        }
        homes.draw_routes(&roster, &mut links);
        (dialled, links)
    }

    fn caller(&self, connection: u64) -> (Judge, Received) {
        let sender = self.arrivals.sender(connection, &CancellationToken::new());
        let received = sender.receive(tokio::time::Instant::now());
        (Judge::Own(Caller { sender, due: Instant::now() + PATIENCE }), received)
    }

    /// Starts a write of connection 1. Gives when that was received, and its reply.
    fn write(&self) -> (Received, JoinHandle<Reply>) {
        let words = ["mset", "k", "1", "j", "1"].map(Bytes::from);
        let command = quorate_commands::parse(&words, 0).unwrap();
        self.start(Transaction::bare(&command.keys, command.effect).unwrap())
    }

    fn start(&self, mut transaction: Transaction) -> (Received, JoinHandle<Reply>) {
        let (judge, received) = self.caller(1);
        transaction.order = Some((judge, received));
        let room = Account::new(Budget::new(0)).reservation();
        let operation = Operation::Call(Call::Transact(transaction.into()), room);
        let errand = Errand { key: "k".into(), operation, deadline: Instant::now() + PATIENCE };
        let sent = errand.send(&self.homes).ok().expect("it has a home");
        let reply = async {
            match sent.await {
                Ok(Ok(Done::Reply(reply))) => reply,
                Ok(Err(failure)) => failure.into_reply(),
                _ => Reply::text("it runs at its origin"),
            }
        };
        (received, tokio::spawn(reply))
    }

    async fn home(&mut self) -> Home {
        timeout(PATIENCE, self.dialled.recv()).await.unwrap().unwrap()
    }
}

impl Home {
    async fn request(&mut self) -> Request {
        let next = poll_fn(|cx| {
            self.0.receive(cx, |request| self.1.push_back(request)).unwrap();
            if self.1.iter().any(|request| matches!(request, Request::Ping)) {
                self.1.retain(|request| !matches!(request, Request::Ping));
                write_frame(&mut self.0.output, &Response::Pong);
            }
            self.0.send(cx).unwrap();
            self.1.pop_front().map_or(Poll::Pending, Poll::Ready)
        });
        timeout(PATIENCE, next).await.unwrap()
    }

    async fn job(&mut self) -> (u64, Job) {
        let Request::Run(number, _, job) = self.request().await else { panic!("it is no job") };
        (number, job)
    }

    async fn ask(
        &mut self,
        number: u64,
        id: u8,
        admitted: (Received, Vec<u8>),
        reply: Reply,
    ) -> bool {
        let proposal = Proposal { admitted: vec![admitted], replies: vec![Ok(reply)] };
        let question = Question { number, effect: attempt(id), proposal };
        write_frame(&mut self.0.output, &Response::Question(question));
        matches!(self.request().await, Request::Consent(true))
    }

    async fn finish(&mut self, number: u64, finish: Finish) {
        write_frame(&mut self.0.output, &Response::Finished(number, finish));
        poll_fn(|cx| Poll::Ready(self.0.send(cx))).await.unwrap();
    }
}

#[tokio::test]
async fn a_write_whose_home_dies_after_consent_runs_again_only_if_the_last_attempt_aborted() {
    for has_committed in [false, true] {
        let (mut scene, _kept) = Scene::new().await;
        let ((received, reply), mut first) = (scene.write(), scene.home().await);
        let (number, _) = first.job().await;
        for id in [1, 2] {
            assert!(first.ask(number, id, (received, Vec::new()), Reply::Integer(id.into())).await);
        }
        drop(first);

        let mut second = scene.home().await;
        let (number, job) = second.job().await;
        assert!(matches!(job, Job::Resolve(id) if id == attempt(2)));
        second
            .finish(number, if has_committed { Finish::Committed } else { Finish::Declined })
            .await;
        if !has_committed {
            let (number, _) = second.job().await;
            assert!(second.ask(number, 3, (received, Vec::new()), Reply::Integer(3)).await);
            second.finish(number, Finish::Committed).await;
        }
        assert_eq!(reply.await.unwrap(), Reply::Integer(if has_committed { 2 } else { 3 }));
    }
}

#[tokio::test]
async fn a_write_whose_home_dies_before_consent_goes_to_the_next() {
    let (mut scene, _kept) = Scene::new().await;
    let (_, reply) = scene.write();
    scene.home().await.job().await;
    let mut second = scene.home().await;
    let (number, job) = second.job().await;
    assert!(matches!(job, Job::Write { .. }));
    second.finish(number, Finish::Declined).await;
    assert_eq!(reply.await.unwrap(), Reply::text("it runs at its origin"));
}

#[tokio::test]
async fn a_write_that_its_home_has_dismissed_is_sent_again_with_nothing_to_resolve() {
    let (mut scene, _kept) = Scene::new().await;
    let ((received, reply), mut home) = (scene.write(), scene.home().await);
    for (id, finish) in [(1, Finish::Dismissed), (2, Finish::Committed)] {
        let (number, job) = home.job().await;
        assert!(matches!(job, Job::Write { .. }));
        assert!(home.ask(number, id, (received, Vec::new()), Reply::Integer(id.into())).await);
        home.finish(number, finish).await;
    }
    assert_eq!(reply.await.unwrap(), Reply::Integer(2));
}

#[tokio::test]
async fn a_write_that_its_home_keeps_dismissing_runs_at_its_origin() {
    let (mut scene, _kept) = Scene::new().await;
    let ((_, reply), mut home) = (scene.write(), scene.home().await);
    for _ in 0..3 {
        let (number, _) = home.job().await;
        home.finish(number, Finish::Dismissed).await;
    }
    assert_eq!(
        timeout(PATIENCE / 8, reply).await.unwrap().unwrap(),
        Reply::text("it runs at its origin")
    );
}

/// Their ports answer nothing, as behind a firewall.
#[tokio::test(start_paused = true)]
async fn a_write_that_has_waited_for_homes_that_never_answer_runs_at_its_origin() {
    let ((scene, _kept), mut links) = (Scene::new().await, Links::new());
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    scene.homes.draw_routes(&[1, 2, 3, 4].map(|it| (it, silent.local_addr().unwrap())), &mut links);
    assert_eq!(scene.write().1.await.unwrap(), Reply::text("it runs at its origin"));
}

/// It answers every ping, and neither ends nor fails the write.
#[tokio::test]
async fn a_home_that_gets_nothing_done_is_checked_and_loses_its_writes_only_if_it_fails_that() {
    let (mut scene, _kept) = Scene::of(served_gateway(Duration::from_secs(16))).await;
    scene.heat();
    let ((received, reply), mut first) = (scene.write(), scene.home().await);
    let ((write, _), plain) = (first.job().await, || (received, Vec::new()));
    for (id, verdict) in
        [(1, Finish::Read(Vec::new())), (2, Finish::Failed(Failure::not_applied("cut off")))]
    {
        let (check, job) = first.job().await;
        assert!(matches!(job, Job::Check(_)));
        assert!(first.ask(write, id, plain(), Reply::OK).await, "it still has the write");
        first.finish(check, verdict).await;
    }

    let mut second = scene.home().await;
    let (number, job) = second.job().await;
    assert!(matches!(job, Job::Resolve(id) if id == attempt(2)));
    second.finish(number, Finish::Committed).await;
    assert_eq!(reply.await.unwrap(), Reply::OK);
    // The first link has stayed up, so it was the check that moved the write.
    assert!(matches!(first.job().await.1, Job::Check(_)));
    assert!(!first.ask(write, 3, plain(), Reply::OK).await);
}

#[tokio::test]
async fn a_home_that_leaves_its_keys_finishes_its_jobs_and_gets_no_more() {
    let (mut scene, _kept) = Scene::new().await;
    let ((received, reply), mut first) = (scene.write(), scene.home().await);
    let (number, _) = first.job().await;
    write_frame(&mut first.0.output, &Response::Share(Share::NONE));
    assert!(first.ask(number, 1, (received, Vec::new()), Reply::OK).await);
    let (_next, mut second) = (scene.write(), scene.home().await);
    assert!(matches!(second.job().await.1, Job::Write { .. }));
    first.finish(number, Finish::Committed).await;
    assert_eq!(reply.await.unwrap(), Reply::OK);
}

#[tokio::test]
async fn a_busy_home_gets_all_hot_keys_and_only_its_share_of_their_followers() {
    let (mut scene, _kept) = Scene::new().await;
    let ((received, _reply), mut first) = (scene.write(), scene.home().await);
    let (number, _) = first.job().await;
    let route = |names: &[Bytes]| scene.homes.route(names.iter(), Kind::Transaction);
    let busy = route(&["k".into()]).unwrap().link;
    write_frame(&mut first.0.output, &Response::Share(Share { part: 64, kept: None }));
    assert!(first.ask(number, 1, (received, Vec::new()), Reply::OK).await);

    let names = Vec::from_iter((0..1000).map(|key| Bytes::from(key.to_string())));
    let stays = |names: &&[Bytes]| route(names).is_some_and(|it| Arc::ptr_eq(&it.link, &busy));
    let follows = |cold: &&[Bytes]| {
        assert!(stays(&&["k".into()][..]));
        stays(cold)
    };
    assert!((150..350).contains(&names.chunks(1).filter(follows).count()));
    for name in &names {
        let id = scene.homes.settings.client().id(name);
        scene.homes.with_hot(|hot| hot.mark(id, Instant::now() + PATIENCE));
    }
    assert!(names.chunks(1).chain(names.windows(2)).all(|it| stays(&it)));
}

/// Two homes would take turns at their keys, which differ each time.
#[tokio::test]
async fn a_busy_home_keeps_large_transactions_if_their_keys_recur_and_the_others_go_back() {
    let (mut scene, _kept) = Scene::new().await;
    let ((received, _reply), mut first) = (scene.write(), scene.home().await);
    let (number, _) = first.job().await;
    let route = |names: &[Bytes]| scene.homes.route(names.iter(), Kind::Transaction);
    let busy = route(&["k".into()]).unwrap().link;
    write_frame(&mut first.0.output, &Response::Share(Share { part: 64, kept: None }));
    assert!(first.ask(number, 1, (received, Vec::new()), Reply::OK).await);

    let names = Vec::from_iter((0..40_000).map(|key| Bytes::from(key.to_string())));
    let stays = |names: &&[Bytes]| route(names).is_some_and(|it| Arc::ptr_eq(&it.link, &busy));
    let beside_a_merchant = |names| route(&["k".into()]).and(route(names)).is_some();
    assert!(
        !Vec::from_iter(names[..20_000].chunks(100).map(beside_a_merchant))[32..].contains(&true)
    );
    for name in names[20_000..].iter().step_by(400) {
        let id = scene.homes.settings.client().id(name);
        scene.homes.with_hot(|hot| hot.mark(id, Instant::now() + PATIENCE));
    }
    assert!(names[20_000..].chunks(100).filter(stays).count() > 160);
    assert!(names[..10].chunks(1).all(|small| stays(&small)), "they would meet the large ones");
}

/// The gateway has run no transaction on the key, and has sent nothing to their home.
#[tokio::test]
async fn an_update_goes_to_the_home_of_the_transactions_while_that_announces_its_key() {
    let (mut scene, _kept) = Scene::new().await;
    let homes = scene.homes.clone();
    let goes = || homes.route([&Bytes::from("k")].into_iter(), Kind::Update).is_some();
    let mut home = scene.home().await;
    assert!(!goes(), "an update takes its turn among so few gateways");

    write_frame(&mut home.0.output, &Response::Hot(vec![homes.settings.client().id("k")]));
    assert!(!home.ask(0, 1, (Received::default(), Vec::new()), Reply::OK).await);
    assert!(goes());
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(9)).await;
    assert!(!goes());
}

#[tokio::test]
async fn a_write_that_its_home_does_not_know_runs_at_its_origin_and_the_link_stays() {
    let (mut scene, _kept) = Scene::new().await;
    let ((_, reply), mut home) = (scene.write(), scene.home().await);
    let (number, _) = home.job().await;
    home.finish(number, Finish::Unsupported).await;
    assert_eq!(reply.await.unwrap(), Reply::text("it runs at its origin"));
    let (_next, (number_of_next, _)) = (scene.write(), home.job().await);
    assert_eq!(number_of_next, number + 1);
}

#[tokio::test]
async fn an_origin_consents_to_no_write_that_it_would_not_apply_itself() {
    let (mut scene, _kept) = Scene::new().await;
    let ((received, reply), mut home) = (scene.write(), scene.home().await);
    let ((number, _), plain) = (home.job().await, || (received, Vec::new()));
    let large = Reply::Bulk(vec![0; 100_000].into());
    assert!(!home.ask(number, 1, plain(), large).await, "the reply has no room");

    let ((later, at), mut cutoffs) = (scene.caller(2), Cutoffs::default());
    later.raise(at, (Reach::All, false), &mut cutoffs);
    assert!(!home.ask(number, 2, (received, cutoffs.encode()), Reply::OK).await, "it is ended");

    assert!(home.ask(number, 3, plain(), Reply::OK).await);
    home.finish(number, Finish::Read(vec![Ok(Reply::NullArray)])).await;
    assert_eq!(reply.await.unwrap(), Reply::NullArray);
    assert!(!home.ask(number, 4, plain(), Reply::OK).await, "it has been answered");

    let ((received, _reply), (number, _)) = (scene.write(), home.job().await);
    assert!(scene.arrivals.kill(1));
    assert!(!home.ask(number, 5, (received, Vec::new()), Reply::OK).await, "it is killed");
}

#[tokio::test]
async fn a_write_that_a_busy_home_refuses_does_not_contend_with_it() {
    let (mut scene, _kept) = Scene::new().await;
    let (writes, mut home) = ([scene.write(), scene.write()], scene.home().await);
    for ((_, reply), cause) in writes.into_iter().zip([Cause::Overloaded, Cause::Locked]) {
        let ((number, _), refusal) = (home.job().await, Failure::from(Error::from(cause)));
        home.finish(number, Finish::Failed(refusal.clone())).await;
        assert_eq!(reply.await.unwrap(), refusal.into_reply());
    }
}

#[tokio::test]
async fn a_transaction_that_waits_at_its_origin_goes_home_once_its_key_is_hot() {
    let (mut scene, _kept) = Scene::cold().await;
    let (received, reply) = scene.write();
    tokio::task::yield_now().await;
    scene.heat();
    tokio::time::pause();
    tokio::time::advance(PATIENCE / 3).await;
    tokio::time::resume();
    let mut home = scene.home().await;
    let (number, _) = home.job().await;
    assert!(home.ask(number, 1, (received, Vec::new()), Reply::OK).await);
    home.finish(number, Finish::Committed).await;
    assert_eq!(reply.await.unwrap(), Reply::OK);
}

/// By itself it would look for a home after an eighth of its timeout.
#[tokio::test]
async fn a_transaction_that_waits_at_its_origin_leaves_as_soon_as_a_link_is_up() {
    let (mut scene, _kept) = Scene::cold().await;
    let (_write, mut home) = (scene.write(), scene.home().await);
    scene.heat();
    assert!(timeout(PATIENCE / 10, home.job()).await.is_ok());
}

#[tokio::test]
async fn a_transaction_whose_homes_have_all_died_goes_to_the_next_that_is_listed() {
    let (mut scene, _kept) = Scene::new().await;
    let (_, reply) = scene.write();
    for _ in 0..2 {
        scene.home().await.job().await;
    }
    while scene.homes.home_of(Target::Transactions).is_some() {
        tokio::task::yield_now().await;
    }
    tokio::task::yield_now().await;
    assert!(!reply.is_finished(), "it can no longer be recalled");
    let _links;
    (scene.dialled, _links) = Scene::list(&scene.homes, &[3]).await;
    assert!(matches!(scene.home().await.job().await.1, Job::Write { .. }));
}

/// On a busy machine, a run of any script can seem slow.
#[tokio::test]
async fn a_script_with_a_hot_key_goes_home_although_its_last_run_was_slow() {
    let (mut scene, _kept) = Scene::new().await;
    let mut eval = Scripts::default().calling("time", &[]);
    (eval.invocation.keys, eval.is_read_only) = (vec!["k".into(), "j".into()], false);
    [&eval.habits.has_run, &eval.habits.writes, &eval.habits.is_slow]
        .into_iter()
        .for_each(|it| it.set(true));
    let habits = eval.habits.clone();
    let _write = scene.start(Transaction::of_script(eval).unwrap());
    assert_eq!(scene.homes.sent.get(), 1);
    assert!(!habits.is_slow.get(), "its pipelines would never be merged again");
    assert!(matches!(scene.home().await.job().await.1, Job::Write { .. }));
}

#[tokio::test]
async fn only_other_followers_take_a_followers_room() {
    let (scene, _kept) = Scene::new().await;
    let _backlog = Vec::from_iter((0..300).map(|_| scene.write()));
    let follow = |number: usize| {
        scene.homes.route([&Bytes::from("k")].into_iter(), Kind::Transaction);
        scene.homes.route([&Bytes::from(number.to_string())].into_iter(), Kind::Transaction)
    };
    assert_eq!(Vec::from_iter((0..300).map_while(follow)).len(), 256);
    assert!(follow(0).is_some());
}

#[tokio::test]
async fn cold_transactions_follow_only_while_many_are_hot() {
    let (scene, _kept) = Scene::new().await;
    let goes = |name: &'static str, is_transaction| {
        let kind = if is_transaction { Kind::Transaction } else { Kind::Update };
        scene.homes.route([&Bytes::from(name)].into_iter(), kind).is_some()
    };
    assert!(!goes("k", false), "an update takes its turn among so few gateways");
    assert!(goes("k", true) && !goes("cold", true));
    assert!((0..8).all(|_| goes("k", true)) && goes("cold", true) && !goes("cold", false));
    assert!(!(0..64).all(|_| goes("cold", true)));
}

/// One that set out only when it had waited at its origin would have held up the home's, and lost that time.
#[tokio::test]
async fn large_transactions_go_home_at_once_although_none_of_their_keys_is_hot() {
    let (scene, _kept) = Scene::new().await;
    let route = |first: usize, count: usize| {
        let keys = Vec::from_iter((first..first + count).map(|key| Bytes::from(key.to_string())));
        scene.homes.route(keys.iter(), Kind::Transaction)
    };
    assert!(route(0, 8).is_none());
    let routes = [1000, 2000, 3000].map(|first| route(first, 200).expect("it has a home"));
    assert!(routes.iter().all(|it| it.hot.is_some() && Arc::ptr_eq(&it.link, &routes[0].link)));
}

#[tokio::test]
async fn transactions_share_one_home_and_take_the_updates_of_their_keys_along() {
    let ((homes, _kept), mut links) = (gateway_of(Role::Writer, 2), Links::new());
    let other = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // This gateway is the first.
    homes.draw_routes(
        &[0, 1, 2, 3, 4].map(|nonce| (nonce, other.local_addr().unwrap())),
        &mut links,
    );
    let names = Vec::from_iter((0..40).map(|key| Bytes::from(key.to_string())));
    for name in &names {
        let id = homes.settings.client().id(name);
        homes.with_hot(|hot| hot.mark(id, Instant::now() + PATIENCE));
    }
    let homes_of = |kind| {
        let home = |name| homes.route([name].into_iter(), kind).map(|it| Arc::as_ptr(&it.link));
        Vec::from_iter(BTreeSet::from_iter(names.iter().map(home)))
    };
    assert!(matches!(homes_of(Kind::Update)[..], [Some(_), Some(_)]));
    assert!((0..8).all(|_| homes.route(names.iter(), Kind::Transaction).is_none()));
    assert_eq!([Kind::Update, Kind::Transaction].map(homes_of), [[None], [None]]);

    // Updates alone don't keep them there.
    tokio::time::pause();
    for _ in 0..8 {
        tokio::time::advance(Duration::from_secs(1)).await;
        for (name, user) in names.iter().flat_map(|it| [(it, 1), (it, 2)]) {
            let hot = Some(homes.settings.client().id(name));
            homes.host(([name].into_iter(), Kind::Update), (user, hot));
        }
    }
    assert!(matches!(homes_of(Kind::Update)[..], [Some(_), Some(_)]));
    assert_eq!(homes.with_hot(|hot| hot.news(&mut names.len().clone())), []);
}

/// The roster can't be read, so the routes are never drawn again.
#[tokio::test]
async fn hot_keys_follow_a_new_map_to_their_new_home() {
    let [(one_group, _first), (two_groups, _second)] =
        [1, 2].map(|groups| of_silent_groups(Role::Writer, 1, groups));
    let ((homes, renewals), mut links) = (gateway_with(one_group, PATIENCE), Links::new());
    let other = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = other.local_addr().unwrap();
    homes.draw_routes(&[1, 2, 3, 0].map(|nonce| (nonce, address)), &mut links);
    let names = Vec::from_iter((0..40).map(|key| Bytes::from(key.to_string())));
    for name in &names {
        let id = homes.settings.client().id(name);
        homes.with_hot(|hot| hot.mark(id, Instant::now() + PATIENCE));
    }
    let leaves = |name| homes.route([name].into_iter(), Kind::Update).is_some();
    assert!(!names.iter().any(leaves), "this gateway is the home of the only group");

    renewals.send_replace(Arc::new(two_groups));
    // The first tick is due at once, and the second is not.
    _ = timeout(homes.settings.tick() / 2, homes.clone().keep_up(address)).await;
    assert!(names.iter().any(leaves) && !names.iter().all(leaves));
}

#[tokio::test]
async fn a_snapshot_has_no_way_home_at_a_gateway_without_homes() {
    let (homes, _cluster) = gateway(Role::Writer);
    let has_way_home = || {
        let snapshot = Snapshot::new(&["a".into()], KeyAction::GetIfString, Gather::List);
        let room = Account::new(Budget::new(0)).reservation();
        let operation = Operation::Call(Call::Snapshot(snapshot.into()), room);
        let errand = Errand { key: "a".into(), operation, deadline: Instant::now() + PATIENCE };
        let kept = errand.send(&homes).err().expect("it starts here").operation;
        matches!(kept, Operation::Call(Call::Snapshot(it), _) if it.at_home.is_some())
    };
    assert!(!has_way_home());
    _ = timeout(Duration::ZERO, homes.clone().keep_up(([127, 0, 0, 1], 1).into())).await;
    assert!(has_way_home());
}
