//! A registry with its signature: the content of `registry.json`.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::view::EncryptedRegistry;
use super::{Certificate, Registry};
use crate::config::ConfigError;
use crate::config::file::read_text;
use crate::document::Document;
use crate::id::{ClusterId, Digest};
use crate::identity::Identity;

const FORMAT_VERSION: u32 = 1;
/// Keeps the signature of a registry from being valid for anything else that the key signs.
const SIGNATURE_CONTEXT: &str = "syncsim registry\n";

#[derive(Serialize, Deserialize)]
struct RegistryFile {
    format_version: u32,
    content: Document,
    #[serde(with = "hex")]
    signature: Vec<u8>,
    #[serde(flatten)]
    attachments: Attachments,
}

/// The parts of the file that its signature does not cover.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Attachments {
    /// In a whole registry, by [`format_view_name`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    view_signatures: BTreeMap<String, String>,
    /// In a view.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    whole_registry: Option<EncryptedRegistry>,
}

impl RegistryFile {
    fn encode(&self) -> String {
        serde_json::to_string(self).expect("the file has string keys only")
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RegistryError {
    #[error("the registry is not valid JSON: {0}")]
    Json(#[from] serde_json::Error),
    #[error("the registry has format version {0}, but this program reads {FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("the registry does not have the signature of its authority")]
    Signature,
}

/// A registry that its own last authority has signed. `is_trusted_by` tells whether that
/// authority is the farm's.
#[derive(Clone, Debug)]
pub struct SignedRegistry {
    pub content: Registry,
    text: String,
    attachments: Attachments,
}

impl SignedRegistry {
    pub(crate) fn sign(
        content: Registry,
        key: &impl rcgen::SigningKey,
    ) -> Result<Self, rcgen::Error> {
        let mut attachments = Attachments::default();
        if let Some(settings) = &content.view_settings {
            for team in content.list_teams().map(Some).chain([None]) {
                let view = Document::from_value(&content.create_view(settings, team));
                let signature = hex::encode(key.sign(&create_message(&view))?);
                (attachments.view_signatures).insert(format_view_name(team), signature);
            }
        }
        let document = Document::from_value(&content);
        let file = RegistryFile {
            format_version: FORMAT_VERSION,
            signature: key.sign(&create_message(&document))?,
            content: document,
            attachments,
        };
        Ok(Self {
            content,
            text: file.encode(),
            attachments: file.attachments,
        })
    }

    pub fn parse(text: String) -> Result<Self, RegistryError> {
        let file: RegistryFile = serde_json::from_str(&text)?;
        if file.format_version != FORMAT_VERSION {
            return Err(RegistryError::FormatVersion(file.format_version));
        }
        let content: Registry = file.content.parse()?;
        // Without the first condition, any holder's certificate could pose as the next authority.
        let is_chain = (content.authorities.windows(2))
            .all(|pair| pair[1].is_authority && pair[0].has_issued(&pair[1]));
        let message = create_message(&file.content);
        match content.authorities.last() {
            Some(authority) if is_chain && authority.has_signed(&message, &file.signature) => {
                Ok(Self {
                    content,
                    text,
                    attachments: file.attachments,
                })
            }
            _ => Err(RegistryError::Signature),
        }
    }

    /// Returns `None` if there is no file at `path`.
    pub(crate) fn load(path: &Path) -> Result<Option<Self>, ConfigError> {
        if !path.exists() {
            return Ok(None);
        }
        let registry = Self::parse(read_text(path)?).map_err(|error| {
            let message = format!(
                "{error}; replace it with an intact copy from another directory of the farm"
            );
            ConfigError::from_message(path, message)
        })?;
        Ok(Some(registry))
    }

    /// Fails for a team's view, which was read from `path`.
    pub(crate) fn require_whole(&self, path: &Path) -> Result<(), ConfigError> {
        let message = "it is a team's view of the registry, which lacks the other teams; replace it \
                       with the copy in authority/, worker/ or the directory of a store node";
        match self.content.is_view {
            true => Err(ConfigError::from_message(path, message)),
            false => Ok(()),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns the content of `registry.json` that `holder` may have, which is empty if it may have none.
    pub(crate) fn format_for(&self, holder: &Identity) -> String {
        let team = Some(holder).filter(|team| self.content.holders.contains_key(team));
        let settings = match &self.content.view_settings {
            Some(settings) if holder.is_team() => settings,
            // The team was added after this registry, so it has never had the names in it.
            None if holder.is_team() && team.is_none() => return String::new(),
            _ => return self.text.clone(),
        };
        let signature = self
            .attachments
            .view_signatures
            .get(&format_view_name(team));
        let file = RegistryFile {
            format_version: FORMAT_VERSION,
            content: Document::from_value(&self.content.create_view(settings, team)),
            signature: (signature.and_then(|text| hex::decode(text).ok())).unwrap_or_default(),
            attachments: Attachments {
                whole_registry: Some(settings.encrypt(&self.text)),
                ..Attachments::default()
            },
        };
        file.encode()
    }

    /// Returns the whole registry that this is, or has inside if `known` has the key to it.
    pub(crate) fn into_whole(self, known: Option<&Registry>) -> Option<Self> {
        if !self.content.is_view {
            return Some(self);
        }
        let settings = known?.view_settings.as_ref()?;
        let whole = Self::parse(settings.decrypt(&self.attachments.whole_registry?)?).ok()?;
        (!whole.content.is_view).then_some(whole)
    }

    pub(crate) fn get_authority(&self) -> &Certificate {
        (self.content.authorities.last()).expect("a signed registry has an authority")
    }

    /// Returns whether `authority` of farm `cluster_id`, or a successor of it, has signed this.
    pub(crate) fn is_trusted_by(&self, cluster_id: ClusterId, authority: &Certificate) -> bool {
        let mut authorities = self.content.authorities.iter();
        self.content.cluster_id == cluster_id
            && authorities.any(|other| other.has_same_key(authority))
    }

    /// Returns whether a process that has `known` must replace it with this registry.
    pub(crate) fn replaces(&self, known: &Self) -> bool {
        self.is_trusted_by(known.content.cluster_id, known.get_authority())
            && self.content.supersedes(&known.content)
    }

    /// Returns a short text that differs between any two registries. A view has that of the whole.
    pub(crate) fn compute_tag(&self) -> String {
        let digest = match &self.attachments.whole_registry {
            Some(whole) => Digest(whole.digest),
            None => Digest::from_content(self.text.as_bytes()),
        };
        let digest = digest.to_string();
        format!("{}-{}", self.content.version, &digest[..16])
    }
}

fn format_view_name(team: Option<&Identity>) -> String {
    team.map_or("unlisted".to_owned(), Identity::to_dns_name)
}

fn create_message(content: &Document) -> Vec<u8> {
    [SIGNATURE_CONTEXT, content.as_str()].concat().into_bytes()
}
