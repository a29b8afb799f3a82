//! `math.random` and `math.randomseed`. Lua's own share one state among all threads.

use std::cell::RefCell;
use std::rc::Rc;

use mlua::{Error, Lua, Result, Table};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{Many, add, c_int};
use crate::sandbox::Seed;

#[derive(Clone)]
pub(crate) struct Generator(Rc<RefCell<State>>);

enum State {
    Unseeded(Xoshiro256PlusPlus),
    /// That of POSIX's `lrand48`, so that a script's own seed gives the numbers that it gives in Redis.
    Seeded(u64),
}

impl Default for Generator {
    fn default() -> Self {
        Self(Rc::new(State::Seeded(0).into()))
    }
}

impl Generator {
    pub(crate) fn reset(&self, seed: Seed) {
        self.0.replace(State::Unseeded(Xoshiro256PlusPlus::from_seed(seed)));
    }

    /// A number from 0 to just under 1.
    fn fraction(&self) -> f64 {
        match &mut *self.0.borrow_mut() {
            State::Unseeded(generator) => generator.random(),
            State::Seeded(state) => {
                *state = state.wrapping_mul(0x5_deec_e66d).wrapping_add(0xb) % (1 << 48);
                f64::from((*state >> 17) as i32 % i32::MAX) / f64::from(i32::MAX)
            }
        }
    }
}

pub(crate) fn library(lua: &Lua, generator: &Generator) -> Result<Table> {
    let (library, own) = (lua.create_table()?, generator.clone());
    add(lua, (&library, "random"), move |_, bounds: Many| {
        let (fraction, bound) =
            (own.fraction(), |place| bounds.get(place).map(c_int).map(f64::from));
        let (low, high) = match bounds.count {
            0 => return Ok(fraction),
            1 => (1.0, bound(1)?),
            2 => (bound(1)?, bound(2)?),
            _ => return Err(Error::runtime("wrong number of arguments")),
        };
        if low > high {
            return Err(Error::runtime("bad argument to 'random' (interval is empty)"));
        }
        Ok((fraction * (high - low + 1.0)).floor() + low)
    })?;
    let own = generator.clone();
    add(lua, (&library, "randomseed"), move |_, seed: Many| {
        own.0.replace(State::Seeded(u64::from(c_int(seed.get(1)?) as u32) << 16 | 0x330e));
        Ok(())
    })?;
    Ok(library)
}
