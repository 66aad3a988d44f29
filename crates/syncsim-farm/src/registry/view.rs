//! What a team gets of the registry: a signed view without the other teams.
//!
//! A view also has the whole registry in encrypted form, so a client still passes every change on
//! to a store node that lacks it.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use super::{HolderRecord, Registry};
use crate::id::Digest;
use crate::identity::Identity;

/// A registry has these once every store node can tell a view from the whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSettings {
    /// Encrypts the whole registry in a view.
    #[serde(with = "hex")]
    key: [u8; 32],
    /// The teams that got the whole registry before it had views. They keep each other's names.
    informed_teams: BTreeSet<Identity>,
}

/// The text of a whole registry inside a view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EncryptedRegistry {
    /// That of the text. It also supplies the nonce.
    #[serde(with = "hex")]
    pub digest: [u8; 32],
    ciphertext: String,
}

impl ViewSettings {
    pub(crate) fn generate(informed_teams: impl IntoIterator<Item = Identity>) -> Self {
        let mut key = [0; 32];
        getrandom::fill(&mut key).expect("the operating system provides entropy");
        Self {
            key,
            informed_teams: informed_teams.into_iter().collect(),
        }
    }

    pub(crate) fn has_informed_team(&self) -> bool {
        !self.informed_teams.is_empty()
    }

    pub(super) fn encrypt(&self, text: &str) -> EncryptedRegistry {
        let Digest(digest) = Digest::from_content(text.as_bytes());
        let mut bytes = text.as_bytes().to_vec();
        (self.create_cipher())
            .seal_in_place_append_tag(create_nonce(&digest), Aad::empty(), &mut bytes)
            .expect("a registry is within the cipher's size limit");
        EncryptedRegistry {
            digest,
            ciphertext: BASE64_STANDARD.encode(bytes),
        }
    }

    /// Returns `None` if `registry` is altered or has another key.
    pub(super) fn decrypt(&self, registry: &EncryptedRegistry) -> Option<String> {
        let mut bytes = BASE64_STANDARD.decode(&registry.ciphertext).ok()?;
        let nonce = create_nonce(&registry.digest);
        let text = (self.create_cipher()).open_in_place(nonce, Aad::empty(), &mut bytes);
        String::from_utf8(text.ok()?.to_vec()).ok()
    }

    fn create_cipher(&self) -> LessSafeKey {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.key);
        LessSafeKey::new(key.expect("the key has the cipher's length"))
    }
}

fn create_nonce(digest: &[u8; 32]) -> Nonce {
    Nonce::assume_unique_for_key(
        *digest
            .first_chunk::<NONCE_LEN>()
            .expect("a nonce is shorter"),
    )
}

impl Registry {
    pub(crate) fn list_teams(&self) -> impl Iterator<Item = &Identity> {
        self.holders.keys().filter(|holder| holder.is_team())
    }

    /// Returns the view of `team`, which is `None` for any team that the registry does not list.
    /// Store nodes derive it again to use the authority's signature, so its encoding must not change.
    pub(super) fn create_view(&self, settings: &ViewSettings, team: Option<&Identity>) -> Self {
        let is_informed = team.is_some_and(|team| settings.informed_teams.contains(team));
        let holders = self.holders.iter().filter_map(|(holder, record)| {
            if !holder.is_team() || Some(holder) == team {
                return Some((holder.clone(), record.clone()));
            }
            let precedence = HolderRecord {
                min_generation: record.min_generation,
                generation: record.generation,
                version: record.version,
                ..HolderRecord::default()
            };
            (is_informed && settings.informed_teams.contains(holder))
                .then(|| (holder.clone(), precedence))
        });
        Self {
            authorities: self.authorities.clone(),
            holders: holders.collect(),
            view_settings: None,
            is_view: true,
            ..*self
        }
    }
}
