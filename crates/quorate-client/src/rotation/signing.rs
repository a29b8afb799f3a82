//! The owner's data keys, and its signature on a charter.

use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::era::{Keyring, Listing};

use super::{Charter, Era, EraCertificate, RotationError};
use crate::keys::Owner;
use crate::seal::wrap_key;
use crate::share::{self, DataKeys};

impl Owner {
    /// Later keys are derived from the owner's, so its file never changes.
    fn data_key(&self, era: Era) -> [u8; 32] {
        match era {
            Era::FIRST => self.secrets.first_data_key,
            _ => share::later_data_key(&self.key, &self.cluster, self.namespace(), era),
        }
    }

    /// Signs `charter`, having filled in each empty share and retired key.
    pub(super) fn sign(&self, mut charter: Charter) -> Result<EraCertificate, RotationError> {
        let Keyring { current, previous, .. } = charter.keyring;
        let keys = DataKeys::new([previous, current].map(|era| self.data_key(era)));
        for (member, listing) in &mut charter.listed {
            if let Listing::Member(share) = listing
                && share.is_empty()
            {
                *share = share::seal(&keys, member).ok_or(RotationError::BadKey(*member))?;
            }
        }
        for (era, wrapped) in charter.retired.iter_mut().filter(|(_, it)| it.is_empty()) {
            *wrapped = wrap_key(&keys[1], *era, &self.data_key(*era));
        }
        let signed = Signed::new(&self.cluster, &self.key, charter);
        Ok(EraCertificate::Charter(Box::new((self.admission.clone(), signed))))
    }
}
