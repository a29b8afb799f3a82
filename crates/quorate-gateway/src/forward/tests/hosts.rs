//! One origin's jobs at a home, with no link between them.

use std::sync::Arc;
use std::time::Duration;

use quorate_client::keys::Role;
use quorate_commands::Effect;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::Instant;

use super::releases::{parse, update};
use super::{PATIENCE, gateway, served_gateway};
use crate::action::Action;
use crate::budget::{Account, Budget};
use crate::forward::host::Host;
use crate::forward::{Finish, Homes, Job, Work};
use crate::guest::Guest;
use crate::judge::Judge;
use crate::limits::WORKERS;
use crate::order::{Received, Write};
use crate::resources::Resources;
use crate::transaction::Transaction;

fn host(homes: Arc<Homes>) -> Host {
    let account = Account::new(Budget::new(1 << 30));
    let resources = Resources::new(homes.settings.clients.clone(), &account.reservation());
    let (scripts, origin, workers) = Default::default();
    Host { homes, resources, scripts, account, origin, workers }
}

#[tokio::test]
async fn a_home_notes_that_it_lacked_the_time_for_a_hot_key_but_not_for_a_follower() {
    for is_hot in [false, true] {
        let (homes, _cluster) = gateway(Role::Writer);
        let (_, Effect::Each(action, _)) = parse("append k 1") else { panic!("it has one key") };
        let hot = is_hot.then(|| homes.settings.client().id("k"));
        let work = update(Action::Apply(action), None);
        let (host, job) = (host(homes), Job::Write { hot, caller: Write::SAMPLE, work });
        let deadline = Instant::now() + Duration::from_millis(50);
        let finish = host.run((1, job), unbounded_channel().0, deadline).await;
        assert!(matches!(finish, Finish::Failed(_)));
        assert_eq!(host.homes.has_failed(), is_hot);
    }
}

#[tokio::test]
async fn a_slow_script_at_a_home_needs_none_of_the_workers_that_its_origins_callers_share() {
    let (homes, _cluster) = served_gateway(PATIENCE);
    let (hot, host) = (Some(homes.settings.client().id("k")), host(homes));
    let _taken = host.resources.workers.try_acquire_many(WORKERS as u32).unwrap();
    let mut eval = host.scripts.calling("incr", &["k".into()]);
    (eval.invocation.keys, eval.is_read_only) = (vec!["k".into(), "j".into()], false);
    for habit in [&eval.habits.has_run, &eval.habits.writes, &eval.habits.is_slow] {
        habit.set(true);
    }
    let mut script = Transaction::of_script(eval).unwrap();
    let (questions, mut asked) = unbounded_channel();
    let guest = Guest::new(0, Write::SAMPLE, questions.clone());
    script.order = Some((Judge::Guest(guest), Received::default()));
    let work = Work::Transact(script.pack().unwrap());
    let job = Job::Write { hot, caller: Write::SAMPLE, work };
    tokio::select! {
        _ = host.run((1, job), questions, Instant::now() + PATIENCE) => panic!("it never ran"),
        question = asked.recv() => assert!(question.is_some()),
    }
}
