//! Parses the command line without repeating a secret or a value in an error.

use std::ffi::{OsStr, OsString};
use std::path::Path;

use clap::builder::{OsStringValueParser, TypedValueParser};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{Arg, ArgMatches, Command, Error, Parser};
use quorate_files::{Cause, holds_secret, is_word};

/// The arguments that are the user's data. Those may be anything, a secret file's text included.
const DATA: [&str; 3] = ["value", "expect", "prefix"];
/// The commands that take a key.
const KEYED: [&str; 7] = ["get", "put", "del", "cas", "settle", "ttl", "expire"];
const HYPHEN: &str = "put -- before a key or value that starts with a hyphen";

/// Exits with 2 on a mistake, and with 0 after printing help.
pub(crate) fn parse<T: Parser>() -> T {
    let words: Vec<OsString> = std::env::args_os().collect();
    let matches = hide_environment(T::command()).try_get_matches_from(&words);
    let matches = matches.unwrap_or_else(|error| explain(error, T::command(), &words).exit());
    let parsed =
        refuse_secrets(&T::command(), &matches).and_then(|()| T::from_arg_matches(&matches));
    parsed.unwrap_or_else(|error| error.exit())
}

/// Refuses an empty argument, which is what a script's unset variable gives.
pub(crate) fn not_empty(advice: &'static str) -> impl TypedValueParser<Value = OsString> {
    OsStringValueParser::new()
        .try_map(move |word| if word.is_empty() { Err(advice) } else { Ok(word) })
}

/// Help would otherwise show what each environment variable holds.
fn hide_environment(command: Command) -> Command {
    let hide = |each: Arg| if each.get_env().is_some() { each.hide_env_values(true) } else { each };
    command.mut_args(hide).mut_subcommands(hide_environment)
}

fn mistake(message: impl std::fmt::Display) -> Error {
    Error::raw(ErrorKind::InvalidValue, format!("{message}\n"))
}

fn is_secret(word: &OsStr) -> bool {
    holds_secret(&word.to_string_lossy()) && !Path::new(word).exists()
}

/// Any argument but data may end up in a message, a log or a file's name.
fn refuse_secrets(command: &Command, matches: &ArgMatches) -> Result<(), Error> {
    let is_keyed = KEYED.contains(&command.get_name());
    let is_data = |id: &str| DATA.contains(&id) || (is_keyed && id == "key");
    for argument in command.get_arguments().filter(|each| !is_data(each.get_id().as_str())) {
        let id = argument.get_id().as_str();
        if matches.get_raw(id).is_some_and(|mut values| values.any(is_secret)) {
            let name = argument.get_long().map_or(id.to_uppercase(), |long| format!("--{long}"));
            return Err(mistake(format_args!("{name}: {}", Cause::SecretAsPath)));
        }
    }
    let Some((name, matches)) = matches.subcommand() else { return Ok(()) };
    command.find_subcommand(name).map_or(Ok(()), |command| refuse_secrets(command, matches))
}

fn explain(mut error: Error, command: Command, words: &[OsString]) -> Error {
    let quoted = match error.kind() {
        ErrorKind::DisplayHelp if has_data_like_help(command, words) => {
            return mistake(format_args!("nothing was done: {HYPHEN}. For help, give no key"));
        }
        ErrorKind::InvalidValue | ErrorKind::ValueValidation
            if words.iter().any(|word| is_secret(word)) =>
        {
            let argument = error.get(ContextKind::InvalidArg).unwrap_or(&ContextValue::None);
            return mistake(format_args!("invalid value for '{argument}'"));
        }
        ErrorKind::MissingRequiredArgument => {
            // They are listed with the key last, which reads as the order to give them in.
            if let Some(ContextValue::Strings(mut missing)) = error.remove(ContextKind::InvalidArg)
            {
                missing.sort_by_key(|argument| argument != "<KEY>");
                error.insert(ContextKind::InvalidArg, ContextValue::Strings(missing));
            }
            return error;
        }
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        ErrorKind::TooManyValues => ContextKind::InvalidValue,
        _ => return error,
    };
    let word = error.get(quoted).map(ToString::to_string).unwrap_or_default();
    let is_misspelt = error.get(ContextKind::SuggestedSubcommand).is_some();
    if !(is_word(&word) && (is_misspelt || word.starts_with("--"))) {
        error.insert(quoted, ContextValue::String("(not shown)".into()));
        let tip = match error.kind() {
            ErrorKind::UnknownArgument => format!("quote a value that has spaces, and {HYPHEN}"),
            _ => "it is left out here in case it is a secret".into(),
        };
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    }
    error
}

/// Whether what clap took for a call for help is more likely a key or a value, as in `put flag -h`
/// or `del -host`. Printing help there would exit with 0, as if the command had run.
fn has_data_like_help(command: Command, words: &[OsString]) -> bool {
    let is_help =
        |word: &&OsString| *word == "--help" || word.as_encoded_bytes().starts_with(b"-h");
    let rest = words.iter().filter(|word| !is_help(word));
    let Ok(matches) = command.ignore_errors(true).try_get_matches_from(rest) else { return false };
    matches.subcommand().is_some_and(|(name, matches)| {
        let is_exact = words.iter().filter(is_help).all(|word| word == "-h" || word == "--help");
        KEYED.contains(&name) && (matches.contains_id("key") || !is_exact)
    })
}
