//! A connection's own state: its handshake, and whether it may run commands.

use std::borrow::Cow;
use std::fmt::Display;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_commands::{Effect, too_distant};

use crate::action::{Action, Reads};
use crate::blocking::pop::Pop;
use crate::call::Call;
use crate::command::{self, COMMANDS, Command, Gather, Handler, Plan, Work, check_keys, is};
use crate::describe::REDIS_VERSION;
use crate::guesses::{Guess, Source};
use crate::library::{Library, Release, UNSUPPORTED};
use crate::listing::Listings;
use crate::lost_read::LostRead;
use crate::metrics::Metrics;
use crate::order::Arrivals;
use crate::receipt::Receipt;
use crate::resp::{Excess, Protocol, Reply, integer, ping, quote, unknown_subcommand};
use crate::scripts::{Compiler, Eval, Form, Scripts, Sent, is_too_large, no_script, split_keys};
use crate::transaction::Transaction;
use crate::users::{self, DEFAULT_USER, Login, NOPERM, Rights, Users};

const MAX_CLIENT_NAME: usize = 1024;
const NO_FLUSH: &str = "this would delete every key, which only a gateway with --allow-flush does";

pub(crate) struct Session {
    id: i64,
    source: Source,
    users: Arc<Users>,
    /// Present while it is `authenticated`.
    login: Option<Login>,
    scripts: Arc<Scripts>,
    pub(crate) sent: Sent,
    /// The gateway's connections.
    pub(crate) arrivals: Weak<Arrivals>,
    pub(crate) listings: Weak<Listings>,
    pub(crate) metrics: Weak<Metrics>,
    name: Option<Bytes>,
    /// The keys under WATCH, and the commands since MULTI.
    transaction: Transaction,
    receipt: Receipt,
    /// Whether the last request was the EXEC of a receipt.
    pub(crate) insists: bool,
    /// Between MULTI and its EXEC or DISCARD.
    in_transaction: bool,
    /// Those by which the transaction's commands were checked.
    rights_at_multi: Option<Arc<Rights>>,
    /// Whether a command of the transaction has been refused, so that EXEC must fail.
    is_spoiled: bool,
    /// Whether it has a read, and whether a command of it has been refused that Redis would have taken.
    queues_read: bool,
    is_past_limit: bool,
    /// Present if its transaction will fail whole where Redis's might run, with what the commands that it left out
    /// could have read.
    unqueued: Option<LostRead>,
    /// Present if a limit has refused the last request, or a command of its transaction.
    pub(crate) lost_read: Option<LostRead>,
    /// Whether it names a script that this gateway does not know, so that EXEC must fail too.
    lacks_script: bool,
    /// Whether phpredis may have raised that refusal. Its caller then never sends EXEC, and would take
    /// QUEUED for the success of each later command.
    may_be_stranded: bool,
    /// Whether the last SELECT asked for a database that does not exist. Some clients go on after
    /// the error, and their commands are not meant for this one.
    wants_other_database: bool,
    /// Whether the peer has asked to be told when the values that it caches change.
    wants_tracking: bool,
    /// The blocking pop that it has yet to answer. No later request is interpreted meanwhile.
    pub(crate) pop: Option<Box<Pop>>,
    pub(crate) authenticated: bool,
    pub(crate) protocol: Protocol,
    pub(crate) library: Library,
    pub(crate) release: Release,
    /// Set once no further request may be read.
    pub(crate) ended: bool,
}

impl Session {
    pub(crate) fn new(id: i64, source: Source, users: Arc<Users>, scripts: Arc<Scripts>) -> Self {
        let login = users.greet(id as u64);
        Self {
            id,
            source,
            authenticated: login.is_some(),
            users,
            login,
            sent: scripts.sent(),
            scripts,
            arrivals: Weak::new(),
            listings: Weak::new(),
            metrics: Weak::new(),
            name: None,
            transaction: Transaction::default(),
            receipt: Receipt::default(),
            insists: false,
            in_transaction: false,
            rights_at_multi: None,
            is_spoiled: false,
            queues_read: false,
            is_past_limit: false,
            unqueued: None,
            lost_read: None,
            lacks_script: false,
            may_be_stranded: false,
            wants_other_database: false,
            wants_tracking: false,
            pop: None,
            protocol: Protocol::default(),
            library: Library::default(),
            release: Release::default(),
            ended: false,
        }
    }

    /// Whether a request must first wait for its script to be compiled on another thread. It must then be given again.
    pub(crate) fn defers(&mut self, words: &[Bytes]) -> bool {
        if let (Compiler::Idle, Some(login)) = (&self.sent.compiler, &self.login) {
            let is_allowed =
                || login.rights().check(&words[0].to_ascii_lowercase(), &words[1..]).is_ok();
            self.sent.compiler = self.scripts.compile_aside(words, is_allowed);
        }
        self.sent.compiler.is_busy()
    }

    /// Interprets a request of one word or more. Returns `None` if it deserves no reply, or is a blocking pop.
    pub(crate) fn interpret<'a>(&mut self, words: &'a [Bytes]) -> Option<Plan<'a>> {
        let (name, arguments) = words.split_first()?;
        self.note_intent(name, arguments);
        let command = command::find(name);
        let work = match command {
            Some(index) => self.run(&COMMANDS[index], arguments),
            // A web page can make a browser send lines of its choice, after these headers.
            None if is(name, "post") || is(name, "host:") => {
                tracing::warn!(connection = self.id, "closing a connection that spoke HTTP");
                self.ended = true;
                return None;
            }
            None => {
                let key = command::key_of_left_out(name, arguments);
                self.note_lost(LostRead::new(key.is_some().into(), key));
                Err(self.refuse(self.library.unsupported(self.protocol, command::unknown(name))))
            }
        };
        self.sent.compiler = Compiler::Idle;
        self.pop.is_none().then_some(Plan { command, work })
    }

    /// Passes over a request that is refused unread, but keeps what it means for later ones.
    pub(crate) fn skip(&mut self, words: &[Bytes]) {
        let Some((name, arguments)) = words.split_first() else { return };
        self.sent.compiler = Compiler::Idle;
        self.note_intent(name, arguments);
        self.is_spoiled |= self.in_transaction;
        self.note_refused(name);
        if ["multi", "exec", "discard", "quit"].into_iter().any(|known| is(name, known)) {
            self.interpret(words);
            self.is_spoiled |= self.in_transaction;
        }
    }

    /// Notes that a command is refused with `error`, so that no part of its transaction runs.
    pub(crate) fn refuse(&mut self, error: Reply) -> Reply {
        self.is_spoiled |= self.in_transaction;
        self.may_be_stranded |= self.in_transaction
            && matches!(&error, Reply::Error(text) if text.starts_with(UNSUPPORTED));
        error
    }

    /// Refuses a request that is too large to be read. The manual gives `ERR` for a value past its limit.
    pub(crate) fn refuse_unread(&mut self, excess: Excess) -> Reply {
        self.refuse(match excess {
            Excess::Words(_) => self.library.unsupported(self.protocol, excess),
            Excess::Word(_) | Excess::Request(_) => Reply::error(excess),
        })
    }

    /// Whether a close would lose a `WATCH` or a `MULTI`.
    pub(crate) fn is_amid_transaction(&self) -> bool {
        self.in_transaction || self.transaction.has_watch()
    }

    /// Notes the name of a request that was too large to be read.
    pub(crate) fn note_oversized(&mut self, name: &[u8]) {
        self.note_refused(name);
        let reads = command::find(name).is_some_and(|index| COMMANDS[index].reads(&[]));
        match self.in_transaction {
            true => (self.is_past_limit, self.queues_read) = (true, self.queues_read || reads),
            false => self.lost_read = reads.then_some(LostRead::ANY_KEY),
        }
    }

    /// Notes the name of a command that Redis would have run. Without its WATCH, no transaction may.
    pub(crate) fn note_refused(&mut self, name: &[u8]) {
        if is(name, "watch") {
            self.is_spoiled = true;
            self.unqueued.get_or_insert(LostRead::new(Reads::Nothing, []));
        }
    }

    /// The memory that its unfinished transaction and its blocking pop take.
    pub(crate) fn bytes(&self) -> usize {
        self.transaction.memory() + self.pop.as_ref().map_or(0, |pop| pop.bytes)
    }

    /// Notes a request that would change what later ones mean, for whatever reason it is refused.
    fn note_intent(&mut self, name: &[u8], arguments: &[Bytes]) {
        match arguments {
            _ if is(name, "select") => self.wants_other_database |= arguments != ["0"],
            [word, mode, ..] if is(name, "client") => {
                // The peer expects fewer replies than it gets, and would take each for another's.
                self.ended |= is(word, "reply") && !is(mode, "on");
                self.wants_tracking |= is(word, "tracking") && !is(mode, "off");
                // Libraries ignore a refusal of their name, and behave no differently after it.
                if let [_, _, value] = arguments
                    && is(word, "setinfo")
                {
                    if is(mode, "lib-name") {
                        self.library = Library::named(value);
                        self.release.note_name(value);
                    } else if is(mode, "lib-ver") {
                        self.release.note_version(value);
                    }
                }
            }
            _ => {}
        }
    }

    fn run<'a>(&mut self, command: &Command, arguments: &'a [Bytes]) -> Result<Work<'a>, Reply> {
        let name = command.name;
        if !command.accepts(1 + arguments.len()) {
            if name == "exec" {
                self.end_transaction();
                return Err(Reply::Error(
                    "EXECABORT Transaction discarded because of: wrong number of arguments for \
                     'exec' command"
                        .into(),
                ));
            }
            return Err(self.refuse(Reply::wrong_arity(name)));
        }
        if !matches!(name, "auth" | "hello" | "quit" | "reset") {
            self.admit(name, arguments)?;
        }
        if self.in_transaction && !matches!(name, "exec" | "discard" | "quit" | "reset") {
            let queued = self.queue(command, arguments);
            self.queues_read |= command.reads(arguments);
            if queued.is_err() {
                self.note_lost(self.reach_of(command, arguments));
            }
            return Err(queued.map_or_else(|it| self.refuse(it), |()| Reply::status("QUEUED")));
        }
        if let Handler::Data(spec) = command.handler {
            let pop = Pop::of(spec, arguments);
            self.lost_read = pop.is_err().then(|| self.reach_of(command, arguments));
            self.pop = pop.map_err(|error| self.library.past_limit(self.protocol, error))?;
        }
        let work =
            if self.pop.is_some() { Err(Reply::Null) } else { self.work(command, arguments) };
        if work.is_err() && check_keys(&command.keys(arguments)).is_err() {
            self.lost_read = Some(self.reach_of(command, arguments));
        }
        work
    }

    /// Notes a command that is refused, although Redis may have run it.
    fn note_lost(&mut self, lost: LostRead) {
        match self.in_transaction {
            true => self.unqueued = Some(lost.join(self.unqueued.take()).bounded()),
            false => self.lost_read = Some(lost),
        }
    }

    /// What a command could have read, had it run.
    fn reach_of(&self, command: &Command, arguments: &[Bytes]) -> LostRead {
        let reads = match command.handler {
            Handler::Script(form) => self.scripts.reads(form, &arguments[0]),
            _ => command.reads(arguments).into(),
        };
        LostRead::new(reads, &command.keys(arguments))
    }

    /// One try of its blocking pop, whose user may have lost its rights while it waited.
    pub(crate) fn try_pop<'a>(
        &mut self,
        command: usize,
        arguments: &'a [Bytes],
    ) -> Result<Work<'a>, Reply> {
        let (command, login) = (&COMMANDS[command], self.login.as_mut().expect("it was admitted"));
        login.check(command.name.as_bytes(), arguments).map_err(Reply::Error)?;
        self.work(command, arguments)
    }

    /// Fails unless its user may run the command.
    fn admit(&mut self, name: &str, arguments: &[Bytes]) -> Result<(), Reply> {
        let Some(login) = &mut self.login else {
            return Err(Reply::Error("NOAUTH Authentication required.".into()));
        };
        let refusal = match (login.admit(name.as_bytes(), arguments), &self.rights_at_multi) {
            (Err(refusal), _) if name == "exec" => {
                format!("EXECABORT Transaction discarded because of: {refusal}")
            }
            (Err(refusal), _) => refusal,
            (Ok(()), Some(old)) if name == "exec" && !Arc::ptr_eq(old, login.rights()) => {
                login.count_refusal();
                format!("{NOPERM}The user's rights have changed since MULTI, so nothing was run")
            }
            (Ok(()), _) => return Ok(()),
        };
        if name == "exec" {
            self.end_transaction();
        }
        self.note_refused(name.as_bytes());
        Err(self.refuse(Reply::Error(refusal)))
    }

    fn login(&self) -> &Login {
        self.login.as_ref().expect("the command was admitted")
    }

    fn parse_script(&mut self, form: Form, arguments: &[Bytes]) -> Result<Eval, Reply> {
        let permit = self.login().permit();
        self.scripts.parse((form, arguments), (&mut self.sent, self.in_transaction), permit)
    }

    fn work<'a>(&mut self, command: &Command, arguments: &'a [Bytes]) -> Result<Work<'a>, Reply> {
        let each =
            |keys, action, gather| check_keys(keys).map(|()| Work::Each { keys, action, gather });
        let (library, protocol) = (self.library, self.protocol);
        let transact = |it: Transaction| Work::Call(Call::Transact(it.into()));
        let past_limit = |session: &mut Self, error| {
            session.lost_read = Some(session.reach_of(command, arguments));
            library.past_limit(protocol, error)
        };
        match &command.handler {
            Handler::Local => Err(self.answer(command.name, arguments)),
            Handler::Session if command.name == "exec" => {
                self.begin(command.name, arguments).map(Work::Call)
            }
            _ if let Err(error) = self.check_intent() => {
                self.note_refused(command.name.as_bytes());
                Err(error)
            }
            Handler::Session => self.begin(command.name, arguments).map(Work::Call),
            Handler::Script(form) => {
                let eval = self.parse_script(*form, arguments);
                let is_lost = eval.as_ref().is_err_and(is_too_large);
                self.lost_read = is_lost.then(|| self.reach_of(command, arguments));
                Transaction::of_script(eval?).map(transact).map_err(|it| past_limit(self, it))
            }
            Handler::Scripted => {
                Transaction::of_script(self.scripts.calling(command.name, arguments))
                    .map(transact)
                    .map_err(|it| past_limit(self, it))
            }
            Handler::List => {
                let rights = self.login().rights().clone();
                let listing =
                    self.listings.upgrade().map(|it| it.parse(command.name, arguments, rights));
                let refusal = || self.library.unsupported(self.protocol, NO_FLUSH);
                Ok(Work::Call(Call::List(
                    listing.transpose()?.flatten().ok_or_else(refusal)?.into(),
                )))
            }
            Handler::Remedy(action) => each(arguments, action.clone(), Gather::Only),
            Handler::Data(spec) => {
                let command = spec.parse(arguments, rand::random())?;
                match (command.keys, command.effect) {
                    (Cow::Borrowed(keys), Effect::Each(action, gather))
                        if keys.len() == 1 || action.is_read() =>
                    {
                        Ok(Work::Each { keys, action: Action::Apply(action), gather })
                    }
                    (keys, effect) => Transaction::bare(&keys, effect)
                        .map(transact)
                        .map_err(|it| past_limit(self, it)),
                }
            }
        }
    }

    /// Answers a command that concerns the connection alone.
    fn answer(&mut self, name: &str, arguments: &[Bytes]) -> Reply {
        match name {
            "script" => self.script(arguments),
            "unwatch" => self.unwatch(arguments),
            "ping" => ping(arguments),
            "echo" => Reply::Bulk(arguments[0].clone()),
            "hello" => self.hello(arguments),
            "auth" => self.auth(arguments),
            "acl" => self.acl(arguments),
            "client" => self.client(arguments),
            "select" => self.select(arguments),
            "quit" => self.quit(arguments),
            "reset" => self.reset(arguments),
            "multi" => self.multi(arguments),
            "discard" => self.discard(arguments),
            "command" => crate::describe::command(arguments),
            "config" => crate::describe::config(arguments),
            "info" => crate::info::info(self.metrics.upgrade(), arguments),
            _ => unreachable!("{name} is not local"),
        }
    }

    fn begin(&mut self, name: &str, arguments: &[Bytes]) -> Result<Call, Reply> {
        match name {
            "watch" => self.watch(arguments),
            "quorate.resolve" => resolve(self, arguments),
            "exec" => self.exec(arguments),
            _ => unreachable!("{name} begins no call"),
        }
    }

    fn check_intent(&self) -> Result<(), Reply> {
        let cause = match self {
            Self { wants_other_database: true, .. } => {
                "there is only database 0, and commands are refused until SELECT 0"
            }
            Self { wants_tracking: true, .. } => {
                "tracking is not supported, and commands are refused until CLIENT TRACKING OFF"
            }
            Self { may_be_stranded: true, .. } => {
                "a command of this transaction was refused, and so are the others until DISCARD"
            }
            _ => return Ok(()),
        };
        Err(self.library.unsupported(self.protocol, format_args!("not executed: {cause}")))
    }

    /// Adds a command to the transaction. As in Redis, a bad argument fails only its own command.
    /// One that only Quorate refuses spoils the transaction, since its sender expects it to run.
    fn queue(&mut self, command: &Command, arguments: &[Bytes]) -> Result<(), Reply> {
        let not_allowed = || {
            Reply::error(format_args!(
                "Command '{}' not allowed inside a transaction",
                command.name
            ))
        };
        self.check_intent()?;
        self.transaction.check_size()?;
        // A word is a slice of the input, all of which it would keep in memory.
        let arguments = &Vec::from_iter(arguments.iter().map(|word| Bytes::copy_from_slice(word)));
        self.receipt.add(command.name, arguments);
        match &command.handler {
            Handler::Local if command.name == "unwatch" => self.transaction.add_reply(Reply::OK),
            Handler::Local if matches!(command.name, "ping" | "echo" | "script") => {
                let is_load = command.name == "script" && is(&arguments[0], "load");
                match self.answer(command.name, arguments) {
                    error @ Reply::Error(_) if is_load => return Err(error),
                    reply => self.transaction.add_reply(reply),
                }
            }
            Handler::Script(form) => {
                let keys = split_keys(arguments).map(|(keys, _)| keys);
                keys.iter().try_for_each(|keys| check_keys(*keys))?;
                match self.parse_script(*form, arguments) {
                    Ok(eval) => self.transaction.add_script(eval.into()),
                    // Another gateway may have loaded it. A command that got `NOSCRIPT` would be sent again by
                    // ioredis, outside the transaction, and phpredis would hide that code even from `EXEC`.
                    Err(reply) if keys.is_ok() && form.by_digest => {
                        if self.library.may_hide_errors(self.protocol) {
                            let cause = "this gateway does not know the script, so load it first";
                            return Err(self.library.unsupported(self.protocol, cause));
                        }
                        self.lacks_script = true;
                        self.note_lost(LostRead::new(Reads::NamedKeys, &command.keys(arguments)));
                        self.transaction.add_reply(reply);
                    }
                    // Redis might have compiled it.
                    Err(reply) if keys.is_ok() => return Err(reply),
                    Err(reply) => self.transaction.add_reply(reply),
                }
            }
            Handler::Scripted => {
                self.transaction.add_script(self.scripts.calling(command.name, arguments).into());
            }
            // A remedy would not have its effect on earlier writes of unknown outcome.
            Handler::Local | Handler::Session | Handler::Remedy(_) | Handler::List => {
                return Err(not_allowed());
            }
            Handler::Data(spec) => {
                check_keys(spec.keys_of(arguments).unwrap_or_default().iter())?;
                match spec.parse(arguments, rand::random()) {
                    Ok(command) => self.transaction.add(&command.keys, command.effect),
                    Err(reply) if reply == too_distant() => return Err(reply),
                    Err(reply) => self.transaction.add_reply(reply),
                }
            }
        }
        self.transaction.check_size()
    }

    pub(crate) fn hello(&mut self, arguments: &[Bytes]) -> Reply {
        if let Err(error) = self.negotiate(arguments) {
            return error;
        }
        let fields = [
            ("server", Reply::text("quorate")),
            ("version", Reply::text(REDIS_VERSION)),
            ("proto", Reply::Integer(self.protocol as i64)),
            ("id", Reply::Integer(self.id)),
            ("mode", Reply::text("standalone")),
            ("role", Reply::text("master")),
            ("modules", Reply::Array(Vec::new())),
        ];
        Reply::Map(fields.map(|(name, value)| (Reply::text(name), value)).into())
    }

    fn negotiate(&mut self, arguments: &[Bytes]) -> Result<(), Reply> {
        let protocol = match arguments.first().map(|version| integer(version)) {
            None => self.protocol,
            Some(Some(2)) => Protocol::Resp2,
            Some(Some(3)) => Protocol::Resp3,
            Some(Some(_)) => Err(Reply::Error("NOPROTO unsupported protocol version".into()))?,
            Some(None) => Err(Reply::error("Protocol version is not an integer or out of range"))?,
        };
        let (mut login, mut name) = (None, self.name.clone());
        let mut options = arguments.get(1..).unwrap_or_default();
        while let Some((option, rest)) = options.split_first() {
            match rest {
                [user, password, rest @ ..] if is(option, "auth") => {
                    (login, options) = (Some((user, password)), rest);
                }
                [chosen, rest @ ..] if is(option, "setname") => {
                    (name, options) = (client_name(chosen)?, rest);
                }
                _ => Err(Reply::error("Syntax error in HELLO option"))?,
            }
        }
        if let Some((user, password)) = login {
            self.log_in(user, password)?;
        }
        if !self.authenticated {
            return Err(Reply::Error(
                "NOAUTH HELLO must be called with the client already authenticated, otherwise the \
                 HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client \
                 and select the RESP protocol version at the same time"
                    .into(),
            ));
        }
        (self.protocol, self.name) = (protocol, name);
        Ok(())
    }

    pub(crate) fn auth(&mut self, arguments: &[Bytes]) -> Reply {
        let result = match arguments {
            [_] if !self.users.need_login() => Err(Reply::error(
                "AUTH <password> called without any password configured for the default user. \
                 Are you sure your configuration is correct?",
            )),
            [password] => self.log_in(DEFAULT_USER.as_bytes(), password),
            [user, password] => self.log_in(user, password),
            _ => Err(Reply::syntax_error()),
        };
        result.err().unwrap_or(Reply::OK)
    }

    fn log_in(&mut self, user: &[u8], given: &[u8]) -> Result<(), Reply> {
        let login = self.users.log_in((self.id as u64, self.source), user, given);
        self.login = Some(login.map_err(|guess| match guess {
            Guess::TooSoon => Reply::error(
                "too many wrong passwords have come from this address; try again in a second",
            ),
            _ => {
                Reply::Error("WRONGPASS invalid username-password pair or user is disabled.".into())
            }
        })?);
        self.authenticated = true;
        Ok(())
    }

    pub(crate) fn acl(&mut self, arguments: &[Bytes]) -> Reply {
        let (word, rest) = (&arguments[0], &arguments[1..]);
        match (["whoami", "cat"].into_iter().find(|name| is(word, name)), rest) {
            (None, _) => Reply::error(format_args!(
                "unknown subcommand {}: only --users-file changes the gateway's users",
                quote(word)
            )),
            (Some("whoami"), []) => Reply::Bulk(self.login().name().to_owned().into()),
            (Some("cat"), []) => {
                Reply::Array(users::CATEGORIES.split(' ').map(Reply::text).collect())
            }
            (Some("cat"), [name]) => {
                match users::members(&String::from_utf8_lossy(name).to_lowercase()) {
                    Some(members) => Reply::Array(members.map(Reply::text).collect()),
                    None => Reply::error(format_args!("Unknown category {}", quote(name))),
                }
            }
            (Some(name), _) => Reply::wrong_arity(&format!("acl|{name}")),
        }
    }

    pub(crate) fn client(&mut self, arguments: &[Bytes]) -> Reply {
        let (word, rest) = (&arguments[0], &arguments[1..]);
        let known = ["id", "getname", "setname", "setinfo", "reply", "tracking", "kill"];
        let known = known.into_iter().find(|name| is(word, name));
        match (known, rest) {
            (None, _) => unknown_subcommand(word),
            (Some("id"), []) => Reply::Integer(self.id),
            (Some("kill"), [filter, id]) if is(filter, "id") => match integer(id) {
                // As in Redis, a connection passes over itself.
                Some(id @ 1..) => Reply::Integer(
                    (id != self.id
                        && self.arrivals.upgrade().is_some_and(|all| all.kill(id as u64)))
                    .into(),
                ),
                _ => Reply::error("client-id should be greater than 0"),
            },
            (Some("kill"), [_, ..]) => {
                self.library.unsupported(self.protocol, "CLIENT KILL takes only ID and one id")
            }
            (Some("getname"), []) => Reply::optional(self.name.clone()),
            (Some("setname"), [name]) => {
                client_name(name).map(|name| self.name = name).err().unwrap_or(Reply::OK)
            }
            (Some("setinfo"), [field, value]) if is(field, "lib-name") || is(field, "lib-ver") => {
                printable(field.escape_ascii(), value).err().unwrap_or(Reply::OK)
            }
            (Some("setinfo"), [field, _]) => {
                Reply::error(format_args!("Unrecognized option {}", quote(field)))
            }
            (Some("reply"), [mode]) if is(mode, "on") => Reply::OK,
            (Some("reply"), [_, ..]) => {
                Reply::error("CLIENT REPLY is not supported: every command gets a reply")
            }
            (Some("tracking"), [mode]) if is(mode, "off") => {
                self.wants_tracking = false;
                Reply::OK
            }
            (Some("tracking"), [_, ..]) => Reply::error(
                "CLIENT TRACKING is not supported: the gateway can't tell when a key changes",
            ),
            (Some(name), _) => Reply::wrong_arity(&format!("client|{name}")),
        }
    }

    pub(crate) fn script(&mut self, arguments: &[Bytes]) -> Reply {
        self.scripts.manage(arguments, &mut self.sent.compiler)
    }

    pub(crate) fn select(&mut self, arguments: &[Bytes]) -> Reply {
        match integer(&arguments[0]) {
            Some(0) => {
                self.wants_other_database = false;
                Reply::OK
            }
            Some(_) => Reply::error("DB index is out of range"),
            None => Reply::not_an_integer(),
        }
    }

    pub(crate) fn quit(&mut self, _: &[Bytes]) -> Reply {
        self.ended = true;
        Reply::OK
    }

    pub(crate) fn reset(&mut self, _: &[Bytes]) -> Reply {
        *self = Self {
            library: self.library,
            arrivals: self.arrivals.clone(),
            listings: self.listings.clone(),
            metrics: self.metrics.clone(),
            ..Self::new(self.id, self.source, self.users.clone(), self.scripts.clone())
        };
        Reply::status("RESET")
    }

    pub(crate) fn multi(&mut self, _: &[Bytes]) -> Reply {
        self.in_transaction = true;
        self.rights_at_multi = Some(self.login().rights().clone());
        Reply::OK
    }

    pub(crate) fn exec(&mut self, _: &[Bytes]) -> Result<Call, Reply> {
        if !self.in_transaction {
            return Err(Reply::error("EXEC without MULTI"));
        }
        let is_spoiled = self.is_spoiled || self.transaction.check_size().is_err();
        let queued = &self.transaction;
        self.lost_read = match self.unqueued.take() {
            _ if self.queues_read && self.is_past_limit => Some(LostRead::ANY_KEY),
            None if queued.check_size().is_ok() => None,
            unqueued => Some(LostRead::new(queued.reads(), queued.keys()).join(unqueued)),
        };
        self.insists = matches!(self.receipt, Receipt::Whole)
            && self.library == Library::RedisPy
            && !self.transaction.has_watch();
        let (lacks_script, mut transaction) = (self.lacks_script, self.end_transaction());
        transaction.must_resolve = self.insists || self.library.may_hide_errors(self.protocol);
        if is_spoiled {
            return Err(Reply::Error(
                "EXECABORT Transaction discarded because of previous errors.".into(),
            ));
        } else if lacks_script {
            return Err(self.library.exec_reply(transaction.queued().unwrap_or(0), no_script()));
        }
        Ok(Call::Transact(transaction.into()))
    }

    pub(crate) fn discard(&mut self, _: &[Bytes]) -> Reply {
        if !self.in_transaction {
            return Reply::error("DISCARD without MULTI");
        }
        self.end_transaction();
        Reply::OK
    }

    /// If it fails, the next EXEC does too.
    pub(crate) fn watch(&mut self, keys: &[Bytes]) -> Result<Call, Reply> {
        self.transaction.check_size()?;
        let watch = |key: &Bytes| Some((key.clone(), self.transaction.watch(key)?));
        let call = Call::Watch(keys.iter().filter_map(watch).collect());
        check_keys(keys).and(self.transaction.check_size()).map(|()| call)
    }

    pub(crate) fn unwatch(&mut self, _: &[Bytes]) -> Reply {
        self.end_transaction();
        Reply::OK
    }

    fn end_transaction(&mut self) -> Transaction {
        (self.in_transaction, self.is_spoiled, self.may_be_stranded) = (false, false, false);
        (self.lacks_script, self.rights_at_multi) = (false, None);
        (self.queues_read, self.is_past_limit, self.unqueued, self.receipt) = Default::default();
        std::mem::take(&mut self.transaction)
    }
}

pub(crate) fn resolve(_: &mut Session, arguments: &[Bytes]) -> Result<Call, Reply> {
    String::from_utf8_lossy(&arguments[0]).parse().map(Call::Resolve).map_err(Reply::error)
}

fn client_name(name: &[u8]) -> Result<Option<Bytes>, Reply> {
    if name.len() > MAX_CLIENT_NAME {
        return Err(Reply::error(format_args!(
            "Client names have at most {MAX_CLIENT_NAME} bytes."
        )));
    }
    printable("Client names", name)?;
    Ok((!name.is_empty()).then(|| Bytes::copy_from_slice(name)))
}

fn printable(what: impl Display, text: &[u8]) -> Result<(), Reply> {
    if text.iter().all(u8::is_ascii_graphic) {
        return Ok(());
    }
    Err(Reply::error(format_args!("{what} cannot contain spaces, newlines or special characters.")))
}
