//! Scripts, which say which attack runs when, and against whom.

use quorate_protocol::crypto::PublicKey;
use quorate_protocol::time::{MILLISECOND, Micros};
use serde::{Deserialize, Deserializer, de};

use super::catalog::AttackId;

/// The most steps in a script.
pub(super) const MAX_STEPS: usize = 64;

/// What a liar does. Steps run side by side. With none, it is honest.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Script {
    /// At most 64.
    #[serde(rename = "step")]
    pub steps: Vec<Step>,
}

/// One attack, or several in rotation, with its timing and its victims.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Step {
    /// If there are several, each liar goes through them from a place of its own.
    #[serde(rename = "attack", deserialize_with = "attacks")]
    pub attacks: Vec<AttackId>,
    /// How long each of several attacks runs.
    pub turn_ms: u32,
    /// When the step begins, from the liar's start.
    pub start_ms: u32,
    /// How long it lasts. For ever, if absent.
    pub duration_ms: Option<u32>,
    /// To flap: how long it lies at a stretch. All liars flap in step, by the wall clock.
    pub on_ms: u32,
    /// To flap: how long it is honest in between.
    pub off_ms: u32,
    /// The share of requests and replies that it attacks.
    pub chance: f64,
    /// How late `slow` and `slow-feed` are.
    pub delay_ms: u32,
    /// The clients that it attacks.
    pub clients: Clients,
    /// Whether it attacks other replicas.
    pub peers: bool,
    /// Whether it attacks requests for its status, and the operator.
    pub status: bool,
    /// The liars that run it, by [`super::Plot::rank`]. All of them, if absent.
    pub liars: Option<Vec<usize>>,
}

impl Default for Step {
    fn default() -> Self {
        Self {
            attacks: Vec::new(),
            turn_ms: 500,
            start_ms: 0,
            duration_ms: None,
            on_ms: 1000,
            off_ms: 0,
            chance: 1.0,
            delay_ms: 50,
            clients: Clients::Fraction(1.0),
            peers: true,
            status: false,
            liars: None,
        }
    }
}

/// Which clients a step attacks.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "a fraction from 0 to 1, or a list of public keys in hexadecimal")]
pub enum Clients {
    /// This share of all keys. Liars with one seed pick the same ones.
    Fraction(f64),
    /// Those with these keys.
    Keys(#[serde(deserialize_with = "keys")] Vec<PublicKey>),
}

/// Why a script was refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScriptError {
    #[error("no attack is called {0:?}; the names are {names}", names = Script::names().join(", "))]
    Unknown(String),
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("step {step}: {rule}")]
    Invalid { step: usize, rule: &'static str },
}

impl Script {
    /// The names of the built-in scripts: one for each attack, and three that combine them.
    pub fn names() -> Vec<&'static str> {
        AttackId::all().map(AttackId::name).chain(["flapping", "amnesiac", "mixed"]).collect()
    }

    /// The built-in script with this name.
    pub fn named(name: &str) -> Result<Self, ScriptError> {
        let steps = match name {
            "mixed" => vec![Step { attacks: AttackId::all().collect(), ..Step::default() }],
            "flapping" => vec![Step { on_ms: 200, off_ms: 200, ..Step::of("silent")? }],
            "amnesiac" => ["absent", "hollow-votes", "false-promises", "omitting-feed"]
                .into_iter()
                .map(Step::of)
                .collect::<Result<_, _>>()?,
            _ => vec![Step::of(name)?],
        };
        Ok(Self { steps })
    }

    /// Reads a script in TOML.
    pub fn parse(text: &str) -> Result<Self, ScriptError> {
        let script: Self = toml::from_str(text)?;
        for (index, step) in script.steps.iter().enumerate() {
            let is_share = |share: f64| (0.0..=1.0).contains(&share);
            let rule = match step.clients {
                _ if index == MAX_STEPS => "a script has at most 64 steps",
                _ if step.attacks.is_empty() => "it names no attack",
                _ if step.turn_ms == 0 || step.on_ms == 0 => "turn_ms and on_ms must be above 0",
                _ if !is_share(step.chance) => "chance must be from 0 to 1",
                Clients::Fraction(share) if !is_share(share) => "clients must be from 0 to 1",
                _ => continue,
            };
            return Err(ScriptError::Invalid { step: index + 1, rule });
        }
        Ok(script)
    }
}

impl Step {
    /// The step that always runs this attack against everybody.
    pub fn of(attack: &str) -> Result<Self, ScriptError> {
        Ok(Self { attacks: vec![attack.parse()?], ..Self::default() })
    }

    /// What the liar of this rank runs, `age` after its start, at `wall` on the wall clock.
    pub(super) fn running(&self, rank: usize, age: Micros, wall: Micros) -> Option<AttackId> {
        let since = (age / MILLISECOND).checked_sub(self.start_ms.into())?;
        let wall_ms = wall / MILLISECOND;
        let phase = wall_ms.checked_rem(u64::from(self.on_ms) + u64::from(self.off_ms))?;
        let runs = self.duration_ms.is_none_or(|duration| since < duration.into())
            && phase < self.on_ms.into()
            && self.liars.as_ref().is_none_or(|liars| liars.contains(&rank));
        let turn = wall_ms.checked_div(self.turn_ms.into())? as usize;
        let offset = rank * self.attacks.len().div_ceil(3);
        let place = (turn + offset).checked_rem(self.attacks.len())?;
        runs.then(|| self.attacks[place])
    }
}

impl Clients {
    pub(super) fn include(&self, key: &PublicKey, seed: u64) -> bool {
        match self {
            Self::Keys(keys) => keys.contains(key),
            Self::Fraction(share) => {
                let bits = u32::from_le_bytes([key.0[0], key.0[1], key.0[2], key.0[3]]);
                f64::from(bits ^ seed as u32) < share * 2f64.powi(32)
            }
        }
    }
}

fn attacks<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<AttackId>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "an attack's name, or a list of them")]
    enum Names {
        One(String),
        Many(Vec<String>),
    }
    let names = match Names::deserialize(input)? {
        Names::One(name) => vec![name],
        Names::Many(names) => names,
    };
    names.iter().map(|name| name.parse().map_err(de::Error::custom)).collect()
}

fn keys<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<PublicKey>, D::Error> {
    let keys = Vec::<String>::deserialize(input)?;
    keys.iter().map(|key| key.parse().map_err(de::Error::custom)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn running(step: &Step, rank: usize, ms: u64) -> Option<&'static str> {
        step.running(rank, ms * MILLISECOND, ms * MILLISECOND).map(AttackId::name)
    }

    #[test]
    fn a_step_keeps_its_times() {
        let text = "[[step]]\nattack = 'stale'\nstart_ms = 100\nduration_ms = 100\n\
                    on_ms = 10\noff_ms = 10\nliars = [1]";
        let step = &Script::parse(text).unwrap().steps[0];
        let seen = [80, 100, 115, 185, 200].map(|ms| running(step, 1, ms).is_some());
        assert_eq!(seen, [false, true, false, true, false]);
        assert_eq!(running(step, 0, 100), None);
    }

    #[test]
    fn mixed_runs_every_attack_and_another_on_each_liar() {
        let step = &Script::named("mixed").unwrap().steps[0];
        let mut seen = std::collections::BTreeSet::new();
        for ms in (0..60_000).step_by(100) {
            let [a, b, c] = [0, 1, 2].map(|rank| running(step, rank, ms));
            assert!(a != b && b != c && a != c);
            seen.insert(a);
        }
        assert_eq!(seen.len(), AttackId::all().count());
    }

    #[test]
    fn victims_are_a_share_or_a_list() {
        let key = |byte| PublicKey([byte; 32]);
        let victims = |clients: &str| {
            let text = format!("[[step]]\nattack = ['slow', 'silent']\nclients = {clients}");
            let step = &Script::parse(&text).unwrap().steps[0];
            (0..=255).filter(|&byte| step.clients.include(&key(byte), 7)).count()
        };
        assert_eq!([victims("0"), victims("0.25"), victims("1")], [0, 64, 256]);
        assert_eq!(victims(&format!("['{}']", key(9))), 1);
    }

    #[test]
    fn a_mistake_is_named() {
        for (text, cause) in [
            ("[[step]]\nattack = 'stail'", "no attack is called \"stail\""),
            ("[[step]]\nattack = 'slow'\ndelay = 3", "unknown field `delay`"),
            ("[[step]]\nattack = 'slow'\nchance = 2", "step 1: chance"),
            ("[[step]]\nattack = 'slow'\nclients = ['zz']", "public keys"),
            ("[[step]]\npeers = false", "names no attack"),
        ] {
            let error = Script::parse(text).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
