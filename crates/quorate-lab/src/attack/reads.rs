//! Lies about which write a replica holds, and what it knows of that.

use bytes::Bytes;
use quorate_protocol::crypto::{Digest, Signature};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::BatchRoot;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::{Header, Write};
use quorate_protocol::merkle::Path;
use quorate_protocol::record::Proof;
use quorate_protocol::time::SECOND;

use super::scene::Scene;
use super::tops::{Claim, Pose, Truth};

/// Acknowledges writes, and serves the oldest that it ever held.
pub fn stale(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    Some(scene.props.memory.oldest.get(&truth.key)?.clone().into())
}

/// Serves the write before the current one, and so agrees with honest replicas that lag.
pub fn lagging(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    Some(scene.props.memory.previous.get(&truth.key)?.clone().into())
}

/// Says that no key was ever written.
pub fn absent(_: &mut Scene, _: Truth) -> Option<Pose> {
    Some(Claim::ABSENT.into())
}

/// A write that no writer made, newer than any real one. Colluding liars make up the same.
fn forgery(scene: &Scene) -> SignedWrite {
    let (seed, counter) = (scene.props.shared_seed, (scene.now.wall / SECOND + 2) * SECOND);
    let ballot = Ballot { writer: seed, ..Ballot::at(scene.props.memory.era(), counter) };
    let (header, signer) = (Header { ballot, ..Header::default() }, scene.session.key);
    SignedWrite {
        write: Write { header, ciphertext: Bytes::from(seed.to_le_bytes().repeat(8)) },
        proof: Proof { signer, signature: Signature([0; 64]), path: Path::default() },
    }
}

/// Serves a value that no writer made, the same on every liar.
pub fn forged_values(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    Some(Claim::of(truth.key, forgery(scene)).into())
}

/// Serves a real ciphertext and signature, where it has one, under the highest counter there is.
pub fn inflated_versions(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    let real = scene.props.memory.oldest.get(&truth.key).and_then(|it| it.signed.clone());
    let mut signed = real.unwrap_or_else(|| forgery(scene));
    signed.write.header.ballot.counter = u64::MAX;
    Some(Claim::of(truth.key, signed).into())
}

/// Serves a write that it signed with its own key, which no owner has granted anything.
pub fn self_signed(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    let mut claim = scene.can_afford().then(|| Claim::of(truth.key, forgery(scene)))?;
    let (proof, root) = (&mut claim.signed.as_mut()?.proof, Digest(claim.rank.fingerprint.0));
    proof.signer = scene.props.key.public();
    proof.signature = scene.props.key.sign(&scene.map.cluster, &BatchRoot(root));
    Some(claim.into())
}

/// Serves a real write of another key.
pub fn swapped_records(scene: &mut Scene, _: Truth) -> Option<Pose> {
    Some(scene.props.memory.any_write.clone()?.into())
}

/// Gives the true fingerprint, promptly, where the value was asked for.
pub fn withheld_values(_: &mut Scene, _: Truth) -> Option<Pose> {
    Some(Pose::Withholds)
}

/// Until a write that it has voted for is final, shows the one before.
pub fn hidden_proposals(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    (truth.state != State::Final).then(|| lagging(scene, truth).unwrap_or(Claim::ABSENT.into()))
}

/// Shows an old write, which may have lost, as the one that it has accepted.
pub fn replayed_proposals(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    Some(scene.props.memory.old_sent(&truth.key)?.in_state(State::Accepted).into())
}

/// Shows an old write under a ballot that outranks its rivals', in its header or only as an upper bound.
pub fn raised_ballots(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    let memory = &scene.props.memory;
    let mut claim = memory.old_sent(&truth.key)?.in_state(State::Accepted);
    let latest = memory.last_sent.get(&truth.key)?.rank.ballot;
    claim.rank.ballot.counter = latest.counter.saturating_add(1);
    let mut signed = claim.signed.take()?;
    if scene.pick(&[true, false]) {
        signed.write.header.ballot = claim.rank.ballot;
        claim = Claim::of(truth.key, signed).in_state(State::Accepted);
    }
    Some(claim.into())
}

/// Serves the last write that it was sent as final, even if it refused that.
pub fn proposal_as_record(scene: &mut Scene, truth: Truth) -> Option<Pose> {
    Some(scene.props.memory.last_sent.get(&truth.key)?.clone().into())
}

/// Calls its top final, though that may never be chosen.
pub fn false_finals(_: &mut Scene, _: Truth) -> Option<Pose> {
    Some(Pose::Calls(State::Final))
}
