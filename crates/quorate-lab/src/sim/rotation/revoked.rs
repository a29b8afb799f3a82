//! A directed schedule for a saved record whose writer has since been revoked.

use quorate_protocol::credential::Role;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::wire::Request;

use crate::sim::user::Kind;
use crate::sim::world::World;

/// Two honest servers hold the record, and the liar that voted for it denies it. A get needs the
/// third, which takes it from no client.
pub fn saved_then_revoked(world: &mut World) {
    let [a, b, c, liar] = [0, 1, 2, 3];
    let (writer, reader) = (1, 2);
    let own = (world.users[writer].key.clone(), world.users[writer].credential.clone());
    let key = SecretKey::generate(&mut world.env.rng);
    let credential = world.operator.grant(key.public(), Role::Writer);
    let revocation = world.operator.revoke(key.public());
    let act_as = |world: &mut World, (key, credential)| {
        world.stop_user(writer);
        (world.users[writer].key, world.users[writer].credential) = (key, credential);
        world.start_user(writer);
    };
    world.turn_liar(liar, "amnesiac");
    act_as(world, (key, credential));
    world.perform(writer, Kind::Put, 0, &[a, b, liar]);
    world.expect(world.users[writer].is_idle(), "the put was not saved");
    act_as(world, own.clone());
    world.pause();

    for server in [a, b, c] {
        world.visit(server, (0, &own.1), [Request::Learn(revocation.clone())]);
    }
    let held = world.servers[&c].store.image.borrow().keys();
    world.expect(held.is_empty(), "the third server has the record already");
    world.begin(reader, Kind::Get, 0);
    world.exchange(reader, &[a, b, c, liar]);
    // The liar would confirm the write-back, and so spare the third server.
    world.talk(reader, &[a, b, c]);
    world.pause();
    world.expect(world.users[reader].is_idle(), "the get did not end");
}
